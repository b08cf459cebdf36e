#include "agent/missing/rank_waits.h"

#include <gtest/gtest.h>

#include "agent/one_rank.h"
#include "timeline/lane_writer.h"
#include "timeline/segment_writer.h"

namespace lastin::agent {
namespace {

// Its steps are a barrier, and then work with a timer around each piece.
class TimedRank {
 public:
  TimedRank() {
    timeline::SegmentWriter writer(host_.memory[0]);
    const auto site = [&](const char* call) {
      timeline::Note note;
      note.text(call);
      note.text("");
      return writer.add_site(note);
    };
    const timeline::SiteIndex barrier = site("MPI_Barrier");
    const timeline::SiteIndex edge = site("");
    to_barrier_ = writer.add_op({edge, barrier});
    from_barrier_to_barrier_ = writer.add_op({barrier, barrier});
    to_first_edge_ = writer.add_op({barrier, edge});
    to_next_edge_ = writer.add_op({edge, edge});
    const timeline::SiteIndex region = site("");
    to_region_ = writer.add_op({barrier, region});
    out_of_region_ = writer.add_op({region, edge});
    host_.memory[0].lanes_used = 1;
    lane_.start();
  }

  void begin_step(Nanos work_ns, Nanos piece_ns, bool polls = false) {
    lane_.enter(to_barrier_, {});
    host_.now += 10 * kMicro;
    if (lane_.returned()) lane_.leave();
    lane_.cross_edge(to_first_edge_);
    for (Nanos worked_ns = 0; worked_ns < work_ns; worked_ns += piece_ns) {
      host_.now += piece_ns;
      if (polls) lane_.poll(1), lane_.poll_failed();
      lane_.cross_edge(to_next_edge_);
    }
  }
  // The region of the step before ends first.
  void poll_and_work_in_a_region(Nanos work_ns, int polls, Nanos between_polls_ns) {
    if (std::exchange(in_region_, true)) lane_.cross_edge(out_of_region_);
    lane_.enter(to_barrier_, {});
    host_.now += 10 * kMicro;
    if (lane_.returned()) lane_.leave();
    for (int poll = 0; poll < polls; ++poll)
      host_.now += kMicro, lane_.poll(1), lane_.poll_failed();
    lane_.cross_edge(to_region_, true);
    for (Nanos worked_ns = 0; worked_ns < work_ns; worked_ns += between_polls_ns) {
      if (worked_ns > 0) lane_.poll(2), lane_.poll_failed();
      host_.now += std::min(between_polls_ns, work_ns);
    }
  }
  void poll_after_barrier(Nanos work_ns, Nanos piece_ns, bool as_a_wait) {
    as_a_wait ? lane_.enter_wait(from_barrier_to_barrier_)
              : lane_.enter(from_barrier_to_barrier_, {});
    host_.now += 10 * kMicro;
    if (lane_.returned()) lane_.leave();
    for (Nanos worked_ns = 0; worked_ns < work_ns; worked_ns += piece_ns) {
      host_.now += piece_ns;
      lane_.poll(1), lane_.poll_failed();
    }
  }
  // For how long, if it does.
  Nanos stands_still_ns() {
    host_.now += kMicro;
    host_.ranks.refresh();
    const JobStall stall =
        stall_of(host_.ranks.all().front(), 0, NodeSet::of_range({}, {}), host_, host_.clock);
    return stall.empty() ? 0 : host_.clock.horizon().ns - stall.since_ns;
  }

 private:
  struct System {
    [[nodiscard]] std::uint64_t ticks() const { return *now; }
    static std::uint64_t ticks_per_ms() { return kMilli; }
    [[nodiscard]] std::int64_t cpu_ns() const { return static_cast<std::int64_t>(*now); }
    static timeline::Switches switches() { return {}; }
    static std::int64_t queued_ns() { return 0; }
    static void wake_agent() {}

