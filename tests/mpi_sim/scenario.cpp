#include "mpi_sim/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <set>

#include "sim/random.h"

namespace lastin::mpi_sim {
namespace {

using sim::FaultKind;
using sim::Random;

std::uint32_t below(Random& random, std::uint64_t bound) {
  return static_cast<std::uint32_t>(random.up_to(static_cast<Nanos>(bound) - 1));
}

// Each order of magnitude is as likely.
Nanos spread_ns(Random& random, Nanos least_ns, Nanos most_ns) {
  const double ratio = static_cast<double>(most_ns) / static_cast<double>(least_ns);
  return static_cast<Nanos>(static_cast<double>(least_ns) * std::pow(ratio, random.unit()));
}

void write_program(Scenario& scenario, Random random) {
  const Nanos scale_ns = spread_ns(random, 10 * kMicro, 3 * kMilli);
  const auto add = [&](Verb verb, std::uint32_t communicator = 0, std::uint32_t distance = 1) {
    scenario.step.push_back(
        {verb, spread_ns(random, scale_ns / 8, scale_ns), communicator, distance});
  };
  const auto new_split = [&] {
    const auto parts =
        static_cast<std::uint32_t>(spread_ns(random, 1, std::min(scenario.ranks / 2, 64U) + 1));
    scenario.splits.push_back({parts, random.chance(50), random.chance(30) ? "part" : ""});
    return static_cast<std::uint32_t>(scenario.splits.size());
  };
  const std::uint32_t lasting = below(random, 3);
  for (std::uint32_t i = 0; i < lasting; ++i) {
    scenario.prologue.push_back({Verb::split, scale_ns, new_split()});
  }
  for (std::uint32_t left = below(random, 5); left > 0; --left) {
    const std::uint32_t communicator = below(random, lasting + 1);
    const std::uint32_t distance = 1 + below(random, random.chance(50) ? 1 : scenario.ranks - 1);
    switch (below(random, 7)) {
      case 0:
        add(Verb::sendrecv, 0, distance);
        break;
      case 1:
        add(Verb::post, 0, distance);
        add(Verb::waitall, 0, distance);
        break;
      case 2:
        add(random.chance(50) ? Verb::reduce : Verb::bcast, communicator, distance - 1);
        break;
      case 3:
        add(Verb::iallreduce, communicator);
        add(Verb::wait, communicator);
        break;
      case 4: {
        const std::uint32_t made = new_split();
        for (const Verb verb : {Verb::split, Verb::allreduce, Verb::free}) add(verb, made);
        break;
      }
      default:
        add(Verb::allreduce, communicator);
    }
  }
  add(Verb::allreduce);
}

void add_delays(Scenario& scenario, Random random) {
  std::set<std::uint32_t> calls;
  for (std::uint32_t left = std::clamp(scenario.steps / 25, 1U, 40U); left > 0; --left) {
    calls.insert(below(random, scenario.calls()));
  }
  for (const std::uint32_t call : calls) {
    scenario.delays.push_back({call, below(random, scenario.ranks),
                               static_cast<DelayKind>(below(random, 5)),
                               spread_ns(random, 2 * kMilli, 100 * kMilli)});
  }
}

void add_weather(Scenario& scenario, Random random, Weather weather) {
  sim::Conditions& conditions = scenario.conditions;
  conditions.clocks = {
      .offset_ns = spread_ns(random, 50 * kMicro, 1'000 * kSecond),
      .drift_ppm = static_cast<double>(random.chance(50) ? 500 : spread_ns(random, 1, 500)),
      .wander_ppm_s = random.chance(75) ? 1.0 : 0.0};
  conditions.links = {.latency_ns = spread_ns(random, 2 * kMicro, 50 * kMicro),
                      .uneven_ns = spread_ns(random, 100, 20 * kMicro),
                      .jitter_ns = spread_ns(random, 10, 5 * kMicro),
                      .send_ns = spread_ns(random, 10, 3 * kMicro)};
  if (weather == Weather::calm) return;

  if (random.chance(60)) conditions.links.loss_percent = 10 * std::pow(random.unit(), 3);
  if (random.chance(50)) conditions.links.duplicate_percent = 10 * random.unit();
  if (random.chance(50)) {
    conditions.links.reorder_percent = 10 * random.unit();
    conditions.links.reorder_ns = spread_ns(random, 10 * kMicro, 5 * kMilli);
  }
  if (random.chance(30)) conditions.clocks.wall_slew_ppm = 500 * random.unit();
  if (random.chance(30)) conditions.clocks.wall_step_ns = spread_ns(random, kMicro, 10 * kSecond);
  if (random.chance(50)) {
    conditions.pauses.most_ns = spread_ns(random, 100 * kMicro, 50 * kMilli);
    conditions.pauses.every_ns = conditions.pauses.most_ns * spread_ns(random, 10, 200);
  }
  Nanos length_ns = 0;
  for (const Statement& statement : scenario.step) length_ns += statement.work_ns * scenario.steps;
  const auto strike = [&](FaultKind kind) -> sim::Fault& {
    const std::uint32_t host = random.chance(25) ? 0 : below(random, scenario.hosts());
    return conditions.faults.emplace_back(
        sim::Fault{kind, scenario.agent(host), {}, {random.up_to(length_ns)}});
  };
  for (std::uint32_t left = below(random, 4); left > 0; --left) {
    sim::Fault& fault =
        strike(std::array{FaultKind::pause, FaultKind::cut, FaultKind::slow}[below(random, 3)]);
    fault.until = fault.from + spread_ns(random, 10 * kMilli, 2 * kSecond);
    fault.extra_ns = spread_ns(random, 10 * kMicro, 5 * kMilli);
  }
  if (weather != Weather::deadly) return;
  if (random.chance(40)) {
    scenario.sigterm = SimTime{random.up_to(length_ns)};
  } else {
    strike(random.chance(60) ? FaultKind::vanish : FaultKind::cut);
  }
}

}  // namespace

Scenario random_scenario(std::uint64_t seed, std::uint32_t ranks, std::uint64_t visits,
                         Weather weather) {
  const Random root(seed);
  Random random = root.fork("placement");
  Scenario scenario{.ranks = ranks};
  const auto per_host = static_cast<std::uint32_t>(spread_ns(random, 1, std::min(ranks, 128U) + 1));
  scenario.ranks_per_host = ranks > 128 && random.chance(15) ? 128 : per_host;
  scenario.round_robin = random.chance(40);
  scenario.fan_in = random.chance(60) ? 0 : 2 + below(random, 7);
  scenario.fabric_ns = spread_ns(random, kMicro, 20 * kMicro);
  scenario.synchronising = random.chance(60);
  scenario.conditions.seed = seed;
  write_program(scenario, root.fork("program"));
  scenario.steps = static_cast<std::uint32_t>(
      std::clamp<std::uint64_t>(visits / ranks / scenario.step.size(), 30, 3'000));
  add_delays(scenario, root.fork("delays"));
  add_weather(scenario, root.fork("weather"), weather);
  return scenario;
}

std::string describe(const Scenario& scenario) {
  constexpr std::array kVerbs{"allreduce", "iallreduce", "wait",  "reduce", "bcast", "sendrecv",
                              "post",      "waitall",    "split", "free",   "any"};
  constexpr std::array kFaults{"pause", "cut", "slow", "kill", "vanish"};
  std::string text =
      fmt::format("{} ranks, {} to a host{}, fan-in {}, {} calls and then {} steps of",
                  scenario.ranks, scenario.ranks_per_host, scenario.round_robin ? " in turn" : "",
                  scenario.fan_in, scenario.prologue.size(), scenario.steps);
  for (const Statement& statement : scenario.step) {
    text += fmt::format(" {}us {}({},{})", statement.work_ns / kMicro,
                        kVerbs.at(raw(statement.verb)), statement.communicator, statement.distance);
  }
  for (const Split& split : scenario.splits) {
    text += fmt::format("; {} {}", split.parts, split.strided ? "strided" : "blocks");
  }
  if (!scenario.synchronising) text += "; not synchronising";
  text += fmt::format("; {:.1f}% lost", scenario.conditions.links.loss_percent);
  for (const sim::Fault& fault : scenario.conditions.faults) {
    text += fmt::format("; {} {} at {}-{} ms", kFaults.at(raw(fault.kind)), raw(fault.node),
                        fault.from.ns / kMilli, fault.until.ns / kMilli);
  }
  if (scenario.sigterm) text += fmt::format("; SIGTERM at {} ms", scenario.sigterm->ns / kMilli);
  return text;
}

}  // namespace lastin::mpi_sim
