// When agents wake and talk, in counts that do not depend on the machine.
#include <gmock/gmock.h>

#include <set>

#include "mpi_sim/job.h"

namespace lastin::mpi_sim {
namespace {

// So many sums a second, each the last of so many calls.
Scenario paced_model(std::uint32_t hosts, std::uint32_t sums, std::uint32_t calls = 10) {
  Scenario scenario{.ranks = 2 * hosts, .ranks_per_host = 2, .steps = 6 * sums};
  scenario.step.assign(calls, {Verb::sendrecv, kSecond / sums / calls});
  scenario.step.back().verb = Verb::allreduce;
  scenario.conditions.clocks = {kSecond, 50};
  return scenario;
}

struct WatchedPace final : sim::Observer, RecordSink {
  explicit WatchedPace(const Scenario& scenario, std::optional<std::uint64_t> sums = {})
      : execution(scenario) {
    EXPECT_TRUE(job.finish());
    EXPECT_EQ(generations, sums.value_or(scenario.steps));
  }

  // The run times of all agents' wakes from one time to another.
  [[nodiscard]] std::vector<Nanos> wakes_between(Nanos from_ns, Nanos to_ns) const {
    return {std::ranges::lower_bound(wakes, from_ns), std::ranges::lower_bound(wakes, to_ns)};
  }
  // In how many beats there were any.
  [[nodiscard]] std::size_t beats_between(Nanos from_ns, Nanos to_ns) const {
    std::set<Nanos> beats;
    for (const Nanos wake_ns : wakes_between(from_ns, to_ns))
      beats.insert((wake_ns + kBeatNs / 2) / kBeatNs);
    return beats.size();
  }

  void woke(NodeId /*node*/, SimTime time) override {
    if (time.ns > 0) wakes.push_back(job.run_time_ns(time));
  }
  void open(BarrierId /*barrier*/, const BarrierInfo& /*info*/) override {}
  void append(BarrierId /*barrier*/, Record /*record*/) override { ADD_FAILURE(); }
  void append(BarrierId /*barrier*/, RecordColumns columns) override {
    generations += columns.size();
    if (columns.triggered_ns.front() > kSecond) {
      oldest_ns = std::max(oldest_ns, wakes.back() - columns.triggered_ns.front());
      std::ranges::copy(columns.error_ns, std::back_inserter(errors_ns));
    }
    for (const Record& record : columns.walked) causes[raw(record.generation)] = record.cause;
  }
  void drop(BarrierId, Generation, const std::string& reason) override { ADD_FAILURE() << reason; }
  void close(BarrierId /*barrier*/, const std::string& /*failure*/) override {}
  void waiting_for(BarrierId, Generation, const NodeSet& missing) override {
    if (!missing.empty() && told_missing_ns == 0) told_missing_ns = wakes.back();
  }
  void silent(const Silence& /*silence*/) override {}
  void add_totals(const TotalsWindow& window) override {
    if (!window.rows.empty()) totals_ends_ns.push_back(window.to_ns);
  }

