#include "net/key.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "base/error.h"

namespace lastin {
namespace {

using testing::HasSubstr;

// The secret, or else the refusal.
std::string read_saved(std::string_view bytes) {
  const std::filesystem::path path =
      std::filesystem::path(testing::TempDir()) / ("мой ключ " + std::to_string(getpid()));
  std::ofstream(path, std::ios::binary) << bytes;
  std::string result;
  try {
    result = read_key_file(path);
  } catch (const BadInput& refusal) {
    result = refusal.what();
  }
  std::filesystem::remove(path);
  return result;
}

TEST(KeyFile, IsTheSameSecretHoweverAnEditorSavedIt) {
  for (const std::string secret : {"0123456789abcdef", "длинный пароль"}) {
    for (const char* end : {"", "\n", "\r\n", " \r\n", "\n\n"}) {
      EXPECT_EQ(read_saved(secret + end), secret);
      EXPECT_EQ(read_saved("\xEF\xBB\xBF" + secret + end), secret);
    }
  }
  EXPECT_EQ(read_saved("two lines of\r\nbase64 text\r\n"), "two lines of\nbase64 text");
}

TEST(KeyFile, DoesNotCountALineEndTowardsItsLength) {
  EXPECT_THAT(read_saved("fifteen letters\n"), HasSubstr("has 15 bytes"));
  EXPECT_THAT(read_saved("fifteen letters\r\n"), HasSubstr("has 15 bytes"));
  EXPECT_THAT(read_saved(std::string(20, '\n')), HasSubstr("has 0 bytes"));
}

TEST(KeyFile, MayBeAnySixteenBinaryBytes) {
  const std::string binary = "\xFF\xFE" + std::string(12, '\x91') + "\r\n";
  EXPECT_EQ(read_saved(binary), binary);
}

TEST(KeyFile, InUtf16IsRefusedByName) {
  std::string wide = "\xFF\xFE";
  for (const char letter : std::string("0123456789abcdef\r\n")) wide += {letter, '\0'};
  EXPECT_THAT(read_saved(wide), HasSubstr("UTF-16"));
}

}  // namespace
}  // namespace lastin
