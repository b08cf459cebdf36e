// An ocean model's shape: ranks in a grid that exchange halos with four neighbours between sums.
#pragma once

#include "mpi_sim/scenario.h"

namespace lastin::mpi_sim {

struct HaloGrid {
  static constexpr std::uint32_t kCallsInAnExchange = 9;

  std::uint32_t ranks = 24;
  std::uint32_t halos = 100;  // Before each sum.
  Nanos work_ns = 245 * kMicro;
  std::uint32_t sums = 1;

  [[nodiscard]] std::uint32_t calls_in_a_sum() const { return kCallsInAnExchange * halos + 1; }
  // The call that ends the work before an exchange.
  [[nodiscard]] std::uint32_t call_of(std::uint32_t sum, std::uint32_t halo) const {
    return sum * calls_in_a_sum() + kCallsInAnExchange * halo;
  }
  [[nodiscard]] bool ends_work(std::uint32_t call) const {
    const std::uint32_t place = call % calls_in_a_sum();
    return place % kCallsInAnExchange == 0 && place + 1 < calls_in_a_sum();
  }

  // On one host.
  [[nodiscard]] Scenario scenario() const {
    std::uint32_t row = 1;
    for (std::uint32_t side = 1; side * side <= ranks; ++side) row = ranks % side == 0 ? side : row;
    Scenario scenario{.ranks = ranks, .ranks_per_host = ranks, .jitter = 0.04, .wide_rings = true};
    for (const Verb verb : {Verb::irecv, Verb::isend}) {
      for (const std::uint32_t distance : {ranks - 1, 1U, ranks - row, row})
        scenario.step.push_back({verb, 50, 0, distance});
    }
    scenario.step.front().work_ns = work_ns;
    scenario.step.push_back({Verb::wait_posted, 50});
    scenario.step.push_back({Verb::allreduce, 50});
    for (std::uint32_t sum = 0; sum < sums; ++sum) {
      for (std::uint32_t call = 0; call + 1 < calls_in_a_sum(); ++call)
        scenario.order.push_back(call % kCallsInAnExchange);
      scenario.order.push_back(kCallsInAnExchange);
    }
    return scenario;
  }
};

}  // namespace lastin::mpi_sim
