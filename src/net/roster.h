// What all nodes of a run must agree on, and how they come to.
#pragma once

#include <netinet/in.h>

#include <functional>
#include <string>
#include <vector>

#include "net/membership.h"
#include "net/rendezvous.h"

namespace lastin {

struct Roster {
  RunInfo run;
  std::vector<sockaddr_in> addresses;  // By node.

  void encode(ByteWriter& out) const;
  static Roster decode(ByteReader& in);
};

// A run with a random id that starts now, and has no nodes yet. An empty name is made from the
// time. Throws BadInput for one that is too long.
RunInfo new_run(const std::string& name);

// One party's share of a run. Nodes are numbered in the order of the parties.
struct Offer {
  std::string host;
  std::vector<sockaddr_in> addresses;
  std::uint64_t job_hash = 0;  // Of whatever else must be the same everywhere.
};

// Returns the same roster on every party, or throws on all. Only party 0's `run` counts, and only
// there is `approve` called, which may refuse the run with BadInput.
Roster agree_on_roster(Parties& parties, const Offer& mine, const RunSettings& settings,
                       RunInfo run, const std::function<void(const Roster&)>& approve,
                       Deadline deadline);

}  // namespace lastin
