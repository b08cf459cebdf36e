#include "mpi_sim/model.h"

#include <fmt/format.h>

#include <array>

#include "sim/random.h"

namespace lastin::mpi_sim {
namespace {

class ModelWriter {
 public:
  ModelWriter(Model& model, std::uint64_t seed)
      : model_(model), scenario_(model.scenario), random_(sim::Random(seed).fork("model")) {
    scenario_.conditions.seed = seed;
  }

  void write() {
    scenario_.ranks = 2U << pick(3);
    scenario_.ranks_per_host = std::min(1U << pick(4), scenario_.ranks);
    model_.steps = 80 + pick(40);
    choose_parts();
    choose_faults();
    for (step_ = 1; step_ <= model_.steps; ++step_) write_step();
    run(add(Verb::allreduce, check_first_ ? physics_ns_ : 50 * kMicro, "finish"));
  }

 private:
  std::uint32_t pick(std::uint32_t choices) {
    return static_cast<std::uint32_t>(random_.up_to(choices - 1));
  }
  std::uint32_t add(Verb verb, Nanos work_ns, const char* name, std::uint32_t communicator = 0) {
    scenario_.step.push_back({verb, work_ns, communicator, 1, name});
    return static_cast<std::uint32_t>(scenario_.step.size() - 1);
  }
  [[nodiscard]] std::uint32_t site(std::uint32_t statement) const {
    return static_cast<std::uint32_t>(scenario_.prologue.size()) + statement;
  }
  [[nodiscard]] std::uint32_t next_call() const {
    return site(static_cast<std::uint32_t>(scenario_.order.size()));
  }
  void run(std::uint32_t statement) { scenario_.order.push_back(statement); }

