#include "record/path_shares.h"

#include <gtest/gtest.h>

#include <random>

namespace lastin {
namespace {

Link link_of(std::uint32_t node, const Label& op, Nanos duration_ns, DelayedBy by, Nanos wait_ns) {
  return {NodeId{node}, op, OpId{1}, duration_ns, {}, false, by, wait_ns};
}

TEST(PathShares, AreTheDurationLessTheCauses) {
  const Label mix("mix");
  const Label advect("advect");
  Record record{.duration_ns = 1000};
  record.chains = {{{link_of(1, mix, 200, DelayedBy::message, 50),
                     link_of(2, advect, 700, DelayedBy::barrier, 90)}}};
  Link& slow = record.chains[0].links[1];
  slow.typical_ns = 400;
  slow.unusual = true;
  record.cause = {CauseKind::op, NodeId{2}, NodeId{2}, advect, 700, 400, 1};
  PathShares shares;
  EXPECT_EQ(shares.add_chain(record), 0);
  EXPECT_EQ(shares.path_ns(), 700);
  EXPECT_EQ(shares.at(PathKind::op, NodeId{2}, advect).path_ns, 400);
  EXPECT_EQ(shares.at(PathKind::op, NodeId{2}, advect).caused_ns, 300);
  EXPECT_EQ(shares.at(PathKind::message).path_ns, 50);
  // The rest of that wait lay before the previous trigger.
  EXPECT_EQ(shares.at(PathKind::barrier).path_ns, 50);
}

TEST(PathShares, OfTheReferenceNightWithItsNodesTotalsTakeUnder100MBOnThreeDisks) {
  constexpr std::uint32_t kNodes = 4096;
  constexpr Nanos kStepNs = 25 * kMilli;
  const std::vector ops = {Label("a"), Label("b"), Label("c"), Label("d"), Label("e"), Label("f")};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same night each time.
  PathWindow path(Generation{}, kNodes);
  std::size_t bytes = 0;
  for (std::uint32_t step = 0; step < 864'000; ++step) {
    for (const Label& op : ops) {
      PathShare& share = path.shares().at(PathKind::op, NodeId(random() % kNodes), op);
      ++share.runs;
      share.path_ns += static_cast<double>(4 * kMilli + random() % (100 * kMicro));
    }
    path.count(Generation{step}, (step + 1) * kStepNs, kStepNs);
    if (!path.full()) continue;
    const TotalsWindow window = path.take("step");
    TotalsWindow nodes{window.from_ns, window.to_ns, ops};
    const Nanos op_ns = (window.to_ns - window.from_ns) / 7;
    const auto about = [&](Nanos time_ns) {
      return time_ns + static_cast<Nanos>(random()) % (time_ns / 50);
    };
    for (std::uint32_t row = 0; row < 6 * kNodes; ++row) {
      nodes.rows.push_back({NodeId{row / 6}, row % 6, window.path->generations, about(op_ns),
                            about(op_ns / 50), about(op_ns / 6)});
    }
    for (const TotalsWindow& one : {window, nodes}) {
      for (const std::string& piece : encode_totals(one)) bytes += piece.size();
    }
    const TotalsWindow read = decode_totals(encode_totals(window).at(0));
    ASSERT_EQ(read.path->rows.size(), window.path->rows.size());
    ASSERT_EQ(read.path->first + read.path->generations, Generation{step + 1});
  }
  RecordProperty("bytes", static_cast<int>(3 * bytes));
  EXPECT_LT(3 * bytes, 100'000'000U);
}

}  // namespace
}  // namespace lastin