    const std::uint64_t* now;
  };

  OneRank host_;
  timeline::LaneWriter<System> lane_{host_.memory[0], host_.memory[0].lanes[0], {&host_.now}};
  timeline::OpIndex to_barrier_ = 0;
  timeline::OpIndex from_barrier_to_barrier_ = 0;
  timeline::OpIndex to_first_edge_ = 0;
  timeline::OpIndex to_next_edge_ = 0;
  timeline::OpIndex to_region_ = 0;
  timeline::OpIndex out_of_region_ = 0;
  bool in_region_ = false;
};

// The shortest pieces lap the ring of entries.
constexpr std::array kPiecesNs{20 * kMicro, kMilli, 100 * kMilli};

TEST(RegionEdges, AreNoProgressEvenAfterOneLongStep) {
  for (const Nanos piece_ns : kPiecesNs) {
    TimedRank rank;
    for (const Nanos work_ms : {100, 100, 5'000, 100, 2'000})
      rank.begin_step(work_ms * kMilli, piece_ns);
    EXPECT_NEAR(rank.stands_still_ns(), 2 * kSecond, kMilli) << piece_ns;
  }
}

TEST(RegionEdges, ThatAlwaysGoOnForLongAreAHangOnlyAfterTwiceAsLong) {
  for (const Nanos piece_ns : kPiecesNs) {
    TimedRank rank;
    rank.begin_step(2 * kSecond, piece_ns);
    for (int step = 0; step < 3; ++step) {
      rank.begin_step(2 * kSecond, piece_ns);
      EXPECT_EQ(rank.stands_still_ns(), 0) << piece_ns;
    }
    rank.begin_step(5 * kSecond, piece_ns);
    EXPECT_NEAR(rank.stands_still_ns(), 5 * kSecond, kMilli) << piece_ns;
  }
}

TEST(RegionEdges, AmongPollsDoNotMakeAWaiterTheHolder) {
  TimedRank rank;
  for (const Nanos work_ms : {100, 100, 100, 3'000})
    rank.begin_step(work_ms * kMilli, kMilli, true);
  EXPECT_EQ(rank.stands_still_ns(), 0);
}

TEST(Polls, BeforeARegionDoNotMakeItsUsualWorkAHang) {
  for (const int polls : {0, 1, 5}) {
    for (const Nanos between_polls_ns : {100 * kMicro, 10 * kSecond}) {
      TimedRank rank;
      for (int step = 0; step < 6; ++step) {
        rank.poll_and_work_in_a_region(2 * kSecond, polls, between_polls_ns);
        const Nanos still_ns = rank.stands_still_ns();
        EXPECT_TRUE(step < 2 || still_ns == 0) << polls << " " << between_polls_ns;
      }
      rank.poll_and_work_in_a_region(5 * kSecond, polls, between_polls_ns);
      EXPECT_NEAR(rank.stands_still_ns(), 5 * kSecond, kMilli) << polls << " " << between_polls_ns;
    }
  }
}

TEST(Polls, ThatGoOnForLongInEveryStepAreAHangOnlyAfterTwiceAsLong) {
  for (const auto& [piece_ns, as_a_wait] : {std::pair(kMicro, true),
                                            {10 * kMicro, true},
                                            {10 * kMicro, false},
                                            {100 * kMicro, false}}) {
    TimedRank rank;
    for (int step = 0; step < 6; ++step) {
      rank.poll_after_barrier(2 * kSecond, piece_ns, as_a_wait);
      const Nanos still_ns = rank.stands_still_ns();
      EXPECT_TRUE(step < 3 || still_ns == 0) << piece_ns;
    }
    rank.poll_after_barrier(5 * kSecond, piece_ns, as_a_wait);
    EXPECT_NEAR(rank.stands_still_ns(), 5 * kSecond, kMilli) << piece_ns;
  }
}

}  // namespace
}  // namespace lastin::agent
