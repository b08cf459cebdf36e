// A random time-stepping model of physics, halos, solvers and output, and what truly happens in it.
#pragma once

#include "mpi_sim/scenario.h"

namespace lastin::mpi_sim {

struct Model {
  enum class Solver : std::uint8_t { none, fixed, varying };
  enum class Marks : std::uint8_t { none, all_ranks, one_rank };

  // More work before one call, or before each of many calls at one site.
  struct Fault {
    std::uint32_t step = 0;
    std::uint32_t site = 0;
    std::optional<std::uint32_t> rank;  // Else all have it.
    Nanos length_ns = 0;                // In all.
  };

  explicit Model(std::uint64_t seed);

  // The number that the model itself gives its step, which is counted from 1 here.
  [[nodiscard]] std::uint64_t number_of(std::uint32_t step) const {
    return marks == Marks::none ? step : first_mark + step - 1;
  }

  Scenario scenario;
  std::string shape;  // In words.
  std::uint32_t steps = 0;
  Solver solver = Solver::none;
  Marks marks = Marks::none;
  std::uint64_t first_mark = 1;
  // No program with other steps makes the same calls at the same times.
  bool plain = true;
  // A delay lies in a solve whose length varies, and no other call parts the steps.
  bool delay_passes_for_physics = false;
  std::uint32_t output_every = 0;
  Nanos output_ns = 0;
  bool output_on_one = false;  // Rank 0 writes.
  std::uint32_t output_site = 0;
  std::vector<Fault> faults;
};

}  // namespace lastin::mpi_sim
