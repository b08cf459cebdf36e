// What `lastin doctor` learns on one host. docs/cli.md describes the fields.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "query/read/json.h"

namespace lastin::cli {

struct Findings {
  std::string host;
  std::string mpi;
  std::string clock;
  std::string stamps = "not needed";
  bool shared_memory = false;
  std::string file_system;
  Nanos sync_ns = 0;
  std::string interfaces;
  std::string udp;  // Where it listens, as ADDRESS:PORT. Empty if it cannot.
  std::string tcp;
  std::vector<std::string> no_udp_with;  // Hosts.
  std::vector<std::string> no_tcp_to;
  Nanos error_ns = 0;                 // The widest bound on another host's clock.
  std::vector<std::string> problems;  // Each says what to change.
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Findings, host, mpi, clock, stamps, shared_memory, file_system,
                                   sync_ns, interfaces, udp, tcp, no_udp_with, no_tcp_to, error_ns,
                                   problems)

// All that needs no other host. Without a `program`, the MPI library is the loader's default.
Findings examine_host(const std::string& program, const std::filesystem::path& folder);

}  // namespace lastin::cli
