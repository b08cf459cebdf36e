// A random MPI program with delays, and the ways in which a reader may ask for its steps.
#pragma once

#include "mpi_sim/scenario.h"

namespace lastin::less_evidence {

enum class Shape : std::uint8_t {
  model,        // As mpi_sim::Model.
  set_up_loop,  // A long loop reads the input, and marked steps follow.
  few_steps,    // Under a dozen marked ones.
  halo,         // A collective only now and then, and a reader names the halo's call.
  coupled,      // Components of different sizes or paces, with a communicator each.
  own_solver,   // Each step ends with a solve, whose communicator is rooted on another host.
  moving,       // The loop goes on with another communicator, and may come back.
  dense         // So many calls that rings come round, and readers keep an index.
};

// From this seed on, programs also have habits that only a fault brings out.
inline constexpr std::uint64_t kFirstSeedWithHabits = 1'000'000;

// They take turns.
constexpr Shape shape_of(std::uint64_t seed) { return static_cast<Shape>(seed % 8); }

struct GeneratedJob {
  explicit GeneratedJob(std::uint64_t seed);

  Shape shape;
  mpi_sim::Scenario scenario;
  bool may_mark = false;
  std::string step_at;  // If not empty, the steps are read that way too.
};

}  // namespace lastin::less_evidence
