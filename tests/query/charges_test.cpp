// Generated runs of both recorders: lost time is charged once, and figures keep to their ranges.
#include <gtest/gtest.h>

#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/costs/charged_once.h"
#include "query/simulated_store.h"
#include "sim/replay.h"
#include "support/seeds.h"

namespace lastin::query {
namespace {

constexpr std::uint64_t kChargedSteps = 240;
// A fault has ended, and a pipeline has caught up, before the next one begins.
constexpr std::uint64_t kStepsBetweenFaults = 22;

template <typename T>
T any_of(sim::Random& random, std::initializer_list<T> choices) {
  return std::data(choices)[random.up_to(std::ssize(choices) - 1)];
}

// Calls check(random, store) for some seeds, and for those that once `failed`. LASTIN_FIRST_SEED
// gives new ones.
void for_seeds(std::uint64_t usual, std::vector<std::uint64_t> failed, auto check) {
  const char* const first = std::getenv("LASTIN_FIRST_SEED");
  const std::uint64_t from = first != nullptr ? std::stoull(first) : 0;
  std::vector<std::uint64_t> seeds = sanitized() ? std::vector<std::uint64_t>() : std::move(failed);
  for (std::uint64_t i = 0; i < seed_count(usual); ++i) seeds.push_back(from + i);
  for (const std::uint64_t seed : seeds) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    sim::Random random(seed);
    SimulatedStore store;
    check(random, store);
  }
}

Nanos sum_of(const std::vector<Json>& rows, const char* field) {
  Nanos sum_ns = 0;
  for (const Json& row : rows) sum_ns += row[field].get<Nanos>();
  return sum_ns;
}

// What was injected. A fault's own step may have begun to lose time a little before or after.
struct Losses {
  Nanos step_ns = 0;
  Nanos ahead_ns =
      0;  // How long before its generation a delay may begin, which a range leaves out.
  Nanos least_ns = 0;                         // That the run lost,
  Nanos most_ns = 0;                          // and that the faults lasted.
  std::map<std::uint32_t, Nanos> by_node_ns;  // If each fault was one node's.
  std::map<std::uint64_t, Nanos> by_step_ns;  // If each lay in just one step.
};

Nanos charged_in_parts_ns(std::span<const Source> sources, std::uint64_t at_once) {
  Nanos sum_ns = 0;
  const auto add = [&](std::size_t /*barrier*/, Generation /*at*/,
                       std::span<const Culprit> culprits) {
    for (const Culprit& culprit : culprits) sum_ns += culprit.excess_ns;
  };
  charge_once(sources, {}, add, at_once);
  return sum_ns;
}

void expect_charged_once(std::span<const Source> sources, const Losses& losses) {
  const Nanos slack_ns = losses.most_ns / 20 + 2 * losses.step_ns;
  const Ranking ops = top(sources, {.by = By::op, .limit = 100});
  EXPECT_LT(sum_of(ops.items, "lost_ns"), losses.most_ns + slack_ns) << dump(ops.items);
  EXPECT_GT(sum_of(ops.items, "lost_ns"), losses.least_ns - slack_ns) << dump(ops.items);
  EXPECT_NEAR(charged_in_parts_ns(sources, 10), charged_in_parts_ns(sources, kChargedSteps),
              kMilli);
  for (const By by : {By::node, By::host}) {
    const Ranking ranking = top(sources, {.by = by, .limit = 100});
    EXPECT_LT(sum_of(ranking.items, "lost_ns") + ranking.uncharged_ns, losses.most_ns + slack_ns)
        << dump(ranking.items);
    for (const auto& [node, lost_ns] : losses.by_node_ns) {
      if (by == By::host) break;
      const auto row =
          std::ranges::find(ranking.items, Json(node), [](const Json& one) { return one["node"]; });
      ASSERT_NE(row, ranking.items.end()) << node;
      EXPECT_NEAR((*row)["lost_ns"], lost_ns, slack_ns) << *row;
    }
  }
}

void expect_row_in_range(const Json& row, const Source& main, Span span, Nanos most_ns) {
  EXPECT_GE(row["lost_ns"], 0) << row;
  EXPECT_LE(row["lost_ns"], most_ns) << row;
  EXPECT_LE(row["steps"], row["of_steps"]) << row;
  if (row["barrier"] != main.barrier()) return;
  EXPECT_EQ(row["of_steps"], span.size()) << row;
  const std::array<Generation, 5> in_order = {span.from, row["first"], row["worst"]["generation"],
                                              row["last"], span.last()};
  EXPECT_TRUE(std::ranges::is_sorted(in_order)) << row;
}

// Cuts the run into ranges, half of them right beside a fault.
void expect_ranges_to_add_up(std::span<const Source> sources, const Losses& losses,
                             sim::Random& random) {
  const Source& main = *std::ranges::find(sources, kStep, &Source::barrier);
  const Span all = resolve(main, {}).settled;
  std::set<Generation> ends{all.end};
  for (int cuts = 0; cuts < 2; ++cuts) {
    ends.insert(all.from + 1 + random.up_to(static_cast<Nanos>(all.size()) - 2));
    const Json slow = top({&main, 1}, {.limit = 2}).items.at(cuts);
    const Generation beside = slow["generation"].get<Generation>() + random.up_to(1);
    if (beside > all.from) ends.insert(beside);
  }
  Nanos parts_ns = 0;
  for (Span span{all.from, all.from}; const Generation end : ends) {
    span = {span.end, end};
    SCOPED_TRACE(testing::Message() << "steps " << raw(span.from) << " to " << raw(span.last()));
    const Range range{span.from, span.last()};
    const Nanos elapsed_ns = period_of(main, span).length_ns();
    const std::vector<Json> path = profile_by_op(main, range).items;
    for (const Json& row : path) EXPECT_EQ(row["elapsed_ns"], elapsed_ns);
    EXPECT_NEAR(sum_of(path, "path_ns"), elapsed_ns, 100);
    EXPECT_LE(sum_of(profile(main, By::node, range).items, "path_ns"), 1.002 * elapsed_ns);
    Nanos lost_ns = 0;
    for (const By by : {By::node, By::host, By::op}) {
      const Ranking ranking = top(sources, {.by = by, .range = range, .limit = 100});
      EXPECT_GE(ranking.uncharged_ns, 0);
      for (const Json& row : ranking.items) expect_row_in_range(row, main, span, elapsed_ns);
      lost_ns = sum_of(ranking.items, "lost_ns");
    }
    parts_ns += lost_ns;
    if (losses.by_step_ns.empty()) continue;
    Nanos true_ns = 0;
    for (const auto& [step, delay_ns] : losses.by_step_ns)
      true_ns += raw(span.from) <= step && step < raw(span.end) ? delay_ns : 0;
    EXPECT_NEAR(lost_ns, true_ns, 0.03 * elapsed_ns + losses.step_ns);
  }
  const Nanos whole_ns = sum_of(top(sources, {.by = By::op, .limit = 100}).items, "lost_ns");
  EXPECT_NEAR(parts_ns, whole_ns, 0.02 * whole_ns + losses.step_ns + 2 * losses.ahead_ns);
}

// Beside `step` it may have barriers of any periods, and one that runs free on another worker.
Json barriers_program(sim::Random& random, int lag, bool free_running) {
  Json work = {{"name", "work"},
               {"us", 5'000},
               {"jitter_us", any_of(random, {0, 50})},
               {"arrive", "step"},
               {"after", {{{"barrier", "step"}, {"lag", lag}}}}};
  Json workload = {{"nodes", any_of(random, {4, 6})}, {"steps", kChargedSteps},
                   {"seed", random.up_to(1'000'000)}, {"workers", free_running ? 2 : 1},
                   {"barriers", {{"step", "all"}}},   {"simulation", {{"nodes_per_host", 2}}}};
  for (Nanos left = random.up_to(3); left > 0; --left) {
    const std::string name = fmt::format("output{}", left);
    workload["barriers"][name] = "all";
    const bool behind_barrier = lag == 1 && random.chance(50);
    workload["ops"].push_back(
        {{"name", name},
         {"us", 10},
         {"every", any_of<Nanos>(random, {2 + random.up_to(10), 20 + random.up_to(100)})},
         {"arrive", name},
         {"after", {behind_barrier ? Json{{"barrier", "step"}} : Json{{"op", "work"}}}}});
    if (random.chance(50)) work["after"].push_back({{"barrier", name}, {"lag", lag}});
  }
  if (free_running) {
    workload["barriers"]["ice"] = "all";
    workload["ops"].push_back({{"name", "ice"},
                               {"us", any_of(random, {5'300, 7'000})},
                               {"arrive", "ice"},
                               {"after", {{{"barrier", "ice"}, {"lag", 1}}}}});
  }
  workload["ops"].push_back(work);
  return workload;
}

// Returns the time that `step` took.
Nanos record_workload(const Json& text, SimulatedStore& store, std::vector<Source>& sources) {
  const Workload workload = parse_workload(text.dump());
  sim::SimulationConfig config = sim::configure(workload, {}, 2 * kMicro);
  config.threads = 1;
  config.run.id = RunId{1};
  config.run.name = "model";
  Reader& reader = store.record(config.run, [&](Shipper& shipper) {
    config.after_record = [&] { shipper.wait_for_room(); };
    sim::Replay replay(workload, config, &shipper);
    EXPECT_TRUE(replay.run_until(sim::SimTime{100 * kSecond}));
  });
  sources = open_barriers(reader, "", "");
  const Source main = open_barrier(reader, "", kStep);
  return period_of(main, resolve(main, {}).settled).length_ns();
}

TEST(GeneratedCharges, DelaysOfOpsUnderAnyBarriers) {
  for_seeds(12, {1'168, 1'239, 1'271}, [](sim::Random& random, SimulatedStore& store) {
    const int lag = any_of(random, {1, 1, 2, 8});
    Json workload = barriers_program(random, lag, false);
    Losses losses{.step_ns = 5 * kMilli, .ahead_ns = 5 * kMilli * (lag - 1)};
    for (std::uint64_t step = 30; step < kChargedSteps - 10;
         step += (lag == 1 ? 1 : kStepsBetweenFaults) + random.up_to(20)) {
      const auto node = static_cast<std::uint32_t>(random.up_to(2));
      const Nanos delay_ns = (60 + random.up_to(200)) * kMilli;
      workload["delays"].push_back(
          {{"op", "work"}, {"node", node}, {"step", step}, {"us", delay_ns / kMicro}});
      losses.most_ns += delay_ns;
      losses.least_ns += delay_ns - losses.ahead_ns;
      if (lag > 1) continue;
      losses.by_node_ns[node] += delay_ns;
      losses.by_step_ns[step] = delay_ns;
    }
    SCOPED_TRACE(workload.dump());
    std::vector<Source> sources;
    record_workload(workload, store, sources);
    expect_charged_once(sources, losses);
    expect_ranges_to_add_up(sources, losses, random);
  });
}

// Around each delay that spans the end of a second, one node has a run more, and then the other.
TEST(GeneratedCharges, RunsThatSecondsDivideUnevenlyAreNoFurtherRuns) {
  for (const std::uint32_t nodes : {2, 4}) {
    Json workload = Json::parse(R"({"steps": 200, "barriers": {"step": "all"}, "ops": [{"name":
      "work", "us": 100000, "jitter_us": 100, "after": [{"barrier": "step", "lag": 1}],
      "arrive": "step"}]})");
    workload["nodes"] = nodes;
    for (std::uint32_t step = 5; step < 200; step += 10) {
      for (std::uint32_t node = step / 10 % 2; node < nodes; node += 2)
        workload["delays"].push_back(
            {{"op", "work"}, {"node", node}, {"step", step}, {"us", 300'000}});
    }
    SimulatedStore store;
    std::vector<Source> sources;
    record_workload(workload, store, sources);
    const Ranking ranking = top(sources, {.by = By::node});
    EXPECT_LT(sum_of(ranking.items, "standing_ns"), 50 * kMilli) << dump(ranking.items);
  }
}

TEST(GeneratedCharges, PausesAndCutsUnderAnyBarriers) {
  for_seeds(12, {}, [](sim::Random& random, SimulatedStore& store) {
    const int lag = any_of(random, {1, 2, 8});
    Json workload = barriers_program(random, lag, random.chance(50));
    const char* const kind = any_of(random, {"pause", "cut"});
    const Nanos length_ns = (300 + random.up_to(900)) * kMilli;
    Json fault = {
        {"kind", kind}, {"at_us", 300'000 + random.up_to(400'000)}, {"us", length_ns / kMicro}};
    // One node, or both of the second host. A cut may spare their links to each other.
    const bool from_first_host = kind == std::string("cut") && random.chance(70);
    for (Nanos node = 2 + random.up_to(from_first_host ? 0 : 1); node < 4; ++node) {
      fault["node"] = node;
      for (int peer = 0; peer < (from_first_host ? 2 : 1); ++peer) {
        if (from_first_host) fault["peer"] = peer;
        workload["simulation"]["faults"].push_back(fault);
      }
    }
    SCOPED_TRACE(workload.dump());
    std::vector<Source> sources;
    Losses losses{.step_ns = 5 * kMilli};
    const Nanos lost_ns =
        record_workload(workload, store, sources) - Nanos{kChargedSteps} * losses.step_ns;
    losses.least_ns = lost_ns - lost_ns / 10;
    // A cut lasts until the lost datagram is sent again, within 200 ms.
    losses.most_ns = std::max(lost_ns, length_ns + (kind == std::string("cut") ? 200 * kMilli : 0));
    expect_charged_once(sources, losses);
    expect_ranges_to_add_up(sources, losses, random);
  });
}

// Steps of 5 ms, with those delays of `work` in microseconds.
std::vector<Source> record_lockstep(SimulatedStore& store, int steps, const Json& delays) {
  Json workload = Json::parse(R"({"nodes": 4, "barriers": {"step": "all"}, "ops": [{"name": "work",
      "us": 5000, "jitter_us": 100, "arrive": "step", "after": [{"barrier": "step", "lag": 1}]}]})");
  workload["steps"] = steps;
  for (const Json& one : delays)
    workload["delays"].push_back(
        {{"op", "work"}, {"node", one[0]}, {"step", one[1]}, {"us", one[2]}});
  std::vector<Source> sources;
  record_workload(workload, store, sources);
  return sources;
}

