// Walks and stalls on the scripted timelines of a task runtime's two ranks.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "agent/missing/rank_waits.h"
#include "agent/one_rank.h"
#include "agent/walk/walker.h"
#include "timeline/handover.h"
#include "timeline/lane_writer.h"
#include "timeline/segment_writer.h"

namespace lastin::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using timeline::Action;
using timeline::Handover;
using timeline::OpIndex;

struct LanePlace {
  std::uint16_t lane = 0;
  Nanos time = 0;
};

// Writes a rank's lanes as the probe's core does. A tick is a nanosecond.
class TaskRank {
 public:
  explicit TaskRank(timeline::Segment& segment) : segment_(&segment), writer_(segment) {
    writer_.add_group(std::array{0U, 1U});
  }

  // Each returns the place at which it ends.
  LanePlace submit(Nanos time) {
    at(0, time).enter(op(0, site("runtime: submit"), site("runtime: submit"), 0), {});
    at(0, time).pass();
    return {0, time};
  }
  LanePlace task(std::uint16_t lane, const char* name, LanePlace after, Nanos length_ns) {
    const Nanos began = begin(lane, name, after);
    at(lane, began + length_ns).enter(task_op(lane, name), {});
    return {lane, began + length_ns};
  }
  Nanos begin(std::uint16_t lane, const char* name, LanePlace after) {
    const Nanos free = now_[lane];
    const Nanos began = std::max(free, after.time) + 10 * kMicro;
    end_wait(lane, began, timeline::kScheduling, after, after.time < free, {}, task_op(lane, name));
    return began;
  }
  void post(LanePlace place, timeline::Post message) { at(place.lane, place.time).post(message); }
  LanePlace carry(std::string_view wait, LanePlace after, timeline::Post message, Nanos time) {
    end_wait(kCarrier, time, wait, after, false, message, between_waits(kCarrier));
    at(kCarrier, time).enter(between_waits(kCarrier), {});
    return {kCarrier, time};
  }
  void be_away(Nanos from, Nanos to) { carry(timeline::kCarrierAway, {kCarrier, from}, {}, to); }

  static constexpr std::uint16_t kCarrier = 1;

 private:
  struct System {
    const Nanos* now;
    [[nodiscard]] std::uint64_t ticks() const { return *now; }
    static std::uint64_t ticks_per_ms() { return kMilli; }
    [[nodiscard]] std::int64_t cpu_ns() const { return *now; }
    static std::int64_t queued_ns() { return 0; }
    static timeline::Switches switches() { return {}; }
    static void wake_agent() {}
  };
  using Writer = timeline::LaneWriter<System>;

  Writer& at(std::uint16_t lane, Nanos time) {
    const auto [known, added] =
        lanes_.try_emplace(lane, *segment_, segment_->lane(lane), System{&now_[lane]});
    if (added) {
      now_[lane] = kMilli;
      segment_->lanes_used = std::max<std::uint32_t>(segment_->lanes_used, lane + 1);
      known->second.start();
      now_[lane] += kMicro;
      if (lane != 0) known->second.enter(between_waits(lane), {});
    }
    now_[lane] = time;
    return known->second;
  }
  void end_wait(std::uint16_t lane, Nanos time, std::string_view wait, LanePlace after, bool queued,
                timeline::Post message, OpIndex next) {
    Writer& writer = at(lane, time);
    std::ignore = writer.returned();
    const auto age_ticks = static_cast<std::uint64_t>(time - after.time);
    writer.await(Handover{op(0, 0, site(wait), 0), after.lane, queued, age_ticks}.post());
    if (message.action != Action::none) writer.await(message);
    writer.leave_for(next);
  }
  timeline::SiteIndex site(std::string_view call, const std::string& region = "") {
    timeline::SiteIndex& known = sites_[{std::string(call), region}];
    timeline::Note note;
    note.text(call);
    note.text(region);
    return known != 0 ? known : known = writer_.add_site(note);
  }
  OpIndex op(std::uint16_t lane, timeline::SiteIndex from, timeline::SiteIndex to,
             timeline::SiteIndex region) {
    OpIndex& known = ops_[{lane, from, to, region}];
    return known != 0 ? known : known = writer_.add_op({from, to, region, lane});
  }
  OpIndex idle_to_idle(std::uint16_t lane, const std::string& region) {
    const timeline::SiteIndex idle = site(timeline::kBetweenTasks);
    return op(lane, idle, idle, site("", region));
  }
  OpIndex task_op(std::uint16_t lane, const std::string& name) {
    return idle_to_idle(lane, "task " + name);
  }
  OpIndex between_waits(std::uint16_t lane) { return idle_to_idle(lane, "runtime: between waits"); }

