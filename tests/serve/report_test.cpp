#include "serve/report.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "query/commands/profile/profile.h"
#include "store/reader/store.h"
#include "support/built_files.h"

namespace lastin::serve {
namespace {

TEST(ReportSize, HoldsWhenTheTableOfRanksAloneWouldPassIt) {
  std::string folder = testing::TempDir() + "lastin-report-XXXXXX";
  ASSERT_NE(mkdtemp(folder.data()), nullptr);
  const std::string fill =
      fmt::format("{} --store {} --ranks 16384 --generations 10 --walked-share 0",
                  built_file("fill_solver"), folder);
  ASSERT_EQ(std::system(fill.c_str()), 0);
  {
    const std::unique_ptr<Reader> reader = open_store({folder});
    const query::Source source = query::open_main_barrier(*reader, "", "");
    const std::string whole = report_html(source);
    const std::size_t table = whole.find(R"("profile?by=node":)");
    ASSERT_NE(table, std::string::npos);
    const std::size_t most_bytes = whole.size() - (whole.find('\n', table) - table) / 2;
    const std::string cut = report_html(source, {}, most_bytes);
    EXPECT_LE(cut.size(), most_bytes);
    EXPECT_NE(cut.find(R"(/explanation":)"), std::string::npos);
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace lastin::serve
