// What a successor knows of its predecessor's names, meetings and ends.
#include <gmock/gmock.h>

#include "agent/naming_order.h"
#include "mpi_sim/judge.h"
#include "one_rank.h"
#include "support/memory_redo_log.h"
#include "timeline/segment_writer.h"

namespace lastin::agent {
namespace {

// Each of two ranks makes one call of a library, from a caller of its own.
void call_library_from(timeline::Segment& segment, std::uint64_t caller) {
  timeline::SegmentWriter writer(segment);
  timeline::Note note;
  note.text("MPI_Allreduce");
  note.text("");
  const std::uint16_t module = writer.add_module("model");
  note.fixed(module);
  note.fixed(std::uint64_t{1});
  note.fixed(timeline::kCallersFollow);
  note.fixed(module);
  note.fixed(caller);
  writer.add_op({0, writer.add_site(note), 0, 0});
}

struct HostWithoutLines final : HostView {
  Reading read_clocks() override { return {}; }
  Nanos own_cpu_ns() override { return 0; }
  const std::vector<timeline::SourcePlace>& places(const timeline::ReturnAddress&) override {
    return place;
  }

  std::vector<timeline::SourcePlace> place{{"model"}};
};

TEST(Successor, GivesNamesakesTheNamesThatTheyHadWhicheverItLooksAtFirst) {
  mpi_sim::Segments memory{2};
  call_library_from(memory[0], 2);
  call_library_from(memory[1], 3);
  MemoryRedoLog redo;
  const auto names_in_order = [&](std::initializer_list<NodeId> order) {
    HostWithoutLines view;
    OneRank host;
    OpKinds kinds(view, host.typicals);
    Placement placement{std::make_shared<std::vector<NodeId>>(2), NodeId{0}, 0};
    Ranks ranks({{NodeId{0}, &memory[0]}, {NodeId{1}, &memory[1]}}, view, host.clock, kinds,
                placement);
    NamingOrder naming(ranks, kinds, redo);
    naming.follow_predecessors();
    naming.set_first_build(0);
    std::map<NodeId, std::string> names;
    for (const NodeId rank : order) names[rank] = ranks.find(rank).op(2).kind->to->path.name();
    return names;
  };
  const auto first = names_in_order({NodeId{1}, NodeId{0}});
  EXPECT_NE(first.at(NodeId{0}), first.at(NodeId{1}));
  EXPECT_EQ(names_in_order({NodeId{0}, NodeId{1}}), first);
}

TEST(Successor, KnowsWhichRanksKeptMeeting) {
  Placement placement{std::make_shared<std::vector<NodeId>>(4), NodeId{0}, 0};
  const Group& half = placement.group(NodeSet::of_range(NodeId{0}, NodeId{1}));
  Meetings meetings;
  for (std::uint64_t ticks = 1; ticks <= 40; ++ticks)
    meetings.note(ticks <= 10 ? placement.world() : half, {&ticks, 1},
                  ticks - (ticks <= 10 ? 0 : 10));
  ByteWriter out;
  meetings.save(out);
  Meetings inherited;
  ByteReader in(out.view());
  inherited.restore(in, placement);
  ASSERT_EQ(inherited.component(), &half);
  EXPECT_EQ(inherited.before(half).value().until_ticks, 11U);
}

TEST(Successor, TellsWhichRankEndedFirst) {
  using mpi_sim::SimTime;
  mpi_sim::Scenario scenario{.ranks = 4,
                             .ranks_per_host = 2,
                             .step = {{mpi_sim::Verb::allreduce, 10 * kMilli}},
                             .steps = 1'000};
  constexpr SimTime kFirstEnd{2 * kSecond};
  scenario.sigterm = kFirstEnd + 2 * kSecond;
  const mpi_sim::Execution execution(scenario);
  // Just before that end, between it and the next on its host, and after all.
  for (const Nanos kill_ns : {-100 * kMilli, 200 * kMilli, 1'200 * kMilli}) {
    mpi_sim::Ledger ledger;
    mpi_sim::Job(execution, ledger,
                 {.ends = {{2, kFirstEnd}, {3, kFirstEnd + 500 * kMilli}, {0, kFirstEnd + kSecond}},
                  .kills = {{NodeId{2}, kFirstEnd + kill_ns}}})
        .finish();
    EXPECT_THAT(ledger.world().closed.value(), testing::StartsWith("rank 2 was the first to end"))
        << kill_ns;
  }
}

}  // namespace
}  // namespace lastin::agent
