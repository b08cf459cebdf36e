// What a launcher would hand to a run's nodes, for nodes that live in this process.
#pragma once

#include <unistd.h>

#include <array>
#include <filesystem>
#include <vector>

#include "job/membership.h"
#include "net/address.h"

namespace lastin {

// No collector answers, so records end up in a leftover file, which goes with this object.
class LoopbackRun {
 public:
  LoopbackRun(std::uint32_t nodes, RunSettings settings)
      : shared_{.run = {.id = RunId{7}, .name = "test", .nodes = nodes},
                .key = "sixteen bytes or more",
                .settings = std::move(settings)} {
    for (Fd& listener : deaf_) {
      listener = bind_socket(SOCK_STREAM, loopback(), "");
      shared_.settings.collectors.push_back(to_string(address_of(listener)));
    }
    std::filesystem::create_directories(folder_);
    shared_.settings.leftover_dir = folder_;
    for (std::uint32_t node = 0; node < nodes; ++node) {
      sockets_.push_back(bind_socket(SOCK_DGRAM, loopback(), ""));
      shared_.addresses.push_back(address_of(sockets_.back()));
    }
  }
  LoopbackRun(const LoopbackRun&) = delete;
  LoopbackRun& operator=(const LoopbackRun&) = delete;
  ~LoopbackRun() { std::filesystem::remove_all(folder_); }

  // Once for each node, which then owns its socket.
  Membership take(NodeId node) {
    Membership own = shared_;
    own.self = node;
    own.socket = sockets_.at(raw(node)).release();
    return own;
  }

 private:
  std::filesystem::path folder_ =
      std::filesystem::temp_directory_path() / ("lastin-run-" + std::to_string(getpid()));
  std::array<Fd, 3> deaf_;
  std::vector<Fd> sockets_;
  Membership shared_;
};

}  // namespace lastin
