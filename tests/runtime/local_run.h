// Runs a program on several nodes, each a set of threads in this process, over real sockets.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <thread>
#include <vector>

#include "lastin/lastin.hpp"
#include "probe/tasks/process.h"
#include "support/loopback_run.h"

namespace lastin {

struct LocalRun {
  struct Mode {
    bool profile = true;
    bool one_clock = false;  // Then the nodes share memory too.
  };

  std::uint32_t nodes = 4;
  std::uint32_t workers = 1;
  Mode mode;

  void operator()(const std::function<void(Runtime&)>& program) const {
    LoopbackRun run(nodes, {.profile = mode.profile, .fan_in = 2});
    std::vector<std::thread> threads;
    for (std::uint32_t node = 0; node < nodes; ++node) {
      const Membership own = run.take(NodeId{node});
      const ClockSkew skew{(node % 2 == 0 ? 1 : -1) * kSecond * node, node % 2 == 0 ? 400. : -400.};
      threads.emplace_back([&, own, skew] {
        Runtime runtime(start_process(own, workers, mode.one_clock ? ClockSkew{} : skew));
        program(runtime);
      });
    }
    for (std::thread& thread : threads) thread.join();
  }
};

}  // namespace lastin
