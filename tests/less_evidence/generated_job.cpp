#include "less_evidence/generated_job.h"

#include <array>

#include "less_evidence/memory_store.h"
#include "mpi_sim/model.h"
#include "sim/random.h"

namespace lastin::less_evidence {
namespace {

using mpi_sim::Scenario;
using mpi_sim::Verb;

// Steps are shown in a live run only after some seconds.
Scenario slowed(Scenario scenario) {
  constexpr Nanos kSlower = 6;
  for (mpi_sim::Statement& statement : scenario.step) {
    if (statement.work_ns >= kMilli) statement.work_ns *= kSlower;
  }
  for (mpi_sim::Delay& delay : scenario.delays) delay.length_ns *= kSlower;
  for (auto& [call, work_ns] : scenario.common_ns) work_ns *= kSlower;
  return scenario;
}

class JobWriter {
 public:
  JobWriter(GeneratedJob& job, std::uint64_t seed)
      : job_(job), scenario_(job.scenario), random_(sim::Random(seed).fork("job")) {
    scenario_ = {.ranks = 4 + 2 * pick(2), .ranks_per_host = 1 + pick(2), .jitter = 0.01};
    marks_ = pick(2) == 0;
  }

  void set_up_loop() {
    marks_ = true;
    const std::uint32_t read = add(Verb::allreduce, 40 * kMilli, "read_input");
    scenario_.order.assign(200 + pick(100), read);
    loop(40 + pick(40), {add(Verb::allreduce, 50 * kMilli, "cfl")});
  }
  void few_steps() {
    marks_ = true;
    loop(4 + pick(8), {add(pick(2) == 0 ? Verb::allreduce : Verb::sendrecv, 400 * kMilli, "cfl")});
  }
  void halo() {
    job_.step_at = "exchange";
    const std::uint32_t exchange = add(Verb::sendrecv, 30 * kMilli, "exchange");
    const std::uint32_t sum = add(Verb::allreduce, 100 * kMicro, "energy");
    for (std::uint32_t every = 5 + pick(40), left = 400 / every; left > 0; --left) {
      loop(every - 1, {exchange});
      loop(1, {exchange, sum});
    }
  }
  void coupled() {
    scenario_.ranks = 5 + pick(2);
    scenario_.programs = 2;
    job_.step_at = "global_sum";
    const std::uint32_t sum = add(Verb::allreduce, 40 * kMilli, "global_sum", split(2));
    const std::uint32_t couple = add(Verb::allreduce, 100 * kMicro, "couple");
    for (std::uint32_t every = 2 + pick(20), left = 300 / every; left > 0; --left) {
      loop(every - 1, {sum});
      loop(1, {sum, couple});
    }
  }
  void own_solver() {
    std::vector step{add(Verb::allreduce, 60 * kMilli, "cfl")};
    step.resize(8 + pick(8), add(Verb::allreduce, 200 * kMicro, "dot", split(1)));
    loop(200 + pick(50), step);
  }
  void moving() {
    const std::array own{split(1), split(1)};
    for (std::uint32_t stretch = 0, count = 2 + pick(2); stretch < count; ++stretch)
      loop(70 + pick(20), {add(Verb::allreduce, kSecond, kSharedFunction, own.at(stretch % 2))});
  }
  void dense() {
    scenario_.ranks = 2;
    scenario_.ranks_per_host = 1;
    job_.step_at = "exchange";
    std::vector step{add(Verb::sendrecv, 4 * kMilli, "exchange"),
                     add(Verb::allreduce, 100 * kMicro, "cfl")};
    step.resize(100, add(Verb::allreduce, 30 * kMicro, "dot"));
    loop(1'500 + pick(200), step);
  }

  // Marks, or else a program that could make some.
  [[nodiscard]] bool may_mark() { return marks_ || pick(8) == 0; }

 private:
  std::uint32_t pick(std::uint32_t choices) {
    return static_cast<std::uint32_t>(random_.up_to(choices - 1));
  }
  std::uint32_t add(Verb verb, Nanos work_ns, const char* name, std::uint32_t communicator = 0) {
    scenario_.step.push_back({verb, work_ns, communicator, 1, name});
    return static_cast<std::uint32_t>(scenario_.step.size() - 1);
  }
  std::uint32_t split(std::uint32_t parts) {
    scenario_.splits.push_back({parts});
    const auto communicator = static_cast<std::uint32_t>(scenario_.splits.size());
    scenario_.prologue.push_back({Verb::split, kMicro, communicator});
    return communicator;
  }
  void loop(std::uint32_t steps, const std::vector<std::uint32_t>& statements) {
    for (; steps > 0; --steps) {
      const auto call =
          static_cast<std::uint32_t>(scenario_.prologue.size() + scenario_.order.size());
      if (++step_; marks_) scenario_.marks.emplace(call, mpi_sim::Mark{step_});
      if (step_ % 23 == 0) {
        scenario_.delays.push_back({call, pick(scenario_.ranks), mpi_sim::DelayKind::extra_work,
                                    (2 + pick(3)) * scenario_.step[statements[0]].work_ns});
      }
      scenario_.order.insert(scenario_.order.end(), statements.begin(), statements.end());
    }
  }

  GeneratedJob& job_;
  Scenario& scenario_;
  sim::Random random_;
  bool marks_ = false;
  std::uint64_t step_ = 0;
};

void add_habits(Scenario& scenario, sim::Random random) {
  const auto has_it = [&] { return random.up_to(1) == 0; };
  scenario.sleeps_in_waits = has_it();
  if (has_it()) {
    for (mpi_sim::Split& split : scenario.splits) split.name = "model";
  }
  // Calls that differ only in their outer frames. Those that a reader names keep their own.
  if (has_it()) {
    for (mpi_sim::Statement& statement : scenario.step) {
      statement.layered = statement.verb == Verb::allreduce && statement.function != "global_sum" &&
                          statement.function != kSharedFunction;
    }
  }
}

}  // namespace

GeneratedJob::GeneratedJob(std::uint64_t seed) : shape(shape_of(seed)) {
  if (shape == Shape::model) {
    scenario = slowed(mpi_sim::Model(seed).scenario);
    may_mark = !scenario.marks.empty();
  } else {
    constexpr std::array kWriters{
        &JobWriter::set_up_loop, &JobWriter::few_steps, &JobWriter::halo, &JobWriter::coupled,
        &JobWriter::own_solver,  &JobWriter::moving,    &JobWriter::dense};
    JobWriter writer(*this, seed);
    (writer.*kWriters.at(raw(shape) - 1U))();
    may_mark = writer.may_mark();
  }
  if (seed >= kFirstSeedWithHabits) add_habits(scenario, sim::Random(seed).fork("habits"));
  scenario.conditions.seed = seed;
}

}  // namespace lastin::less_evidence
