#include "oracle/random_workload.h"

#include <fmt/format.h>

#include <cmath>

#include "sim/random.h"

namespace lastin::oracle {
namespace {

using sim::Random;

std::int64_t between(Random& random, std::int64_t least, std::int64_t most) {
  return least + random.up_to(most - least);
}

// Each power of ten is as likely as any other.
double spread(Random& random, double least, double most) {
  return least * std::pow(most / least, random.unit());
}

std::int64_t member(Random& random, const Json& workload, const Json& op) {
  const Json& group = op["on"] == "all" ? Json{0, workload["nodes"].get<int>() - 1}
                                        : workload["groups"][op["on"].get<std::string>()];
  return between(random, group[0], group[1]);
}

// Waits in the same step go only to earlier ops, so there is no cycle.
Json random_wait(Random& random, const Json& workload, std::int64_t waiter) {
  const Json& ops = workload["ops"];
  const std::int64_t index = between(random, 0, std::ssize(ops) - 1);
  const Json& target = ops[index];
  Json wait;
  if (index >= waiter || random.chance(15)) wait["lag"] = between(random, 1, 3);
  if (target.contains("arrive") && random.chance(60)) {
    wait["barrier"] = target["arrive"];
    return wait;
  }
  wait["op"] = target["name"];
  const bool is_here = target["on"] == "all" || target["on"] == ops[waiter]["on"];
  if (workload["nodes"] <= 64 && random.chance(15)) {
    wait["node"] = member(random, workload, target);
  } else if (!is_here || random.chance(60)) {
    wait["offset"] = between(random, -5, 5);
  }
  return wait;
}

}  // namespace

Json random_graph(std::uint64_t seed, std::uint32_t nodes, std::uint64_t steps) {
  Random random = Random(seed).fork("graph");
  Json workload = {{"nodes", nodes},
                   {"steps", steps},
                   {"seed", seed},
                   {"workers", random.chance(60) ? 1 : between(random, 2, 3)},
                   {"barriers", {{"step", "all"}}}};
  for (const char* name : {"a", "b"}) {
    const std::int64_t first = between(random, 0, nodes / 2);
    workload["groups"][name] = {first, between(random, first + nodes / 4, nodes - 1)};
  }

  const std::int64_t count = between(random, 2, 7);
  const double jitter_share = random.chance(15) ? 0 : spread(random, 0.001, 0.05);
  for (std::int64_t index = 0; index < count; ++index) {
    const bool last = index == count - 1;
    const char* on = last || random.chance(50) ? "all" : random.chance(50) ? "a" : "b";
    const double us = std::round(spread(random, 20, 2'000));
    Json op = {{"name", fmt::format("op{}", index)},
               {"on", on},
               {"us", us},
               {"jitter_us", us * jitter_share}};
    if (!last && random.chance(15)) op["every"] = between(random, 2, 5);
    if (last) {
      op["arrive"] = "step";
    } else if (workload["barriers"].size() < 3 && random.chance(25)) {
      op["arrive"] = fmt::format("after{}", index);
      workload["barriers"][op["arrive"].get<std::string>()] = on;
    }
    workload["ops"].push_back(op);
  }

  const std::int64_t in_flight = random.chance(65) ? 1 : between(random, 2, 4);
  for (std::int64_t index = 0; index < count; ++index) {
    Json after = Json::array({{{"barrier", "step"}, {"lag", in_flight}}});
    for (std::int64_t waits = between(random, 0, 3); waits > 0; --waits) {
      after.push_back(random_wait(random, workload, index));
    }
    workload["ops"][index]["after"] = after;
  }
  return workload;
}

void add_calm_conditions(Json& workload) {
  Random random = Random(workload["seed"]).fork("calm");
  workload["clocks"] = {{"offset_us", spread(random, 50, 1e9)},
                        {"drift_ppm", random.chance(50) ? 500 : spread(random, 1, 500)}};
  workload["simulation"] = {{"links",
                             {{"uneven_us", spread(random, 0.1, 20)},
                              {"jitter_us", spread(random, 0.01, 5)},
                              {"send_us", random.chance(50) ? 0 : spread(random, 0.1, 3)}}},
                            {"clocks", {{"wander_ppm_s", random.chance(75) ? 1 : 0}}},
                            {"nodes_per_host", between(random, 1, 40)}};
}

void add_rough_conditions(Json& workload) {
  add_calm_conditions(workload);
  Random random = Random(workload["seed"]).fork("rough");
  const std::int64_t nodes = workload["nodes"];
  const std::int64_t steps = workload["steps"];
  Json& simulation = workload["simulation"];
  Json& links = simulation["links"];
  if (random.chance(60)) links["loss_percent"] = spread(random, 0.01, 10);
  if (random.chance(60)) links["duplicate_percent"] = spread(random, 0.1, 20);
  if (random.chance(60)) {
    links["reorder_percent"] = spread(random, 0.1, 20);
    links["reorder_us"] = spread(random, 10, 5'000);
  }
  if (random.chance(50)) simulation["clocks"]["wall_slew_ppm"] = spread(random, 1, 500);
  if (random.chance(50)) {
    simulation["clocks"]["wall_step_us"] = spread(random, 1, 1e7);
    simulation["clocks"]["wall_step_every_us"] = spread(random, 2e4, 2e6);
  }
  if (random.chance(60)) {
    const double most_us = spread(random, 10, 2e4);
    simulation["pauses"] = {{"up_to_us", most_us}, {"every_us", most_us * spread(random, 10, 1e3)}};
  }
  for (std::int64_t faults = between(random, 0, 6); faults > 0; --faults) {
    Json fault = {{"kind", random.chance(33)   ? "pause"
                           : random.chance(50) ? "cut"
                                               : "slow"},
                  {"node", random.chance(25) ? 0 : between(random, 0, nodes - 1)},
                  {"at_us", between(random, 0, steps * 2'000)},
                  {"us", spread(random, 1e3, 3e6)}};
    if (fault["kind"] == "slow") fault["extra_us"] = spread(random, 10, 2e4);
    simulation["faults"].push_back(fault);
  }
  for (std::int64_t delays = steps / 20; delays > 0; --delays) {
    const Json op = workload["ops"][between(random, 0, std::ssize(workload["ops"]) - 1)];
    workload["delays"].push_back({{"op", op["name"]},
                                  {"node", member(random, workload, op)},
                                  {"step", between(random, 0, steps - 1)},
                                  {"us", spread(random, 1, 2e4)}});
  }
}

}  // namespace lastin::oracle
