#include "inband/walker.h"

#include <gtest/gtest.h>

#include "inband/assembly.h"
#include "inband/tracer.h"
#include "support/fake_post.h"

namespace lastin {
namespace {

class Walks : public testing::Test {
 protected:
  // Adds the next op, released by the op `after`, or by the start if that is zero.
  void add(std::uint64_t after) {
    const Origin origin{
        .release = {after == 0 ? DelayedBy::start : DelayedBy::event, {{}, OpId{after}}},
        .at = {},
        .summary = before_};
    tracer_.record(tracer_.kind("op"), origin, {}, {});
  }
  // How a walk from that op ends, and after how many links.
  std::pair<WalkEnd, std::size_t> walk(std::uint64_t generation, std::uint8_t chain,
                                       std::uint64_t from) {
    ByteWriter out;
    Walk{{BarrierId{1}, Generation{generation}, chain}, {}, OpId{from}}.encode(out);
    ByteReader in(out.view());
    walker_.on_walk(in);
    const Sorting::Letter letter = sorting_.take();
    bytes_ = letter.message.size();
    ByteReader body = letter.body();
    PathSummary likely;
    const Fragment fragment = Fragment::decode(body, streams_, likely);
    outliers_ = fragment.summary.outliers().size();
    Assembly assembly;
    assembly.add(fragment, names_);
    return {fragment.ending, assembly.take().links.size()};
  }

  PathSummary before_;  // Of the path that leads to each op.
  // Of the latest fragment.
  std::size_t bytes_ = 0;
  std::size_t outliers_ = 0;

 private:
  Sorting sorting_;
  Fragment::Streams streams_;
  FakePost post_{{}, sorting_};
  Tree world_ = tree_of(1, 1);
  Typicals typicals_{world_, post_};
  Names names_{post_};
  GenerationStarts starts_;
  Tracer tracer_{8, typicals_, names_, starts_, {}};
  Walker walker_{tracer_, starts_, post_};
};

TEST_F(Walks, OfOneGenerationShareLinksAndLaterOnesStopAtThem) {
  for (std::uint64_t after = 0; after < 5; ++after) add(after);
  EXPECT_EQ(walk(0, 0, 3), std::pair(WalkEnd::whole, 3UL));
  EXPECT_EQ(walk(0, 1, 3), std::pair(WalkEnd::whole, 3UL));
  EXPECT_EQ(walk(1, 0, 5), std::pair(WalkEnd::held, 2UL));
}

TEST_F(Walks, FoldWhereTheRingEnds) {
  for (std::uint64_t after = 0; after < 20; ++after) add(after);
  EXPECT_EQ(walk(0, 0, 20), std::pair(WalkEnd::folded, 8UL));
}

TEST_F(Walks, SendTheSameOutliersOnlyOnce) {
  for (std::uint32_t node = 0; node < 5; ++node) {
    before_.add({{CauseKind::op, NodeId{node}, NodeId{node}, kSecond}}, {});
  }
  for (std::uint64_t after = 0; after < 3; ++after) add(after);
  walk(0, 0, 1);
  EXPECT_EQ(walk(1, 0, 2).first, WalkEnd::held);
  const std::size_t first_bytes = bytes_;
  EXPECT_EQ(walk(2, 0, 3).first, WalkEnd::held);
  EXPECT_LT(2 * bytes_, first_bytes);
  EXPECT_EQ(outliers_, 5);
}

TEST_F(Walks, DoNotGoRoundALoop) {
  add(2);
  add(1);
  EXPECT_EQ(walk(0, 0, 2), std::pair(WalkEnd::folded, 2UL));
}

}  // namespace
}  // namespace lastin
