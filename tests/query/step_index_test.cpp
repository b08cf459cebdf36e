#include "query/steps/step_index.h"

#include <gtest/gtest.h>

#include "query/steps/kept_blocks.h"
#include "synthetic_night.h"

namespace lastin::query {
namespace {

constexpr std::uint64_t kIndexedSteps = 2 * Block::size_at(1);
constexpr Generation kStepWithFile{20'000};

// In parts that end where no summary does, and read back from its bytes after each.
TEST(StepIndex, SumsPartsAsOnePassWouldAndKnowsWhereFilesAre) {
  constexpr std::uint64_t kPartSteps = 1'500;
  bench::SyntheticNight night({.nodes = 16});
  StepIndex index(Generation{});
  Summary second({1, 1});
  second.lists_all = true;
  while (index.end() < Generation{kIndexedSteps}) {
    CutPart part{{index.end(), index.end() + kPartSteps}, {index.end()}};
    part.saved.resize(kPartSteps);
    while (part.saved.walked.size() < kPartSteps) {
      Record& step = part.saved.walked.emplace_back(night.next());
      if (step.generation == kStepWithFile) step.cause = {.file = {Label("restart.nc"), 80}};
      second.add(step);
    }
    index.add(StepIndex::sum_up(
        {&part, 1}, {index.end(), std::min(part.steps.end, Generation{kIndexedSteps})}));
    index = StepIndex::decode(index.encode());
  }
  EXPECT_EQ(index.summaries({0, 0}, 100).size(), 32U);
  EXPECT_EQ(index.summaries({1, 1}, 1).at(0).bytes, second.encode());

  const Block with_file = Block::holding(kStepWithFile, 0);
  for (Block block; block.index < 32; ++block.index)
    EXPECT_EQ(index.may_have_files(block), block == with_file) << block.index;
  EXPECT_FALSE(index.may_have_files({1, 0}));
  EXPECT_TRUE(index.may_have_files({1, 1}));
  EXPECT_TRUE(index.may_have_files({0, 32}));  // It has not got so far.
}

TEST(KeptBlocks, KeepsTheLatestWithinItsBytes) {
  constexpr std::size_t kBlockBytes = KeptBlocks::kUsualBytes / 10;
  const auto steps = [](std::uint64_t block) {
    return StepRange{Generation{100 * block}, Generation{100 * block + 100}};
  };
  KeptBlocks blocks;
  int made = 0;
  for (std::uint64_t block = 0; block < 100; ++block) {
    for (const std::uint64_t wanted : {block, std::uint64_t{0}}) {
      blocks.recall_or_make(steps(wanted), [&] {
        ++made;
        return CutBlock{steps(wanted), {{.bytes = std::string(kBlockBytes, 'x')}}};
      });
    }
  }
  EXPECT_EQ(made, 100);
  EXPECT_TRUE(blocks.recall(steps(95)));
  EXPECT_FALSE(blocks.recall(steps(90)));
}

}  // namespace
}  // namespace lastin::query
