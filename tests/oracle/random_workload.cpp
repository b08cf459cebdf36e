#include "oracle/random_workload.h"

#include <fmt/format.h>

#include <cmath>

#include "sim/dice.h"

namespace lastin::oracle {
namespace {

using sim::Dice;

std::int64_t between(Dice& dice, std::int64_t least, std::int64_t most) {
  return least + dice.up_to(most - least);
}

// Each power of ten is as likely as any other.
double spread(Dice& dice, double least, double most) {
  return least * std::pow(most / least, dice.unit());
}

std::int64_t member(Dice& dice, const Json& workload, const Json& op) {
  const Json& group = op["on"] == "all" ? Json{0, workload["nodes"].get<int>() - 1}
                                        : workload["groups"][op["on"].get<std::string>()];
  return between(dice, group[0], group[1]);
}

// Waits in the same step go only to earlier ops, so there is no cycle.
Json random_wait(Dice& dice, const Json& workload, std::int64_t waiter) {
  const Json& ops = workload["ops"];
  const std::int64_t index = between(dice, 0, std::ssize(ops) - 1);
  const Json& target = ops[index];
  Json wait;
  if (index >= waiter || dice.chance(15)) wait["lag"] = between(dice, 1, 3);
  if (target.contains("arrive") && dice.chance(60)) {
    wait["barrier"] = target["arrive"];
    return wait;
  }
  wait["op"] = target["name"];
  const bool is_here = target["on"] == "all" || target["on"] == ops[waiter]["on"];
  if (workload["nodes"] <= 64 && dice.chance(15)) {
    wait["node"] = member(dice, workload, target);
  } else if (!is_here || dice.chance(60)) {
    wait["offset"] = between(dice, -5, 5);
  }
  return wait;
}

}  // namespace

Json random_graph(std::uint64_t seed, std::uint32_t nodes, std::uint64_t steps) {
  Dice dice = Dice(seed).fork("graph");
  Json workload = {{"nodes", nodes},
                   {"steps", steps},
                   {"seed", seed},
                   {"workers", dice.chance(60) ? 1 : between(dice, 2, 3)},
                   {"barriers", {{"step", "all"}}}};
  for (const char* name : {"a", "b"}) {
    const std::int64_t first = between(dice, 0, nodes / 2);
    workload["groups"][name] = {first, between(dice, first + nodes / 4, nodes - 1)};
  }

  const std::int64_t count = between(dice, 2, 7);
  const double jitter_share = dice.chance(15) ? 0 : spread(dice, 0.001, 0.05);
  for (std::int64_t index = 0; index < count; ++index) {
    const bool last = index == count - 1;
    const char* on = last || dice.chance(50) ? "all" : dice.chance(50) ? "a" : "b";
    const double us = std::round(spread(dice, 20, 2'000));
    Json op = {{"name", fmt::format("op{}", index)},
               {"on", on},
               {"us", us},
               {"jitter_us", us * jitter_share}};
    if (!last && dice.chance(15)) op["every"] = between(dice, 2, 5);
    if (last) {
      op["arrive"] = "step";
    } else if (workload["barriers"].size() < 3 && dice.chance(25)) {
      op["arrive"] = fmt::format("after{}", index);
      workload["barriers"][op["arrive"].get<std::string>()] = on;
    }
    workload["ops"].push_back(op);
  }

  const std::int64_t in_flight = dice.chance(65) ? 1 : between(dice, 2, 4);
  for (std::int64_t index = 0; index < count; ++index) {
    Json after = Json::array({{{"barrier", "step"}, {"lag", in_flight}}});
    for (std::int64_t waits = between(dice, 0, 3); waits > 0; --waits) {
      after.push_back(random_wait(dice, workload, index));
    }
    workload["ops"][index]["after"] = after;
  }
  return workload;
}

void add_calm_conditions(Json& workload) {
  Dice dice = Dice(workload["seed"]).fork("calm");
  workload["clocks"] = {{"offset_us", spread(dice, 50, 1e9)},
                        {"drift_ppm", dice.chance(50) ? 500 : spread(dice, 1, 500)}};
  workload["simulation"] = {{"links",
                             {{"uneven_us", spread(dice, 0.1, 20)},
                              {"jitter_us", spread(dice, 0.01, 5)},
                              {"send_us", dice.chance(50) ? 0 : spread(dice, 0.1, 3)}}},
                            {"clocks", {{"wander_ppm_s", dice.chance(75) ? 1 : 0}}},
                            {"nodes_per_host", between(dice, 1, 40)}};
}

void add_rough_conditions(Json& workload) {
  add_calm_conditions(workload);
  Dice dice = Dice(workload["seed"]).fork("rough");
  const std::int64_t nodes = workload["nodes"];
  const std::int64_t steps = workload["steps"];
  Json& simulation = workload["simulation"];
  Json& links = simulation["links"];
  if (dice.chance(60)) links["loss_percent"] = spread(dice, 0.01, 10);
  if (dice.chance(60)) links["duplicate_percent"] = spread(dice, 0.1, 20);
  if (dice.chance(60)) {
    links["reorder_percent"] = spread(dice, 0.1, 20);
    links["reorder_us"] = spread(dice, 10, 5'000);
  }
  if (dice.chance(50)) simulation["clocks"]["wall_slew_ppm"] = spread(dice, 1, 500);
  if (dice.chance(50)) {
    simulation["clocks"]["wall_step_us"] = spread(dice, 1, 1e7);
    simulation["clocks"]["wall_step_every_us"] = spread(dice, 2e4, 2e6);
  }
  if (dice.chance(60)) {
    const double most_us = spread(dice, 10, 2e4);
    simulation["pauses"] = {{"up_to_us", most_us}, {"every_us", most_us * spread(dice, 10, 1e3)}};
  }
  for (std::int64_t faults = between(dice, 0, 6); faults > 0; --faults) {
    Json fault = {{"kind", dice.chance(33)   ? "pause"
                           : dice.chance(50) ? "cut"
                                             : "slow"},
                  {"node", dice.chance(25) ? 0 : between(dice, 0, nodes - 1)},
                  {"at_us", between(dice, 0, steps * 2'000)},
                  {"us", spread(dice, 1e3, 3e6)}};
    if (fault["kind"] == "slow") fault["extra_us"] = spread(dice, 10, 2e4);
    simulation["faults"].push_back(fault);
  }
  for (std::int64_t delays = steps / 20; delays > 0; --delays) {
    const Json op = workload["ops"][between(dice, 0, std::ssize(workload["ops"]) - 1)];
    workload["delays"].push_back({{"op", op["name"]},
                                  {"node", member(dice, workload, op)},
                                  {"step", between(dice, 0, steps - 1)},
                                  {"us", spread(dice, 1, 2e4)}});
  }
}

}  // namespace lastin::oracle
