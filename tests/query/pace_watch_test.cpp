#include "query/pace_watch.h"

#include <gmock/gmock.h>

namespace lastin::query {
namespace {

// The first steps of the slowdowns that are found in 10,000.
std::vector<std::uint64_t> slowdowns(auto length_ms) {
  PaceWatch pace(25);
  std::vector<std::uint64_t> firsts;
  for (std::uint64_t step = 0; step < 10'000; ++step) {
    pace.add(Generation{step}, length_ms(step) * kMilli);
    if (const auto spell = pace.take()) firsts.push_back(raw(spell->first));
  }
  return firsts;
}

auto window_of(std::uint64_t step) {
  return testing::AllOf(testing::Ge(step - 30), testing::Le(step + 30));
}

TEST(PaceWatch, SetUpAndOutputAreNoSlowdown) {
  EXPECT_THAT(slowdowns([](auto step) { return step % 500 < 2 ? 60'000 : 100; }),
              testing::IsEmpty());
  EXPECT_THAT(slowdowns([](auto step) { return step % 13 == 0 ? 9'000 : 100; }),
              testing::IsEmpty());
}

TEST(PaceWatch, EachSlowdownIsFoundOnce) {
  EXPECT_THAT(slowdowns([](auto step) { return step / 2'000 % 2 == 1 ? 150 : 100; }),
              testing::ElementsAre(window_of(2'000), window_of(6'000)));
}

TEST(PaceWatch, OneThatWorsensIsFoundAgain) {
  EXPECT_THAT(slowdowns([](auto step) { return step < 1'000   ? 100
                                               : step < 9'000 ? 150
                                                              : 300; }),
              testing::ElementsAre(window_of(1'000), window_of(9'000)));
}

TEST(PaceWatch, APaceAroundTheMarginIsOneSlowdown) {
  EXPECT_THAT(slowdowns([](auto step) {
                return step < 6'000 ? 100 : step / 200 % 2 == 0 ? 130 : 120;
              }),
              testing::ElementsAre(window_of(6'000)));
}

}  // namespace
}  // namespace lastin::query
