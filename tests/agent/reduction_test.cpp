#include "agent/reduce/reduction.h"

#include "mpi_sim/segments.h"
#include "support/fake_post.h"
#include "support/property.h"
#include "timeline/segment_writer.h"

namespace lastin::agent {
namespace {

constexpr Nanos kTieNs = 100;
constexpr std::uint32_t kLocalRanks = 3;

// The root of a flat tree. It has three ranks, whose ticks are nanoseconds, and its children one.
struct Root final : HostView {
  static Placement::AgentOf agents(std::uint32_t ranks) {
    std::vector<NodeId> agent_of;
    for (std::uint32_t rank = 0; rank < ranks; ++rank) {
      agent_of.push_back(NodeId{rank < kLocalRanks ? 0 : rank});
    }
    return std::make_shared<std::vector<NodeId>>(agent_of);
  }
  explicit Root(std::uint32_t count) : placement(agents(count), NodeId{0}, count) {
    ranks.refresh();
    reduction.begin(placement.group(NodeSet::of_range(NodeId{0}, NodeId{count - 1})), ranks);
  }
  Reading read_clocks() override { return {kSecond, {kSecond}}; }
  Nanos own_cpu_ns() override { return 0; }
  const std::vector<timeline::SourcePlace>& places(const timeline::ReturnAddress&) override {
    throw std::logic_error("there are no sites");
  }

  void enter(const Contender& arrival, std::uint64_t generation) {
    if (raw(arrival.rank) < kLocalRanks) {
      const auto ticks = static_cast<std::uint64_t>(arrival.time.ns);
      const Column::Work work{0, timeline::kOtherOps};
      return reduction.column(arrival.rank).add({.ticks = {&ticks, 1}, .work = {&work, 1}});
    }
    ByteWriter out;
    Rows{generation, {{arrival, kNobody, &kinds.kind(nullptr, nullptr, nullptr)}}}.encode_some(out);
    ByteReader in(out.view());
    reduction.add(arrival.rank, Rows::decode(in, placement, kinds));
  }
  std::optional<Rows> advance() { return reduction.advance(clock, placement, kTieNs); }

  mpi_sim::Segments memory{kLocalRanks};
  Tree world{{{NodeId{0}, NodeId{0}}}};
  Sorting sorting;
  FakePost post{NodeId{0}, sorting};
  Typicals typicals{world, post};
  OpKinds kinds{*this, typicals};
  Placement placement;
  RunClock clock{{0, {0}}, true};
  Ranks ranks{{{NodeId{0}, &memory[0]}, {NodeId{1}, &memory[1]}, {NodeId{2}, &memory[2]}},
              *this,
              clock,
              kinds,
              placement};
  Reduction reduction;
};

TEST(OpKinds, OneThatAnotherHostToldOfFirstStillGetsItsSite) {
  const timeline::Site site{"MPI_Iallreduce", "", {timeline::SourcePlace{.function = "reduce"}}};
  Root here(kLocalRanks);
  Root there(kLocalRanks);
  ByteWriter out;
  OpKinds::encode(there.kinds.kind(nullptr, &there.kinds.name(site), nullptr), out);
  ByteReader in(out.view());
  const OpKind& told = here.kinds.decode(in);
  const SiteName& name = here.kinds.name(site);
  EXPECT_EQ(&here.kinds.kind(nullptr, &name, nullptr), &told);
  EXPECT_EQ(told.to, &name);
}

void check_row(const std::vector<Contender>& arrivals, const Row& row,
               std::span<const Contender> ties, bool long_generation) {
  RunTime surely = kNobody;
  for (const Contender& arrival : arrivals) {
    RC_ASSERT(arrival.time.ns <= row.last.time.ns);
    surely = std::max(surely, arrival.time - arrival.error_ns);
  }
  const bool crowded = std::ranges::any_of(ties, &Contender::subtree);
  RC_ASSERT(!crowded || (!long_generation && ties.size() == 1));
  for (const Contender& arrival : arrivals) {
    if (arrival.rank == row.last.rank) continue;
    const RunTime latest = arrival.time + arrival.error_ns;
    const bool may_be_last = latest + kTieNs >= surely;
    if (crowded) {
      RC_ASSERT(!may_be_last || latest <= ties[0].time);
    } else {
      RC_ASSERT(std::ranges::count(ties, arrival.rank, &Contender::rank) == (may_be_last ? 1 : 0));
      RC_ASSERT(may_be_last || arrival.time <= row.runner_up);
    }
  }
}

RC_GTEST_PROP(Reduction, KeepsExactlyThoseWhoMayBeLastInWhateverOrderTheyAreRead, ()) {
  const auto count = between<std::uint32_t>(kLocalRanks, 20);
  const Nanos apart_ns = one_in(2) ? 50 * kMicro : 2 * kMilli;
  std::vector<std::vector<Contender>> truth(between<std::size_t>(1, 12));
  for (Nanos start_ns = 0; std::vector<Contender> & arrivals : truth) {
    start_ns += apart_ns;
    const Nanos spread_ns = between(0, 1'000) << between(0, 4);
    for (std::uint32_t rank = 0; rank < count; ++rank) {
      arrivals.push_back({{start_ns + between(0, spread_ns)},
                          rank < kLocalRanks ? 0 : between(0, 500),
                          NodeId{rank}});
    }
  }
  Root root(count);
  std::vector<std::size_t> entered(count);
  while (root.reduction.open() < truth.size()) {
    const auto rank = between<std::uint32_t>(0, count - 1);
    for (auto more = between(1, 6); more > 0 && entered[rank] < truth.size(); --more) {
      root.enter(truth[entered[rank]][rank], entered[rank]);
      ++entered[rank];
    }
    const std::uint64_t open = root.reduction.open();
    const Rows rows = root.advance().value_or(Rows{open});
    RC_ASSERT(rows.first == open);
    RC_ASSERT(rows.end() == std::ranges::min(entered));
    std::span<const Contender> ties = rows.ties;
    for (std::size_t i = 0; i < rows.rows.size(); ++i) {
      check_row(truth[open + i], rows.rows[i], ties.first(rows.rows[i].ties), apart_ns > kMilli);
      ties = ties.subspan(rows.rows[i].ties);
    }
  }
}

TEST(Reduction, SaysWhoIsMissingAndGoesOnAfterAChildHasLostSome) {
  Root root(5);
  for (std::uint64_t generation = 0; generation < 3; ++generation) {
    for (const std::uint32_t rank : {0, 2, 3}) root.enter({{kMilli}, 0, NodeId{rank}}, generation);
  }
  EXPECT_FALSE(root.advance());
  EXPECT_EQ(root.reduction.missing_here().to_string(), "1");
  EXPECT_EQ(root.reduction.awaited_children(), std::vector{NodeId{4}});

  for (int i = 0; i < 3; ++i) root.enter({{kMilli}, 0, NodeId{1}}, 0);
  root.enter({{2 * kMilli}, 0, NodeId{4}}, 2);
  const Rows rows = root.advance().value();
  EXPECT_EQ(rows.first, 2);
  EXPECT_EQ(rows.rows.at(0).last.rank, NodeId{4});
  EXPECT_THROW(root.enter({{2 * kMilli}, 0, NodeId{4}}, 2), Malformed);
}

}  // namespace
}  // namespace lastin::agent
