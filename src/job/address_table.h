// What all nodes of a run must agree on, and how they come to.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <string>
#include <vector>

#include "job/job_collectors.h"
#include "job/membership.h"
#include "job/rendezvous.h"

namespace lastin {

struct AddressTable {
  RunInfo run;
  std::vector<sockaddr_in> addresses;   // By node.
  std::vector<std::string> collectors;  // Those inside the job, if it has any.

  void encode(ByteWriter& out) const;
  // Throws Malformed, also unless each node is on one host.
  static AddressTable decode(ByteReader& in);
};

// A run with a random id that starts now, and has no nodes yet. An empty name is made from the
// time. Throws BadInput for one that is too long.
RunInfo new_run(const std::string& name);

// One party's share of a run. Nodes are numbered in the order of the parties.
struct Offer {
  std::string host;
  std::vector<sockaddr_in> addresses;
  std::uint64_t job_hash = 0;  // Of whatever else must be the same everywhere.
  JobCollectors* collectors = nullptr;
  bool gave_up_store = false;  // Profiling is off only for that, so it is off for all.
};

// Returns the same address table on every party, or throws on all. Only party 0's `run` counts, and
// only there is `approve` called, which may refuse the run with BadInput.
AddressTable agree_on_addresses(Parties& parties, const Offer& mine, const RunSettings& settings,
                                RunInfo run,
                                const std::function<void(const AddressTable&)>& approve,
                                Deadline deadline);

}  // namespace lastin
