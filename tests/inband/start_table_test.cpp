#include "inband/start_table.h"

#include <gtest/gtest.h>

#include "support/fake_post.h"

namespace lastin {
namespace {

class FullStartTable : public testing::Test {
 protected:
  FullStartTable() {
    for (std::uint64_t id = 1; id <= StartTable::kMaxBarriers; ++id) announce(BarrierId{id}, 0);
  }

  void announce(BarrierId barrier, Nanos at_ns) {
    ByteWriter out;
    out.fixed(barrier);
    out.zigzag(at_ns);
    ByteReader in(out.view());
    table_.on_announcement(in);
  }

  Sorting sorting_;
  FakePost post_{{}, sorting_};
  StartTable table_{tree_of(1, 1), post_};
};

TEST_F(FullStartTable, StillNotesTheNodesOwnBarriers) {
  EXPECT_TRUE(table_.set(BarrierId{0}, kSecond));
  EXPECT_EQ(*table_.starts().rbegin(), kSecond);
}

TEST_F(FullStartTable, LetsNoSummaryLoseAFurtherBarriersCauseInSilence) {
  constexpr std::uint32_t kDelays = 20;
  announce(BarrierId{0}, kSecond);
  PathSummary summary;
  const auto delay_ns = [](std::uint32_t index) { return (100 - index) * kMilli; };
  for (std::uint32_t i = 0; i < kDelays; ++i) {
    summary.end = {summary.end.depth + 3, summary.end.at_ns + kSecond};
    summary.add({{CauseKind::op, NodeId{i}, NodeId{i}, delay_ns(i)}, {}, {}, summary.end},
                table_.starts());
  }
  for (std::uint32_t i = 0; i < kDelays; ++i) {
    const auto is_it = [&](const Outlier& one) { return one.what.node == NodeId{i}; };
    EXPECT_TRUE(std::ranges::any_of(summary.outliers(), is_it) ||
                summary.lost_after_ns(i * kSecond) >= delay_ns(i))
        << i;
  }
}

}  // namespace
}  // namespace lastin