  timeline::Segment* segment_;
  timeline::SegmentWriter writer_;
  std::map<std::uint16_t, Nanos> now_;
  std::map<std::uint16_t, Writer> lanes_;
  std::map<std::pair<std::string, std::string>, timeline::SiteIndex> sites_;
  std::map<std::array<std::uint16_t, 4>, OpIndex> ops_;
};

class TaskWalk : public testing::Test, Walker::Listener {
 protected:
  static constexpr Nanos kTaskNs = 2 * kMilli;
  static constexpr Nanos kDelayNs = 20 * kMilli;
  // A worker of each rank's, and two more.
  static constexpr std::uint16_t kWorker = 2;
  static constexpr std::uint16_t kSecondWorker = 3;
  static constexpr std::uint16_t kLastWorker = timeline::Segment::kMostLanes - 1;

  // What comes on top of the usual times.
  struct Late {
    Nanos submitter = 0;
    Nanos produce = 0;
    Nanos senders_carrier = 0;
    Nanos receivers_carrier = 0;
    Nanos transit = 0;
    Nanos blocker = 0;
    Nanos decoy = 0;
  };

  // Rank 0 produces what rank 1 consumes, on a worker that first runs a blocker.
  LanePlace chain_step(const Late& late) {
    const timeline::Post send{Action::send, 1, timeline::message_key(1, ++steps_)};
    const timeline::Post receive{Action::receive, 1, timeline::message_key(0, steps_)};
    const LanePlace submitted = zero.submit(began_ + 20 * kMicro + late.submitter);
    const LanePlace posted = one.submit(began_ + 20 * kMicro);
    one.post(posted, receive);
    zero.task(kWorker, "decoy", submitted, kTaskNs / 2 + late.decoy);
    one.task(kWorker, "blocker", posted, kTaskNs / 2 + late.blocker);
    LanePlace sent = zero.task(kLastWorker, "produce", submitted, kTaskNs + late.produce);
    zero.post(sent, send);
    if (late.senders_carrier > 0) {
      zero.be_away(sent.time, sent.time + late.senders_carrier);
      sent = zero.carry("runtime: start of a send", sent, send,
                        sent.time + late.senders_carrier + kMicro);
      zero.post(sent, send);
    }
    if (late.receivers_carrier > 0) one.be_away(sent.time, sent.time + late.receivers_carrier);
    const Nanos came = sent.time + late.receivers_carrier + late.transit + 30 * kMicro;
    return one.task(kWorker, "consume", one.carry("runtime: receive", posted, receive, came),
                    kTaskNs);
  }

  // Rank 1's two workers share so many tasks, of which the first may be late.
  LanePlace pool_step(Nanos late_ns) {
    const LanePlace submitted = one.submit(began_ + 20 * kMicro);
    std::array<LanePlace, 2> ends{LanePlace{kWorker, began_}, LanePlace{kSecondWorker, began_}};
    for (int task = 0; task < 31; ++task) {
      LanePlace& free = *std::ranges::min_element(ends, {}, &LanePlace::time);
      free = one.task(free.lane, "tile", submitted, kTaskNs + std::exchange(late_ns, 0));
    }
    return std::ranges::max(ends, {}, &LanePlace::time);
  }

  void settle(auto step) {
    for (int count = 0; count < 200; ++count) {
      const Nanos ended = step().time;
      usual_ns_ = ended - std::exchange(began_, ended);
      read_until(ended);
      ranks_.sample(host_.typicals);
      host_.sorting.now = host_.sorting.now + 100 * kMilli;
      host_.typicals.on_timer(host_.sorting.now);
    }
  }
  void settle_chain() {
    settle([&] { return chain_step({}); });
  }
  void read_until(Nanos time) {
    host_.now = std::max<std::uint64_t>(host_.now, time + kMicro);
    ranks_.refresh();
  }

