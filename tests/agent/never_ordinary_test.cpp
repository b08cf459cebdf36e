// A generation that lastin could not look into never reads as ordinary. The witness is the same job
// without its delays, which shows what each generation lost by them.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "clock/beat.h"
#include "mpi_sim/judge.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

enum class Hardship : std::uint8_t {
  none,
  cut,
  pause,
  restart,
  lossy,
  overload,
  overload_and_cut,
  overload_of_few_and_cut,
  storm,
  stalls
};

// Each step has a halo exchange, work that varies alike on all ranks and so hides a delay in its
// generation's length, and a sum. Brief sums may follow.
struct HardJob {
  HardJob(Hardship hardship, std::uint64_t seed) : random(seed * 8 + raw(hardship)) {
    const bool overloaded = hardship >= Hardship::overload && hardship < Hardship::storm;
    scenario = {.ranks_per_host = pick({1U, 2U, 3U}), .jitter = 0.02};
    scenario.ranks = scenario.ranks_per_host * pick({2U, 3U, 5U});
    // Or else a third of all runs would be delayed, and that would be usual.
    if (overloaded && scenario.ranks < 4) scenario.ranks *= 3;
    if (hardship == Hardship::overload_of_few_and_cut) {
      scenario.ranks_per_host = 1;
      scenario.ranks = pick({2U, 3U});
    }
    scenario.conditions.seed = seed;
    scenario.conditions.clocks = {kSecond, 500, 1};
    scenario.wide_rings = options.spills = random.chance(50);
    const Nanos common_ns = overloaded ? pick({0, 2}) * kMilli : pick({0, 3, 10, 30}) * kMilli;
    scenario.step.resize(pick({1U, 1U, 20U}), {Verb::sendrecv, 20 * kMicro});
    scenario.step[0].work_ns = pick({100, 300, 2'000}) * kMicro;
    scenario.step.push_back({Verb::allreduce, 50 * kMicro});
    slow_sum = static_cast<std::uint32_t>(scenario.step.size() - 1);
    sums = pick({1U, 7U, 30U});
    scenario.step.resize(slow_sum + sums, {Verb::allreduce, 20 * kMicro});

    const auto calls = static_cast<std::uint32_t>(scenario.step.size());
    const std::uint32_t most_steps = kMostVisits / scenario.ranks / calls;
    const std::uint32_t one_in = overloaded ? (scenario.ranks < 4 ? 2 : 1) : pick({7U, 20U, 50U});
    const Nanos longest_ns = overloaded ? 2 * kMilli : pick({2, 8, 40}) * kMilli;
    Nanos length_ns = 0;
    for (scenario.steps = 0; scenario.steps < most_steps && length_ns < kLongestNs;) {
      const std::uint32_t first = calls * scenario.steps++;
      length_ns += scenario.step[0].work_ns + 25 * kMicro * calls +
                   (scenario.common_ns[first + slow_sum] = random.up_to(common_ns));
      if (length_ns < 2 * kSecond || random.up_to(one_in - 1) != 0) continue;
      scenario.delays.push_back(
          {first, static_cast<std::uint32_t>(random.up_to(scenario.ranks - 1)),
           pick({DelayKind::extra_work, DelayKind::stopped_at_work, DelayKind::preempted_at_work}),
           kMilli + random.up_to(longest_ns - kMilli)});
      length_ns += scenario.delays.back().length_ns;
    }
    befall(hardship, length_ns);
  }

  void befall(Hardship hardship, Nanos length_ns) {
    const NodeId agent = any_agent();
    const SimTime from{random.up_to(length_ns / 4)};
    const SimTime until = from + length_ns / pick({20, 4, 2, 2});
    options.kills = {{agent, SimTime::never()}};  // Successors need the way of shipping.h.
    if (hardship == Hardship::lossy) scenario.conditions.links.loss_percent = pick({2, 10, 30});
    if (hardship == Hardship::restart) options.kills = {{agent, from}, {agent, until}};
    if (hardship == Hardship::pause || (hardship == Hardship::restart && random.chance(50)))
      scenario.conditions.faults = {{sim::FaultKind::pause, agent, {}, from + kSecond, until}};
    if (hardship == Hardship::cut || hardship == Hardship::overload_and_cut ||
        hardship == Hardship::overload_of_few_and_cut)
      scenario.conditions.faults = {{sim::FaultKind::cut, agent, {}, from, until}};
    if (hardship == Hardship::stalls) scenario.conditions.pauses = {300 * kMilli, 2 * kSecond};
    if (hardship == Hardship::storm) befall_many(length_ns);
  }

  // Kills, pauses and cuts that overlap. Half of them begin in a burst, while walks are under way.
  void befall_many(Nanos length_ns) {
    constexpr Nanos kFirstBurstNs = kBurstPeriodNs - 50 * kMilli;
    const Nanos between_ns = pick({2, 5, 15}) * kSecond;
    const Nanos longest_ns = pick({1, 3, 10}) * kSecond;
    for (Nanos at_ns = random.up_to(between_ns); at_ns < length_ns - longest_ns;
         at_ns += random.up_to(random.chance(70) ? between_ns : kBurstPeriodNs)) {
      const Nanos burst_ns = at_ns / kBurstPeriodNs * kBurstPeriodNs + kFirstBurstNs;
      const SimTime from{random.chance(50) ? at_ns : burst_ns + random.up_to(2 * kMilli)};
      if (random.chance(25)) {
        options.kills.push_back({any_agent(), from, static_cast<std::uint32_t>(random.up_to(40))});
        continue;
      }
      sim::Fault& fault = scenario.conditions.faults.emplace_back(
          sim::Fault{pick({sim::FaultKind::pause, sim::FaultKind::cut, sim::FaultKind::cut}),
                     any_agent(),
                     {},
                     from,
                     from + random.up_to(longest_ns)});
      if (fault.kind == sim::FaultKind::cut && random.chance(50)) fault.peer = any_agent();
    }
    std::ranges::sort(options.kills, {}, &AgentKill::at);
  }

  NodeId any_agent() {
    return scenario.agent(static_cast<std::uint32_t>(random.up_to(scenario.hosts() - 1)));
  }

  template <class Item>
  Item pick(std::initializer_list<Item> items) {
    return items.begin()[random.up_to(std::ssize(items) - 1)];
  }

  static constexpr std::uint32_t kMostVisits = 2'000'000;
  static constexpr Nanos kLongestNs = 100 * kSecond;

  sim::Random random;
  Scenario scenario;
  JobOptions options;
  std::uint32_t slow_sum = 0;  // Its place in a step.
  std::uint32_t sums = 0;
};

Nanos slow_generation_ns(const Execution& execution, std::uint32_t first, std::uint32_t slow_sum) {
  const auto triggered = [&](std::uint32_t call) {
    SimTime latest;
    for (std::uint32_t rank = 0; rank < execution.scenario().ranks; ++rank)
      latest = std::max(latest, execution.visit(call, rank).entered);
    return latest;
  };
  return triggered(first + slow_sum) - triggered(first - 1);
}

std::string reading_of(const Record& record, const Delay& delay) {
  bool named = false;
  bool unknown = false;
  record.each_cause([&](const Cause& cause) {
    named = named || (cause.charged_to_node() && cause.node == NodeId{delay.rank});
    unknown = unknown || cause.kind == CauseKind::unknown;
  });
  return named                 ? "named"
         : unknown             ? "unknown"
         : record.cause        ? "another cause"
         : record.unexamined   ? "unexamined"
         : is_ordinary(record) ? "ordinary"
                               : "walked with no cause";
}

// How the generations read that a delay held up by a millisecond or more.
std::map<std::string, std::vector<std::uint64_t>> readings_of(const HardJob& hard) {
  Scenario calm = hard.scenario;
  calm.delays.clear();
  const Execution witness(calm);
  const Execution execution(hard.scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger, hard.options).run_until(execution.end() + 600 * kSecond));
  const std::vector<Record>& records = ledger.world().records;
  EXPECT_EQ(ledger.world().next, std::uint64_t{hard.sums} * hard.scenario.steps);
  std::map<std::string, std::vector<std::uint64_t>> readings;
  for (const Delay& delay : hard.scenario.delays) {
    if (slow_generation_ns(execution, delay.call, hard.slow_sum) <
        slow_generation_ns(witness, delay.call, hard.slow_sum) + kMilli) {
      continue;
    }
    const Generation generation{delay.call / hard.scenario.step.size() * hard.sums};
    const auto record = std::ranges::lower_bound(records, generation, {}, &Record::generation);
    const bool saved = record != records.end() && record->generation == generation;
    readings[saved ? reading_of(*record, delay) : "dropped"].push_back(raw(generation));
  }
  return readings;
}

void expect_none_ordinary(Hardship hardship, std::uint64_t seed) {
  const auto readings = readings_of(HardJob(hardship, seed));
  std::string counts = fmt::format("hardship {}, seed {}:", raw(hardship), seed);
  for (const auto& [reading, generations] : readings)
    counts += fmt::format(" {} {}, from {};", generations.size(), reading, generations.front());
  EXPECT_FALSE(readings.empty());
  for (const char* wrong : {"ordinary", "walked with no cause", "another cause"})
    EXPECT_FALSE(readings.contains(wrong)) << counts;
  if (hardship == Hardship::none) {
    EXPECT_TRUE(readings.size() == 1 && readings.contains("named")) << counts;
  }
}

class NeverOrdinary : public testing::TestWithParam<Hardship> {};

TEST_P(NeverOrdinary, ADelayHasItsCauseOrSaysThatItWasNotExaminedOrIsDropped) {
  for (std::uint64_t seed = 0; seed < seed_count(2); ++seed) expect_none_ordinary(GetParam(), seed);
}

// In these, delays were barely a millisecond, a long outage left hosts' clocks vague, the only peer
// had been late in the step before, or a walk had to guess who ended a wait.
TEST_P(NeverOrdinary, NorInJobsInWhichOneOnceWas) {
  const std::multimap<Hardship, std::uint64_t> seeds{{Hardship::none, 100},
                                                     {Hardship::cut, 10},
                                                     {Hardship::cut, 1'040},
                                                     {Hardship::pause, 4},
                                                     {Hardship::restart, 3},
                                                     {Hardship::overload_and_cut, 4},
                                                     {Hardship::overload_and_cut, 11},
                                                     {Hardship::overload_and_cut, 1'003},
                                                     {Hardship::overload_and_cut, 1'045}};
  for (const auto& [hardship, seed] : seeds) {
    if (hardship == GetParam() && !sanitized()) expect_none_ordinary(hardship, seed);
  }
}

INSTANTIATE_TEST_SUITE_P(Under, NeverOrdinary,
                         testing::Values(Hardship::none, Hardship::cut, Hardship::pause,
                                         Hardship::restart, Hardship::lossy, Hardship::overload,
                                         Hardship::overload_and_cut,
                                         Hardship::overload_of_few_and_cut, Hardship::storm,
                                         Hardship::stalls));

}  // namespace
}  // namespace lastin::mpi_sim
