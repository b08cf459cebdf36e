// Saves a simulated solver on a crowded machine, for the history checker to judge its records.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>

#include "filled_run.h"
#include "mpi_sim/job.h"

namespace lastin::bench {
namespace {

using mpi_sim::Scenario;
using mpi_sim::Verb;

// Each order of magnitude is as likely.
double between(sim::Random& random, double least, double most) {
  return least * std::pow(most / least, random.unit());
}

// Like tests/history/solver.c: a second communicator's paths pass many runs of each op.
Scenario simulated_solver(sim::Random& random, std::uint32_t steps, Nanos work_ns) {
  Scenario solver{.ranks = static_cast<std::uint32_t>(3 + random.up_to(3))};
  solver.ranks_per_host = random.chance(50) ? solver.ranks : 1 + random.up_to(1);
  solver.splits = {{.name = "side"}};
  solver.prologue = {{Verb::split, work_ns, 1}};
  solver.step = {{Verb::sendrecv, work_ns}, {Verb::allreduce}, {Verb::allreduce, 3 * kMicro, 1}};
  solver.jitter = between(random, 0.002, 0.2);
  const Nanos side_every = random.chance(50) ? 10 : 2 + random.up_to(20);
  for (std::uint32_t step = 0; step < steps; ++step) {
    for (std::uint32_t rank = 0; rank < solver.ranks; ++rank)
      solver.uneven_ns[{solver.order.size() + 2, rank}] = random.up_to(work_ns);
    solver.order.insert(solver.order.end(), {0, 1});
    if (step % side_every == 0) solver.order.push_back(2);
  }
  return solver;
}

// A stall strikes one rank or several at once, and each loses a different time.
void add_stalls(Scenario& solver, sim::Random& random) {
  const double percent = between(random, 0.05, 40);
  const double longest_ns = between(random, kMilli, 50 * kMilli);
  const double percent_unseen = 100 * random.unit();
  for (std::uint32_t call = 1; call < solver.calls(); ++call) {
    if (!random.chance(percent)) continue;
    const double length_ns =
        between(random, 20 * kMicro, random.chance(0.5) ? 3 * kSecond : longest_ns);
    const double percent_struck = random.chance(40) ? 90 : 30;
    for (std::uint32_t rank = 0; rank < solver.ranks; ++rank) {
      if (!random.chance(percent_struck)) continue;
      solver.delays.push_back(
          {call, rank,
           static_cast<mpi_sim::DelayKind>(random.chance(percent_unseen) ? 0 : random.up_to(4)),
           static_cast<Nanos>(between(random, length_ns / 3, length_ns))});
    }
  }
}

// The machine's load comes and goes, and slows some ranks or all for a while.
void add_spells(Scenario& solver, sim::Random& random) {
  for (Nanos left = random.up_to(3); left > 0; --left) {
    const Nanos first = random.chance(25) ? 1 : 1 + random.up_to(solver.calls());
    const Nanos end = std::min<Nanos>(first + random.up_to(solver.calls()), solver.calls());
    const double most_ns = between(random, 10 * kMicro, 4 * kMilli);
    const double percent = random.chance(50) ? 100 : 100 * random.unit();
    const bool of_all = random.chance(40);
    for (std::uint32_t rank = 0; rank < solver.ranks; ++rank) {
      if (!of_all && !random.chance(40)) continue;
      for (Nanos call = first; call < end; ++call) {
        if (!random.chance(percent)) continue;
        solver.uneven_ns[{call, rank}] += static_cast<Nanos>(between(random, most_ns / 2, most_ns));
      }
    }
  }
}

void add_faults(Scenario& solver, sim::Random& random, Nanos least_length_ns) {
  for (Nanos left = random.up_to(2); left > 0; --left) {
    const sim::SimTime from{random.up_to(least_length_ns)};
    solver.conditions.faults.push_back(
        {.kind = random.chance(50) ? sim::FaultKind::pause : sim::FaultKind::cut,
         .node = solver.agent(random.up_to(solver.hosts() - 1)),
         .from = from,
         .until = from + static_cast<Nanos>(between(random, 50 * kMilli, 4 * kSecond))});
  }
  if (random.chance(20)) solver.sigterm = {least_length_ns + random.up_to(least_length_ns / 2)};
}

bool fill_stalled(const StoreAddress& store, std::uint64_t seed, Nanos work_ns) {
  sim::Random random(seed);
  const auto steps = static_cast<std::uint32_t>(between(random, 500, 20'000));
  Scenario solver = simulated_solver(random, steps, work_ns);
  add_stalls(solver, random);
  add_spells(solver, random);
  add_faults(solver, random, steps * work_ns);
  solver.conditions.links.jitter_ns = static_cast<Nanos>(between(random, kMicro, kMilli));
  solver.conditions.seed = seed;
  RunInfo info{.name = "solver", .nodes = solver.ranks, .mpi = true};
  for (std::uint32_t host = 0; host < solver.hosts(); ++host)
    info.hosts.push_back({fmt::format("host{}", host)});
  for (std::uint32_t rank = 0; rank < solver.ranks; ++rank)
    info.hosts[solver.host_of(rank)].nodes.add(NodeId{rank});
  FilledRun run(store, {.run = info});
  const mpi_sim::Execution execution(solver);
  return mpi_sim::Job(execution, run.shipper()).finish() && run.shipper().finish().undelivered == 0;
}

}  // namespace
}  // namespace lastin::bench

int main(int argc, char** argv) {
  lastin::StoreAddress store;
  std::uint64_t seed = 0;
  lastin::Nanos work_ns = 400 * lastin::kMicro;
  CLI::App app("Fills a store with the run `solver`, whose simulated ranks stall at random.");
  app.option_defaults()->always_capture_default();
  app.add_option("--store", store.dir, "The store's folder");
  app.add_option("--seed", seed, "Decides the job's size and length, and what goes wrong");
  app.add_option("--work-ns", work_ns, "The least work of a step")->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  try {
    return lastin::bench::fill_stalled(store, seed, work_ns) ? 0 : 1;
  } catch (const std::exception& error) {
    fmt::print(stderr, "fill_stalled: {}\n", error.what());
    return 1;
  }
}