  // From the end of a step on rank 1. Each cause is its rank, its op and its milliseconds.
  using Blame = std::tuple<CauseKind, int, std::string, Nanos>;
  std::vector<Blame> walk(LanePlace end, bool ordinary = false) {
    read_until(end.time + 2 * kDelayNs);
    walker_.add({.id = {.generation = Generation{steps_}},
                 .triggered = {end.time},
                 .since = {began_},
                 .rank = NodeId{1},
                 .lane = end.lane,
                 .cursor = {{end.time}},
                 .arrival = {NodeId{1}, Label("arrival"), {}, kTaskNs},
                 .path = Path(kLinksIfSlow),
                 .ordinary = ordinary,
                 .origin = {.lane = end.lane,
                            .time = {end.time},
                            .slow_ns = std::max<Nanos>(end.time - began_ - usual_ns_, 0)}});
    walker_.begin_gathered();
    walker_.run();
    std::vector<Blame> blames;
    for (const Cause& cause : found.causes) {
      blames.emplace_back(cause.kind, raw(cause.node), cause.op.name(),
                          (cause.excess_ns() + kMilli / 2) / kMilli);
    }
    return blames;
  }

  JobStall stall_of_rank_one(Nanos time) {
    read_until(time);
    return stall_of(ranks_.find(NodeId{1}), 0, placement_.world().members, host_, host_.clock);
  }

  Path::Found found;
  Nanos began_ = 2 * kMilli;

 private:
  void on_walked(Walk&& walk) override { found = std::move(walk.path).finish(); }
  const NodeSet& members(BarrierId /*barrier*/) override { return placement_.world().members; }
  std::optional<Crossing> crossing(const Group& /*group*/, std::uint32_t /*key*/) override {
    return std::nullopt;
  }

  static constexpr std::uint32_t kLanes = timeline::Segment::kMostLanes;
  static constexpr std::size_t kRoom =
      timeline::Segment::bytes_with(kLanes) / sizeof(timeline::Segment) + 1;
  OneRank host_{};
  mpi_sim::Segments memory_{2 * kRoom};
  Placement placement_{std::make_shared<std::vector<NodeId>>(2), NodeId{0}, 0};
  Ranks ranks_{{{NodeId{0}, &memory_[0], {}, kLanes}, {NodeId{1}, &memory_[kRoom], {}, kLanes}},
               host_,
               host_.clock,
               host_.kinds,
               placement_};
  Surveys surveys_{host_.post, ranks_, host_.clock, host_.kinds, placement_};
  LinkInquiries links_{host_.post, ranks_, host_.clock, placement_};
  Walker walker_{host_.post, ranks_, host_.clock, host_.typicals,
                 surveys_,   links_, placement_,  *this};
  std::uint32_t steps_ = 0;
  Nanos usual_ns_ = 0;

 protected:
  TaskRank zero{memory_[0]};
  TaskRank one{memory_[kRoom]};
};

TEST_F(TaskWalk, GoesOverATransferToALateTaskOnTheLastLane) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.produce = kDelayNs})),
              ElementsAre(Blame{CauseKind::op, 0, "task produce", 20}));
  ASSERT_GE(found.chain.links.size(), 2U);
  EXPECT_EQ(found.chain.links[0].op.name(), "task consume");
  EXPECT_EQ(found.chain.links[0].delayed_by, DelayedBy::message);
  EXPECT_EQ(found.chain.links[1].op.name(), "task produce");
}

TEST_F(TaskWalk, ALargerDelayWithSlackIsNotBlamed) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.produce = kDelayNs / 2, .decoy = kDelayNs})),
              ElementsAre(Blame{CauseKind::op, 0, "task produce", 10}));
}

TEST_F(TaskWalk, ADelayWithSlackAloneIsNoCause) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.decoy = kDelayNs})), IsEmpty());
}

TEST_F(TaskWalk, StaysWithABusyWorker) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.blocker = kDelayNs})),
              ElementsAre(Blame{CauseKind::op, 1, "task blocker", 20}));
  EXPECT_EQ(found.chain.links.at(0).delayed_by, DelayedBy::worker);
}

TEST_F(TaskWalk, GoesToALateSubmitter) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.submitter = kDelayNs})),
              ElementsAre(testing::FieldsAre(CauseKind::op, 0, testing::HasSubstr("submit"), 20)));
}

