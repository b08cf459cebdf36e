#include "synthetic_solver.h"

#include <fmt/format.h>

#include <utility>

namespace lastin::bench {
namespace {

constexpr Nanos kUnitNs = 64;
constexpr std::uint64_t kGenerationsAStep = 374;

Nanos in_units(Nanos time_ns) { return time_ns / kUnitNs * kUnitNs; }

}  // namespace

SyntheticSolver::SyntheticSolver(const SolverShape& shape) : shape_(shape), random_(shape.seed) {
  for (std::uint32_t i = 0; i < shape.places; ++i) {
    const Nanos usual_ns = 15'000 + 3'100 * (i % 7);
    const std::string name =
        fmt::format("main > ocean_step > part_{:x} > global_sum (before MPI_Allreduce)",
                    hash_name(std::to_string(i)) >> 24);
    places_.push_back({Label(name, fmt::format("dynamics_{}.f90:{}", i % 5, 100 + 37 * i)),
                       usual_ns - 3'000, usual_ns});
  }
}

RunInfo SyntheticSolver::run_info(const std::string& name) const {
  return {.name = name,
          .nodes = shape_.ranks,
          .hosts = {{"cn000", barrier_info().members}},
          .mpi = true};
}

BarrierInfo SyntheticSolver::barrier_info() const {
  return {"world", NodeSet::of_range(NodeId{0}, NodeId{shape_.ranks - 1})};
}

Nanos SyntheticSolver::noise_ns(double mean_ns) {
  return static_cast<Nanos>(std::exponential_distribution(1 / mean_ns)(random_));
}

Record SyntheticSolver::walk(Record record) {
  const std::uint64_t id = 4 * raw(record.generation) + 4;
  Link first = record.chains[0].links[0];
  first.op_id = OpId{id};
  first.delayed_by = DelayedBy::message;
  first.wait_ns = noise_ns(500);
  Link second{any_rank(), places_[0].op, OpId{id - 1}, 2'000 + noise_ns(100), 2'000};
  second.delayed_by = DelayedBy::barrier;
  second.crossed = Crossing{barrier_, Generation{raw(record.generation) - 1}};
  if (chance(0.2)) {
    const Nanos excess_ns = in_units(50'000 + noise_ns(300'000));
    second.duration_ns += excess_ns;
    second.unusual = true;
    record.duration_ns += excess_ns;
    record.triggered_ns += excess_ns;
    record.cause = {CauseKind::op,      second.node, second.node, second.op,
                    second.duration_ns, 2'000,       1,           second.op_id};
    record.cause->state = ThreadState::runnable;
    if (chance(0.3)) {
      record.cause->scope = chance(0.5) ? CauseScope::all : CauseScope::node;
      record.other_causes.push_back({static_cast<CauseKind>(random_() % 5), first.node, first.node,
                                     first.op, noise_ns(9'000), 0, 0, first.op_id});
    }
  }
  record.chains = {{{first, second}}};
  return record;
}

RecordColumns SyntheticSolver::next(std::size_t rows) {
  RecordColumns columns{.first = generation_, .previous_triggered_ns = now_ns_, .places = places_};
  for (std::size_t row = 0; row < rows; ++row, ++generation_) {
    const std::uint64_t in_step = raw(generation_) % kGenerationsAStep;
    const auto place = static_cast<std::uint32_t>(in_step < places_.size() ? in_step : in_step % 2);
    const Nanos late_ns = noise_ns(1'000);
    now_ns_ += in_units(*places_[place].usual_ns - 1'000 + late_ns + noise_ns(300));
    columns.triggered_ns.push_back(now_ns_);
    columns.ready_last.push_back(any_rank());
    columns.place.push_back(place);
    columns.margin_ns.push_back(round_to_5_bits(in_units(noise_ns(1'500))));
    columns.error_ns.push_back(kUnitNs);
    columns.op_ns.push_back(round_to_5_bits(*places_[place].op_typical_ns + late_ns));
    columns.tie_ranges.push_back(chance(shape_.tied_share) ? 1 : 0);
    if (columns.tie_ranges.back() > 0) {
      const std::uint32_t tied = raw(any_rank());
      columns.ties.push_back({tied, tied});
    }
    if (!chance(shape_.walked_share)) continue;
    columns.walked.push_back(walk(columns.records(row, row + 1)[0]));
    now_ns_ = columns.triggered_ns.back() = columns.walked.back().triggered_ns;
  }
  return columns;
}

TotalsWindow SyntheticSolver::totals() {
  TotalsWindow window{
      std::exchange(totalled_ns_, now_ns_), now_ns_, {places_[0].op, places_[1].op}};
  const Nanos each_ns = (window.to_ns - window.from_ns) / 2;
  for (std::uint32_t rank = 0; rank < shape_.ranks; ++rank) {
    const Nanos work_ns = each_ns * (shape_.ranks + rank) / shape_.ranks / 2;
    for (const std::uint32_t op : {0, 1}) {
      window.rows.push_back({NodeId{rank}, op, 1, work_ns, work_ns / 10, each_ns - work_ns});
    }
  }
  return window;
}

}  // namespace lastin::bench
