// What truly happens when a scenario's program runs. A program never waits for its profiler, so all
// of it is worked out before any agent starts.
#pragma once

#include <map>
#include <span>

#include "mpi_sim/scenario.h"
#include "sim/random.h"

namespace lastin::mpi_sim {

// One rank's time in one call.
struct Visit {
  SimTime entered;
  SimTime left;
  // It waited for that rank to enter that call. For one that did not wait, they are its own.
  std::uint32_t released_by = 0;
  std::uint32_t released_in = 0;
};

// The members of one communicator, ascending.
using Part = std::vector<std::uint32_t>;

struct Span {
  SimTime from;
  SimTime to;
  [[nodiscard]] Nanos overlap_ns(Span other) const {
    return std::max<Nanos>(std::min(to, other.to) - std::max(from, other.from), 0);
  }
};

class Execution {
 public:
  // Only the first `jittered` ranks vary, so the others are never last.
  explicit Execution(Scenario scenario, std::uint32_t jittered = ~0U);

  [[nodiscard]] const Scenario& scenario() const { return scenario_; }
  [[nodiscard]] const Visit& visit(std::uint32_t call, std::uint32_t rank) const {
    return visits_[std::size_t{rank} * scenario_.calls() + call];
  }
  [[nodiscard]] const std::vector<Part>& parts(std::uint32_t communicator) const {
    return parts_[communicator];
  }
  [[nodiscard]] const Part& part_of(std::uint32_t communicator, std::uint32_t rank) const;
  // Null if that rank was not delayed in or before that call.
  [[nodiscard]] const Delay* delay(std::uint32_t call, std::uint32_t rank) const;
  [[nodiscard]] Span span(const Delay& delay) const;
  // When the last rank leaves its last call.
  [[nodiscard]] SimTime end() const { return end_; }

 private:
  // A rank has done its part of a call.
  struct Release {
    SimTime at;
    std::uint32_t rank = 0;
    std::uint32_t call = 0;
    auto operator<=>(const Release&) const = default;
  };

  Visit& edit(std::uint32_t call, std::uint32_t rank) {
    return visits_[std::size_t{rank} * scenario_.calls() + call];
  }
  [[nodiscard]] Release done(std::uint32_t call, std::uint32_t rank) const;
  // When a message that was posted in `posted` is complete for `waiter`, who waits in `call`.
  [[nodiscard]] Release delivered(std::uint32_t posted, std::uint32_t call, std::uint32_t sender,
                                  std::uint32_t receiver, std::uint32_t waiter) const;
  void leave(std::uint32_t call, std::uint32_t rank, std::optional<Release> awaited);
  void run_collective(std::uint32_t call, const Part& part);
  void run(std::uint32_t call);

  Scenario scenario_;
  sim::Random random_;
  std::vector<std::vector<Part>> parts_;
  std::vector<std::vector<const Delay*>> delays_;  // By call.
  std::vector<Visit> visits_;
  std::uint32_t started_ = 0;  // The latest call that did not block.
  SimTime end_;
};

}  // namespace lastin::mpi_sim
