// Made-up columns in the likeness of an ocean model's collectives, for timing and testing the
// store. A time step passes each place once, then runs a solver that goes back and forth between
// two. Times are rounded as the MPI agent rounds them.
#pragma once

#include <random>
#include <vector>

#include "record/sink.h"

namespace lastin::bench {

struct SolverShape {
  std::uint32_t ranks = 8;
  std::uint32_t places = 40;
  std::uint64_t seed = 1;
  double tied_share = 0.2;
  double walked_share = 0.005;  // A fifth of these have causes.
};

class SyntheticSolver {
 public:
  explicit SyntheticSolver(const SolverShape& shape);

  // The id is left to the caller.
  [[nodiscard]] RunInfo run_info(const std::string& name) const;
  [[nodiscard]] BarrierInfo barrier_info() const;
  // From generation 0 on. The same shape gives the same generations, however they are asked for.
  RecordColumns next(std::size_t rows);
  // Since the last call. Rank r of n works for (n + r) / 2n of the time, a tenth of it off its CPU.
  TotalsWindow totals();

 private:
  Record walk(Record record);
  NodeId any_rank() { return static_cast<NodeId>(random_() % shape_.ranks); }
  bool chance(double share) { return std::bernoulli_distribution(share)(random_); }
  Nanos noise_ns(double mean_ns);

  SolverShape shape_;
  std::mt19937_64 random_;
  std::vector<Place> places_;
  Label barrier_{"world"};
  Generation generation_{};
  Nanos now_ns_ = 0;
  Nanos totalled_ns_ = 0;
};

}  // namespace lastin::bench
