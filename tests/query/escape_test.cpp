#include "query/read/escape.h"

#include <gtest/gtest.h>

#include <random>

#include "query/read/json.h"
#include "query/read/words.h"

namespace lastin::query {
namespace {

std::string csv(std::string_view text) {
  fmt::memory_buffer out;
  append_csv_text(out, text);
  return fmt::to_string(out);
}

TEST(Escape, TerminalsGetNoControlsAndNoBrokenText) {
  EXPECT_EQ(printable("\x1b[2Ja\r\n\x7f"), R"(\u001b[2Ja\u000d\u000a\u007f)");
  EXPECT_EQ(printable("\xc2\x9b\xe2\x80\xae"), R"(\u009b\u202e)");  // NOLINT(misc-misleading-*)
  EXPECT_EQ(printable("a\x9b\xe6\xb5"), "a���");
  EXPECT_EQ(printable("海洋 é 🌊"), "海洋 é 🌊");
}

TEST(Escape, SpreadsheetsGetNoFormulas) {
  EXPECT_EQ(csv("=1+1"), "'=1+1");
  EXPECT_EQ(csv(" @x"), "' @x");
  EXPECT_EQ(csv("\t=1"), R"(\u0009=1)");
  EXPECT_EQ(csv("a;-1"), R"("a;'-1")");
  EXPECT_EQ(csv(R"(a,"b")"), R"("a,""b""")");
  EXPECT_EQ(csv("u=v-w"), "u=v-w");
  EXPECT_EQ(csv(""), "");
}

TEST(Escape, AnyBytesGiveJsonAndGoodTextComesBack) {
  const std::vector<std::string> good = {"\"",   "\\", "u",     std::string(1, '\0'),
                                         "\x1b", "海", "\u009b"};
  std::mt19937 random(1);
  for (int attempt = 0; attempt < 2000; ++attempt) {
    const bool broken = attempt % 2 == 1;
    std::string text;
    for (int i = 0; i < 6; ++i) {
      text += broken ? std::string(1, static_cast<char>(random())) : good[random() % good.size()];
    }
    fmt::memory_buffer out;
    append_json_text(out, text);
    for (const std::string& json : {fmt::to_string(out), dump(text)}) {
      ASSERT_EQ(printable(json), json);
      const Json parsed = Json::parse(json);
      ASSERT_TRUE(broken || parsed == text) << json;
    }
  }
}

TEST(Words, TimesKeepAboutThreeDigits) {
  EXPECT_EQ(time_text(999), "999 ns");
  EXPECT_EQ(time_text(3'800), "3.8 us");
  EXPECT_EQ(time_text(999'600), "1.0 ms");
  EXPECT_EQ(time_text(-18'960'000), "-19.0 ms");
  EXPECT_EQ(time_text(600 * kSecond), "10.0 min");
  EXPECT_EQ(time_text(21'600 * kSecond), "6.0 h");
}

TEST(Words, TablesLineUpWideText) {
  Table table({"op", ">n"});
  table.row({"海洋", "1"});
  table.row({"a", "20"});
  EXPECT_EQ(table.str(), "op     n\n海洋   1\na     20\n");
}

}  // namespace
}  // namespace lastin::query