  void choose_parts() {
    model_.solver = static_cast<Model::Solver>(pick(3));
    model_.marks = pick(2) == 0 ? Model::Marks::none : static_cast<Model::Marks>(1 + pick(2));
    model_.first_mark = std::array{0, 1, 1'001}[pick(3)];
    marker_ = pick(scenario_.ranks);
    const bool solves = model_.solver != Model::Solver::none;
    const bool own_communicator = solves && pick(4) == 0;
    if (own_communicator) {
      scenario_.splits.emplace_back();
      scenario_.prologue.push_back({Verb::split, kMicro, 1});
    }
    scenario_.prologue.push_back({Verb::allreduce, (1 + pick(100)) * kMilli});

    physics_ns_ = (4 + pick(20)) * kMilli;
    const std::uint32_t halos = pick(4);
    check_first_ = !solves && halos == 0 && pick(2) == 0;
    for (std::uint32_t i = 0; i < halos; ++i)
      physics_.push_back(add(Verb::sendrecv, physics_ns_ / (halos + 1), "advect"));
    const bool lone_solver = solves && !own_communicator && pick(4) == 0;
    stages_ = !solves && !check_first_ && pick(3) == 0 ? 2 + pick(3) : 1;
    if (!lone_solver) {
      physics_.push_back(
          add(Verb::allreduce, check_first_ ? 5 * kMicro : physics_ns_ / (halos + 1), "cfl"));
    }
    if (stages_ > 1) last_ = add(Verb::allreduce, (1 + pick(1'000)) * kMicro, "energy");

    const bool slow_iterations = solves && pick(4) == 0;
    const Nanos iteration_ns = (slow_iterations ? 600 + pick(900) : 20 + pick(60)) * kMicro;
    iterations_ = slow_iterations ? 6 + pick(10) : 20 + pick(20);
    if (solves && pick(2) == 0) solver_.push_back(add(Verb::sendrecv, 3 * kMicro, "apply"));
    for (std::uint32_t sums = solves ? 1 + pick(2) : 0; sums > 0; --sums)
      solver_.push_back(add(Verb::allreduce, iteration_ns, "dot", own_communicator ? 1 : 0));
    // Physics as short as an iteration would leave no trace of the steps at all.
    lead_in_ns_ = lone_solver ? physics_ns_ / (halos + 1) + 10 * iteration_ns : 0;

    if (!check_first_ && pick(2) == 0) {
      model_.output_every = 10 + pick(15);
      // A last step ends at its last call on one communicator, and output may be on another.
      if (own_communicator && model_.steps % model_.output_every == 0) ++model_.steps;
      model_.output_ns = (20 + pick(40)) * kMilli;
      model_.output_on_one = pick(2) == 0;
      output_ = add(Verb::allreduce, 10 * kMicro, "output");
      model_.output_site = site(output_);
    }
    model_.plain = !lone_solver && !slow_iterations && stages_ == 1 &&
                   (!solves || physics_ns_ > 2 * iteration_ns * iterations_);
    model_.shape = fmt::format(
        "{} steps on {} ranks, {} a host; {} stages of {} us with {} halos; check first: {}; "
        "solver {} of {} times {} calls of {} us, alone: {}, own communicator: {}; "
        "output every {}, on one: {}; marks {}",
        model_.steps, scenario_.ranks, scenario_.ranks_per_host, stages_, physics_ns_ / kMicro,
        halos, check_first_, raw(model_.solver), iterations_, solver_.size(), iteration_ns / kMicro,
        lone_solver, own_communicator, model_.output_every, model_.output_on_one,
        raw(model_.marks));
  }

  // Far enough apart, and in no step with output.
  void choose_faults() {
    std::uint32_t step = 30;
    for (const bool on_one : {true, false}) {
      step += 5 + pick(15);
      if (model_.output_every > 0 && step % model_.output_every == 0) ++step;
      if (pick(4) == 0) continue;
      const bool in_solver = physics_.empty() || (!solver_.empty() && pick(2) == 0);
      if (in_solver && lead_in_ns_ > 0 && model_.solver == Model::Solver::varying)
        model_.delay_passes_for_physics = true;
      const std::vector<std::uint32_t>& part = in_solver ? solver_ : physics_;
      model_.faults.push_back({step, site(part[pick(static_cast<std::uint32_t>(part.size()))]),
                               on_one ? std::optional(pick(scenario_.ranks)) : std::nullopt,
                               (30 + pick(50)) * kMilli});
    }
  }

  // The step's fault falls on that run of its statement.
  void run_with_fault(std::uint32_t statement, bool faulty_run) {
    for (const Model::Fault& fault : model_.faults) {
      if (!faulty_run || fault.step != (check_first_ ? step_ - 1 : step_) ||
          fault.site != site(statement)) {
        continue;
      }
      if (fault.rank) {
        scenario_.delays.push_back(
            {next_call(), *fault.rank, DelayKind::extra_work, fault.length_ns});
      } else {
        scenario_.common_ns[next_call()] += fault.length_ns;
      }
    }
    run(statement);
  }

  void write_step() {
    if (model_.marks != Model::Marks::none) {
      const bool all = model_.marks == Model::Marks::all_ranks;
      scenario_.marks.emplace(next_call(), Mark{model_.number_of(step_), check_first_,
                                                all ? std::nullopt : std::optional(marker_)});
    }
    // With the check first, a step's physics ends at the next step's check.
    if (check_first_ && step_ > 1) scenario_.common_ns[next_call()] += physics_ns_;
    for (std::uint32_t stage = 0; stage < stages_; ++stage) {
      for (const std::uint32_t statement : physics_) run_with_fault(statement, stage == 0);
    }
    if (last_) run(*last_);
    if (lead_in_ns_ > 0) scenario_.common_ns[next_call()] += lead_in_ns_;
    const std::uint32_t iterations =
        iterations_ + (model_.solver == Model::Solver::varying ? pick(6) : 0);
    const std::uint32_t faulty = pick(iterations);
    for (std::uint32_t i = 0; i < iterations; ++i) {
      for (const std::uint32_t statement : solver_) run_with_fault(statement, i == faulty);
    }
    if (model_.output_every == 0 || step_ % model_.output_every != 0) return;
    if (model_.output_on_one) {
      scenario_.delays.push_back({next_call(), 0, DelayKind::extra_work, model_.output_ns});
    } else {
      scenario_.common_ns[next_call()] += model_.output_ns;
    }
    run(output_);
  }

  Model& model_;
  Scenario& scenario_;
  sim::Random random_;
  std::uint32_t step_ = 0;
  // Indices of the scenario's statements.
  std::vector<std::uint32_t> physics_;
  std::vector<std::uint32_t> solver_;
  std::optional<std::uint32_t> last_;
  std::uint32_t output_ = 0;

  Nanos physics_ns_ = 0;
  Nanos lead_in_ns_ = 0;  // Physics that ends at the solver's first call.
  bool check_first_ = false;
  std::uint32_t stages_ = 1;
  std::uint32_t iterations_ = 0;
  std::uint32_t marker_ = 0;
};

}  // namespace

Model::Model(std::uint64_t seed) { ModelWriter(*this, seed).write(); }

}  // namespace lastin::mpi_sim
