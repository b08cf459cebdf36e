#include <gtest/gtest.h>

#include <random>

#include "fuzz_target.h"

namespace lastin {
namespace {

TEST(StoreFuzz, ChangedAndCutInputsAreTakenOrRefusedWithoutHarm) {
  const std::vector<std::string> seeds = fuzz_store_seeds();
  for (const std::string& seed : seeds) ASSERT_TRUE(fuzz_store(seed));
  std::mt19937_64 random(1);
  std::size_t taken = 0;
  constexpr std::size_t kInputs = 6000;
  for (std::size_t i = 0; i < kInputs; ++i) {
    std::string input = seeds[random() % seeds.size()];
    for (auto changes = 1 + random() % 3; changes > 0; --changes) {
      const std::size_t at = random() % input.size();
      const auto how = random() % 8;
      if (how == 0) input.resize(at + 1);
      if (how == 1) input.insert(at, random() % 10, '\xff');
      if (how > 1) input[at] = static_cast<char>(how > 4 ? random() : input[at] + 1);
    }
    taken += fuzz_store(input) ? 1 : 0;
  }
  EXPECT_GT(taken, kInputs / 10);
  EXPECT_LT(taken, kInputs * 9 / 10);
}

}  // namespace
}  // namespace lastin
