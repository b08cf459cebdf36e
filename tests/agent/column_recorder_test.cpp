#include "agent/reduce/column_recorder.h"

#include <gtest/gtest.h>

#include "mpi_sim/judge.h"
#include "one_rank.h"

namespace lastin::agent {
namespace {

struct NoWalkIsRun final : Walker::Listener {
  void on_walked(Walk&& /*walk*/) override { ADD_FAILURE(); }
  const NodeSet& members(BarrierId /*barrier*/) override { return nobody; }
  std::optional<Crossing> crossing(const Group& /*group*/, std::uint32_t /*key*/) override {
    return std::nullopt;
  }

  NodeSet nobody;
};

// As where a persistent collective alternates with others, and their agent has a backlog.
TEST(ColumnRecorder, KnowsAUsualTimeThatItLearnsFromTheSmallPartsOfOneTurn) {
  constexpr Nanos kGenerationNs = 100 * kMicro;
  OneRank host;
  Surveys surveys(host.post, host.ranks, host.clock, host.kinds, host.placement);
  LinkInquiries links(host.post, host.ranks, host.clock, host.placement);
  NoWalkIsRun listener;
  Walker walker(host.post, host.ranks, host.clock, host.typicals, surveys, links, host.placement,
                listener);
  WalkBudget budget;
  ColumnRecorder recorder(BarrierId{hash_name("world")}, host.placement.world(), host.placement,
                          budget, 0, SeldomWork(host.ranks, host.clock, surveys));
  mpi_sim::Ledger ledger;
  recorder.open("world", ledger);
  Row row{.op = host.ranks.find(NodeId{0}).op(timeline::kOtherOps).kind};
  for (std::uint64_t generation = 0; generation < 1'000; ++generation) {
    row.last.time = row.last.time + kGenerationNs;
    recorder.add({generation, {row}}, 1, 0, walker);
  }
  // That drops those which await their walks.
  recorder.close("");
  EXPECT_GT(ledger.world().records.size(), 850U);
  for (const Record& record : ledger.world().records)
    EXPECT_NEAR(record.usual_ns.value_or(0), kGenerationNs, 10 * kMicro);
}

}  // namespace
}  // namespace lastin::agent