  std::vector<Nanos> wakes;
  std::vector<Nanos> totals_ends_ns;
  std::vector<Nanos> errors_ns;
  std::uint64_t generations = 0;
  Nanos oldest_ns = 0;  // Of a record that is handed to the shipper.
  Nanos told_missing_ns = 0;
  std::map<std::uint64_t, std::optional<Cause>> causes;
  Execution execution;
  Job job{execution, *this, {.observer = this}};
};

// Ten whole periods, well after the start.
constexpr Nanos kCalmFromNs = 6 * kBurstPeriodNs - kBeatNs / 2;
constexpr Nanos kCalmToNs = kCalmFromNs + 10 * kBurstPeriodNs;

TEST(Pace, AHostByItselfWakesFourTimesInAPeriod) {
  const WatchedPace run(paced_model(1, 400));
  EXPECT_EQ(run.wakes_between(kCalmFromNs, kCalmToNs).size(), 40);
  EXPECT_LT(run.oldest_ns, kBurstPeriodNs + kBeatNs);
}

TEST(Pace, ManyHostsWorkOnlyInBurstsAndFindEveryDelay) {
  constexpr std::uint32_t kHosts = 12;
  Scenario scenario = paced_model(kHosts, 400);
  for (std::uint32_t step = 100; step < scenario.steps; step += 23)
    scenario.delays.push_back({10 * step + 3, step % 24, DelayKind::extra_work, 2 * kMilli});
  const WatchedPace run(scenario);

  for (const Delay& delay : scenario.delays)
    EXPECT_EQ(raw(run.causes.at(delay.call / 10).value().node), delay.rank);
  EXPECT_LT(run.oldest_ns, kBurstPeriodNs + kBeatNs);
  std::array<std::size_t, 4> by_step{};
  for (const Nanos wake_ns : run.wakes_between(kCalmFromNs, kCalmToNs)) {
    const Nanos phase_ns = (wake_ns + kMilli) % kBurstPeriodNs;
    ++by_step.at(phase_ns / kLightStepNs);
    ASSERT_TRUE(phase_ns < kLightStepNs || phase_ns % kLightStepNs < 2 * kMilli) << wake_ns;
  }
  // The first light step has the burst's last acknowledgements.
  // In the others, the first agent takes in the totals of three seconds.
  EXPECT_LE(by_step[2] + by_step[3], (2 * 10 + 3 * 3) * kHosts);
}

// A reader sets them against the paths' windows, which end on whole seconds.
TEST(Pace, WindowsOfTotalsEndWithinAStepOfTheirSecond) {
  WatchedPace run(paced_model(1, 400));
  ASSERT_GE(run.totals_ends_ns.size(), 6);
  run.totals_ends_ns.pop_back();
  for (const Nanos end_ns : run.totals_ends_ns) EXPECT_LE(end_ns % kSecond, kLightStepNs) << end_ns;
}

TEST(Pace, TiesStayNarrowThoughAFixTakesAWhileToCome) {
  const auto median_error_ns = [](Nanos latency_ns) {
    Scenario scenario = paced_model(3, 400);
    scenario.conditions.links.latency_ns = latency_ns;
    WatchedPace run(scenario);
    std::erase(run.errors_ns, 0);
    std::ranges::sort(run.errors_ns);
    return run.errors_ns.at(run.errors_ns.size() / 2);
  };
  EXPECT_LT(median_error_ns(800 * kMicro), 11 * median_error_ns(100 * kMicro) / 10);
}

TEST(Pace, IsQuickWhereRingsFillFast) {
  Scenario scenario = paced_model(2, 400, 2'500);
  scenario.steps = 500;
  EXPECT_GE(WatchedPace(scenario).beats_between(kSecond / 2, kSecond), 12);
}

TEST(Pace, IsQuickOnlyForTheFirstSecondsOfAWait) {
  Scenario scenario = paced_model(3, 40);
  scenario.delays = {{10 * 80 + 9, 5, DelayKind::extra_work, 8 * kSecond}};
  const WatchedPace run(scenario);
  EXPECT_THAT(run.told_missing_ns,
              testing::AllOf(testing::Gt(2 * kSecond), testing::Lt(3 * kSecond)));
  EXPECT_GE(run.beats_between(3 * kSecond, 5 * kSecond), 50);
  EXPECT_LE(run.beats_between(7 * kSecond, 9 * kSecond), 26);
}

TEST(Pace, StaysCalmBesideRanksThatAlwaysWaitLongForMessages) {
  Scenario scenario = paced_model(2, 1, 1);
  scenario.step = {{Verb::sendrecv, kMilli}};
  scenario.steps = 12;
  for (std::uint32_t call = 0; call < scenario.steps; ++call)
    scenario.delays.push_back({call, 0, DelayKind::extra_work, 900 * kMilli});
  const WatchedPace run(scenario, 0);
  EXPECT_LE(run.beats_between(7 * kSecond, 9 * kSecond), 26);
}

}  // namespace
}  // namespace lastin::mpi_sim
