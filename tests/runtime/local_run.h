// Runs a program on several nodes, each a set of threads in this process, over real sockets.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <thread>
#include <vector>

#include "lastin/lastin.hpp"
#include "net/address.h"
#include "runtime/process.h"

namespace lastin {

struct LocalRun {
  std::uint32_t nodes = 4;
  std::uint32_t workers = 1;
  bool profile = true;

  // No collector answers, so the records end up in a leftover file.
  void operator()(const std::function<void(Runtime&)>& program) const {
    std::array<Fd, 3> deaf;
    std::vector<std::string> collectors;
    for (Fd& listener : deaf) {
      listener = bind_socket(SOCK_STREAM, loopback(), "");
      collectors.push_back(to_string(address_of(listener)));
    }
    const std::filesystem::path folder =
        std::filesystem::path(testing::TempDir()) / ("lastin-run-" + std::to_string(getpid()));
    std::filesystem::create_directories(folder);
    Membership shared{
        .run = {.id = RunId{7}, .name = "test", .nodes = nodes},
        .key = "sixteen bytes or more",
        .settings = {
            .profile = profile, .collectors = collectors, .leftover_dir = folder, .fan_in = 2}};
    std::vector<Fd> sockets;
    for (std::uint32_t node = 0; node < nodes; ++node) {
      sockets.push_back(bind_socket(SOCK_DGRAM, loopback(), ""));
      shared.addresses.push_back(address_of(sockets.back()));
    }
    std::vector<std::thread> threads;
    for (std::uint32_t node = 0; node < nodes; ++node) {
      Membership own = shared;
      own.self = NodeId{node};
      own.socket = sockets[node].release();
      const ClockSkew skew{(node % 2 == 0 ? 1 : -1) * kSecond * node, node % 2 == 0 ? 400. : -400.};
      threads.emplace_back([&, own, skew] {
        Runtime runtime(start_process(own, workers, skew));
        program(runtime);
      });
    }
    for (std::thread& thread : threads) thread.join();
    std::filesystem::remove_all(folder);
  }
};

}  // namespace lastin
