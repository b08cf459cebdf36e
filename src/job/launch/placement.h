// Which of a run's nodes this launcher starts, and where they listen.
#pragma once

#include <string>
#include <vector>

#include "job/launch/run_setup.h"
#include "job/rendezvous.h"
#include "lastin/lastin.hpp"

namespace lastin {

inline constexpr std::uint16_t kDefaultLauncherPort = 7460;

struct PlacementOptions {
  std::vector<std::string> hosts;  // HOST[:PORT] of each launcher. Empty for this machine alone.
  std::uint32_t host_index = 0;
  std::uint16_t first_port = 0;  // Of this machine's nodes. Zero for any free ports.
  Nanos grace_ns = 10 * kSecond;
};

// Nodes go to hosts in blocks, as even as can be.
class Placement {
 public:
  // Binds this machine's sockets. Throws BadInput if the options do not fit together, a port is
  // taken, or too few files may be open.
  Placement(PlacementOptions options, std::uint32_t nodes, const RecordingOptions& recording);

  [[nodiscard]] const PlacementOptions& options() const { return options_; }
  [[nodiscard]] const Rendezvous::Party& party() const { return party_; }
  [[nodiscard]] NodeRange nodes_of(std::uint32_t host) const;
  [[nodiscard]] NodeRange local_nodes() const { return nodes_of(party_.index); }
  [[nodiscard]] Offer offer(std::uint64_t job_hash, JobCollectors& collectors,
                            const RunSettings& settings) const;
  // A TCP socket beside the nodes'.
  [[nodiscard]] Fd listen() const;

  // Each may be called once, or once for each node.
  Rendezvous meet(std::string_view key, Deadline deadline);
  Fd take_socket(std::uint32_t node) { return std::move(sockets_[node - local_nodes().first]); }

 private:
  void check(const RecordingOptions& recording) const;
  [[nodiscard]] sockaddr_in address_of_host(std::uint32_t host) const;
  [[nodiscard]] sockaddr_in own_address() const;

  PlacementOptions options_;
  std::uint32_t nodes_;
  Rendezvous::Party party_;
  PortRange ports_;
  std::uint64_t settings_hash_ = 0;
  bool asked_to_profile_ = false;
  Fd listener_;
  std::vector<Fd> sockets_;
};

}  // namespace lastin
