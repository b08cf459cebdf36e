// simulated_outages JOB CONTROL: prints what lastin says of an MPI job in virtual time.
#include <iostream>

#include "mpi_sim/job.h"
#include "mpi_sim/judge.h"
#include "mpi_sim/kept_run.h"

namespace lastin::mpi_sim {
namespace {

// Programs of three ranks and of two mark their steps. An agent of the larger is cut off as they
// begin, for over a minute. Prints how many ranks the one has whose steps are `step`.
void late_marks(bool control) {
  Scenario scenario{.ranks = 5,
                    .splits = {{2}},
                    .prologue = {{Verb::split, kMilli, 1}, {Verb::allreduce, 2 * kSecond}},
                    .step = {{Verb::allreduce, 500 * kMilli, 1}},
                    .steps = 200};
  scenario.programs = 2;
  for (std::uint32_t step = 1; step <= scenario.steps; ++step)
    scenario.marks.emplace(1 + step, Mark{step});
  scenario.conditions.faults = {
      {sim::FaultKind::cut, NodeId{1}, {}, {kSecond}, {(control ? 30 : 70) * kSecond}}};
  KeptRun kept;
  run_into(kept, scenario);
  std::cout << first_rule(*kept.saved()).value().members.size() << '\n';
}

// Rank 2 ends just after its agent was killed, and rank 0 a second later. Prints the run's note.
void undated_end(bool control) {
  Scenario scenario{
      .ranks = 4, .ranks_per_host = 2, .step = {{Verb::allreduce, 10 * kMilli}}, .steps = 1'000};
  constexpr SimTime kKill{2 * kSecond};
  scenario.sigterm = kKill + 2 * kSecond;
  const Execution execution(scenario);
  Ledger ledger;
  Job job(execution, ledger,
          {.ends = {{2, kKill + 100 * kMilli}, {0, kKill + 1'100 * kMilli}},
           .kills = {{NodeId{2}, control ? SimTime::never() : kKill}}});
  job.finish();
  std::cout << ledger.world().closed.value() << '\n';
}

}  // namespace
}  // namespace lastin::mpi_sim

int main(int /*argc*/, char** argv) {
  using namespace lastin::mpi_sim;
  const bool control = std::string_view(argv[2]) != "0";
  std::string_view(argv[1]) == "late-marks" ? late_marks(control) : undated_end(control);
}