TEST(RowOfMostlyCauses, CountsTheStepsOfItsStandingExcessToo) {
  SimulatedStore store;
  const auto sources =
      record_lockstep(store, 1'500, {{0, {0, 1'499}, 100}, {1, 100, 300'000}, {1, 300, 300'000}});
  for (const By by : {By::host, By::op}) {
    const Json row = top(sources, {.by = by}).items.at(0);
    EXPECT_GT(row["lost_ns"], 700 * kMilli);
    EXPECT_GT(row["steps"], 1'000) << row;
    EXPECT_GT(row["last"], 1'400) << row;
  }
  const Json node = top(sources, {.by = By::node}).items.at(0);
  EXPECT_EQ(std::tuple(node["steps"], node["first"], node["last"]), std::tuple(2, 100, 300));
}

TEST(AlwaysSlowNode, IsImbalanceInARangeOfAnyLengthAndADelayIsNoise) {
  SimulatedStore store;
  const auto sources = record_lockstep(store, 2'100, {{3, {0, 2'099}, 4'000}, {3, 110, 50'000}});
  // The last is read from a summary.
  for (const auto& [from, steps] : {std::pair(100, 1), {100, 2}, {110, 1}, {100, 20}, {0, 1'024}}) {
    const Range range{Generation(from), Generation(from + steps - 1)};
    const Json row = profile_by_op(sources[0], range).items.at(0);
    const Nanos slack_ns = steps * kMilli / 2;
    EXPECT_NEAR(row["imbalance_ns"], 3 * kMilli * steps, slack_ns) << row;
    EXPECT_NEAR(row["noise_ns"], from + steps > 110 ? 50 * kMilli : 0, slack_ns) << row;
  }
}

// The marks are anywhere among the calls.
TEST(GeneratedCharges, DelaysOfRanksAnywhereInTheirSteps) {
  for_seeds(24, {69, 99, 103}, [](sim::Random& random, SimulatedStore& store) {
    using mpi_sim::Verb;
    mpi_sim::Scenario scenario{.ranks = any_of(random, {2U, 4U, 6U}),
                               .ranks_per_host = any_of(random, {2U, 6U}),
                               .prologue = {{Verb::allreduce, 10 * kMilli}},
                               .steps = kChargedSteps,
                               .jitter = 0.01};
    Losses losses;
    const auto calls = static_cast<std::uint32_t>(1 + random.up_to(3));
    const Nanos sum_at = random.up_to(calls - 1);
    for (Nanos call = 0; call < calls; ++call) {
      const Verb verb = call == sum_at || random.chance(20) ? Verb::allreduce : Verb::sendrecv;
      scenario.step.push_back({verb, (500 + random.up_to(2'000)) * kMicro});
      losses.step_ns += scenario.step.back().work_ns;
    }
    const bool marked = random.chance(75);
    for (std::uint32_t step = 0; marked && step < scenario.steps; ++step)
      scenario.marks.insert({1 + step * calls, {step + 1}});
    for (std::uint64_t step = 30; step < kChargedSteps - 10; step += 3 + random.up_to(40)) {
      const auto rank = static_cast<std::uint32_t>(random.up_to(scenario.ranks - 1));
      const Nanos delay_ns = (60 + random.up_to(200)) * kMilli;
      const auto call = static_cast<std::uint32_t>(1 + step * calls + random.up_to(calls - 1));
      scenario.delays.push_back(
          {call, rank,
           any_of(random, {mpi_sim::DelayKind::extra_work, mpi_sim::DelayKind::stopped_at_work}),
           delay_ns});
      losses.least_ns = losses.most_ns += delay_ns;
      losses.by_node_ns[rank] += delay_ns;
      if (marked) losses.by_step_ns[step + 1] = delay_ns;
    }
    SCOPED_TRACE(describe(scenario));
    const Source steps = open_barrier(store.record(mpi_sim::Execution(scenario)), "", kStep);
    expect_charged_once({&steps, 1}, losses);
    expect_ranges_to_add_up({&steps, 1}, losses, random);
  });
}

}  // namespace
}  // namespace lastin::query
