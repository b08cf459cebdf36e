// What a process must know to be a node of a run: who it is, where the others are, and the key.
#pragma once

#include <netinet/in.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "net/site_network.h"
#include "os/fd.h"
#include "record/sink.h"

namespace lastin {

enum class Transport : std::uint8_t {
  automatic,  // A host's processes use what they have in common.
  udp         // Each process is a host of its own.
};

// What the user chose when starting the run.
struct RunSettings {
  bool profile = true;
  std::vector<std::string> collectors;  // HOST:PORT, in slot order.
  // With no collectors, the job starts its own, which are this program and write under this folder.
  std::filesystem::path store;
  std::filesystem::path program = "lastin";
  std::size_t buffer_records = kDefaultBufferRecords;
  Nanos tie_ns = 100;
  Nanos node_timeout_ns = 120 * kSecond;
  std::filesystem::path leftover_dir = ".";
  std::uint32_t fan_in = 0;              // Zero chooses by size.
  Nanos stamp_period_ns = 100 * kMilli;  // Between kernel transmit stamps on a tree edge.
  Transport transport = Transport::automatic;
  // A job on one machine stays on loopback, whatever these say.
  SiteNetwork network;
  PortRange ports;
};

struct Membership {
  NodeId self{};
  RunInfo run;
  std::vector<sockaddr_in> addresses;  // By node.
  int socket = -1;                     // UDP, bound to addresses[self]. The taker closes it.
  std::string key;                     // The secret itself.
  RunSettings settings;
  int failure_file = -1;             // The launcher's, if there is one (job/failure_file.h).
  std::shared_ptr<const Fd> hold{};  // For a launcher around the job (job/job_holds.h).
};

// Finds this process's place from what `lastin run`, srun or mpirun left in the environment.
// Throws BadInput if that is missing or wrong.
Membership join_run();

}  // namespace lastin