TEST_F(TaskWalk, NamesTheSendersStalledCarrier) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.senders_carrier = kDelayNs})),
              ElementsAre(Blame{CauseKind::relay, 0, timeline::kCarrierAway, 20}));
}

TEST_F(TaskWalk, NamesTheReceiversStalledCarrier) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.receivers_carrier = kDelayNs})),
              ElementsAre(Blame{CauseKind::relay, 1, timeline::kCarrierAway, 20}));
}

TEST_F(TaskWalk, ASlowTransferOnOneHostIsNeitherALinkNorABriefStall) {
  settle_chain();
  EXPECT_THAT(walk(chain_step({.receivers_carrier = kMilli, .transit = kDelayNs})),
              ElementsAre(Blame{CauseKind::unknown, 1, "runtime: receive", 21}));
}

TEST_F(TaskWalk, ALateTaskBesideThePathHasItsShareOfTheQueue) {
  settle([&] { return pool_step(0); });
  EXPECT_THAT(walk(pool_step(kDelayNs + kTaskNs)),
              ElementsAre(testing::FieldsAre(CauseKind::op, 1, "task tile",
                                             testing::AllOf(testing::Ge(9), testing::Le(13)))));
}

TEST_F(TaskWalk, ASeldomTaskIsNamedThoughItsGenerationMayBeJitter) {
  settle_chain();
  zero.task(kSecondWorker, "output", zero.submit(began_ + kMicro), kDelayNs);
  began_ = chain_step({.produce = kDelayNs}).time;
  settle_chain();
  one.task(kWorker, "output", one.submit(began_ + kMicro), kDelayNs);
  EXPECT_THAT(walk(chain_step({}), true),
              ElementsAre(testing::FieldsAre(CauseKind::op, 1, "task output", testing::Ge(18))));
}

TEST_F(TaskWalk, ASeldomTaskIsNamedThoughItHasAUsualTime) {
  int steps = 0;
  const auto step = [&] {
    if (++steps % 10 == 1) one.task(kWorker, "output", one.submit(began_ + kMicro), kDelayNs);
    return chain_step({});
  };
  for (int round = 0; round < 3; ++round) settle(step);
  EXPECT_THAT(walk(step(), true),
              ElementsAre(testing::FieldsAre(CauseKind::op, 1, "task output", testing::Ge(18))));
}

TEST_F(TaskWalk, ATaskHasAUsualTimeThoughEachWorkerHasRunItOnce) {
  std::uint16_t worker = kWorker;
  const auto step = [&] {
    return one.task(++worker, "tile", one.submit(began_ + kMicro), kTaskNs);
  };
  settle(step);
  walk(step());
  EXPECT_TRUE(found.chain.links.at(0).typical_ns);
}

TEST_F(TaskWalk, AStallNamesTheTaskThatIsStuck) {
  settle_chain();
  const Nanos began = one.begin(kWorker, "consume", one.submit(began_ + kMicro));
  const JobStall stall = stall_of_rank_one(began + 2 * kSecond);
  ASSERT_EQ(stall.places.size(), 1U);
  EXPECT_EQ(stall.places.begin()->first.stack.at(0).function, "task consume");
  EXPECT_THAT(stall.waits, IsEmpty());
}

TEST_F(TaskWalk, ATaskThatIsAlwaysLongIsNotStuck) {
  settle_chain();
  LanePlace place = one.submit(began_ + kMicro);
  for (int run = 0; run < 3; ++run) place = one.task(kWorker, "output", place, 3 * kSecond);
  EXPECT_TRUE(stall_of_rank_one(one.begin(kWorker, "output", place) + 2 * kSecond).empty());
}

TEST(Handover, KeepsItsPlaceToSixteenBits) {
  for (std::uint64_t age = 0; age < 1ULL << 50; age = age * 3 + 1) {
    const Handover read = Handover::in(Handover{7, 319, age % 2 == 0, age}.post());
    EXPECT_EQ(std::tuple(read.op, read.lane, read.queued), std::tuple(7, 319, age % 2 == 0));
    EXPECT_LE(age - read.age_ticks, (age + 2) >> 16);
  }
}

}  // namespace
}  // namespace lastin::agent
