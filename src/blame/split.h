// The one rule for blame. It divides what an op took beyond its typical time into amounts that add
// up, for both recorders and for steps. Whether an amount is worth a cause is the caller's matter.
#pragma once

#include <optional>

#include "blame/peer_votes.h"

namespace lastin {

// What is known of one run, or of a sum of runs. Any values will do: negative ones count as zero.
struct Lateness {
  Nanos excess_ns = 0;
  Nanos profiler_ns = 0;            // lastin had its core,
  Nanos off_core_ns = 0;            // something else had,
  Nanos job_paused_ns = 0;          // or the whole job stood still.
  std::optional<PeerExcess> peers;  // Empty if they could not be asked.
};

// None is negative, and their sum is the excess.
struct Blamed {
  Nanos profiler_ns = 0;
  Nanos off_core_ns = 0;
  Nanos common_ns = 0;  // The op's, on all nodes that run it.
  Nanos own_ns = 0;
  Nanos unknown_ns = 0;  // Common or the node's own.
  bool operator==(const Blamed&) const = default;
};

// Each part is taken from what those before it leave. A node that is beyond its peers by no more
// than they differ among themselves has no part of its own. What peers without evidence may
// have lost too is unknown.
Blamed split_excess(const Lateness& run);

}  // namespace lastin
