#include "query/read/spare_cores.h"

#include <gmock/gmock.h>

#include "query/read/sweep.h"

namespace lastin::query {
namespace {

TEST(SpareCores, EachPartIsDoneOnceEvenIfItHasPartsOfItsOwn) {
  std::vector<int> calls(900);
  on_spare_cores(30, [&](std::size_t outer) {
    on_spare_cores(30, [&](std::size_t inner) { ++calls.at(30 * outer + inner); });
  });
  EXPECT_THAT(calls, testing::Each(1));
}

TEST(SpareCores, TheErrorIsThatOfTheLowestPart) {
  const auto fail_from_5 = [](std::size_t part) {
    if (part >= 5) throw BadInput(std::to_string(part));
  };
  EXPECT_THAT([&] { on_spare_cores(100, fail_from_5); }, testing::ThrowsMessage<BadInput>("5"));
}

TEST(SpareCores, ASpansPartsAreFewAndEndWhereSummariesDo) {
  for (const std::uint64_t end : {7UL, 40'000UL, 1'000'000'000UL, UINT64_MAX}) {
    const std::vector<Span> parts = parts_for_cores({Generation{7}, Generation{end}});
    EXPECT_LE(parts.size(), 66);
    EXPECT_EQ(raw(parts.front().from), 7);
    EXPECT_EQ(raw(parts.back().end), end);
    for (std::size_t i = 1; i < parts.size(); ++i) {
      EXPECT_EQ(parts[i].from, parts[i - 1].end);
      EXPECT_EQ(parts[i].from, Block::holding(parts[i].from, 1).first());
    }
  }
}

}  // namespace
}  // namespace lastin::query
