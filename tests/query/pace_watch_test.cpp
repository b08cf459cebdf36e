#include "query/live/pace_watch.h"

#include <gmock/gmock.h>

#include <random>

namespace lastin::query {
namespace {

// The first steps of the slowdowns that are found in 10,000.
std::vector<std::uint64_t> slowdowns(auto length_ms) {
  PaceWatch pace(25);
  std::vector<std::uint64_t> firsts;
  for (std::uint64_t step = 0; step < 10'000; ++step) {
    pace.add(Generation{step}, length_ms(step) * kMilli);
    if (const auto spell = pace.take()) firsts.push_back(raw(spell->slow.first));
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

// Each spell has a pace of its own, and one step in it may be very long. Of two paces in a row, the
// second is either clearly slower or clearly not.
TEST(PaceWatch, EachRiseOfGeneratedSpellsIsFoundOnceWhateverOneStepTakes) {
  constexpr std::uint64_t kSpellSteps = 1'000;
  for (std::uint32_t seed = 0; seed < 2'000; ++seed) {
    std::mt19937 random(seed);
    PaceWatch pace(25);
    Nanos before_ns = 100 * kMilli;
    for (std::uint64_t spell = 0; spell < 8; ++spell) {
      const Nanos step_ns =
          (spell < 2 ? 100 : std::array{100, 118, 160, 230, 400}[random() % 5]) * kMilli;
      const std::uint64_t long_step = spell > 0 && random() % 2 == 0 ? random() % 90 : kSpellSteps;
      std::vector<Nanos> found_ns;
      for (std::uint64_t step = 0; step < kSpellSteps; ++step) {
        pace.add(Generation{spell * kSpellSteps + step},
                 step == long_step ? 30 * kSecond : step_ns);
        if (const auto found = pace.take()) found_ns.push_back(found->slow.step_ns());
      }
      const bool rose = 4 * step_ns > 5 * std::exchange(before_ns, step_ns);
      ASSERT_EQ(found_ns.size(), rose ? 1 : 0) << "seed " << seed << ", spell " << spell;
      ASSERT_THAT(found_ns, testing::Each(testing::Le(step_ns + step_ns / 4))) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace lastin::query
