// The one rule for blame. It divides what an op took beyond its typical time into amounts that add
// up, for both recorders and for steps. Whether an amount is worth a cause is the caller's matter.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace lastin {

// What the other nodes that run an op lost in it at the same time. All zeros if there are none.
struct PeerExcess {
  Nanos median_ns = 0;
  Nanos quartile_ns = 0;  // With the late node, three quarters lost at least this.
  Nanos spread_ns = 0;    // Of the quicker half, so that slow peers cannot hide each other.
  Nanos off_core_ns = 0;  // Of common_ns(): how much less it is without the cores that they lost.

  // One for each peer, in any order. A peer that lost nothing counts too.
  static PeerExcess of(std::vector<Nanos> excess_ns);
  // `excess_ns` gives a peer's by its place among them, the least first.
  static PeerExcess of(std::size_t peers, const std::function<Nanos(std::size_t)>& excess_ns);

  // The median, as far as three quarters of the nodes lost half of it.
  [[nodiscard]] Nanos common_ns() const;
};

// What is known of one run, or of a sum of runs. Any values will do: negative ones count as zero.
struct Lateness {
  Nanos excess_ns = 0;
  Nanos profiler_ns = 0;            // lastin had its core,
  Nanos off_core_ns = 0;            // something else had,
  Nanos job_paused_ns = 0;          // or the whole job stood still.
  std::optional<PeerExcess> peers;  // Empty if they could not be asked, or have forgotten.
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
// than they differ among themselves has no part of its own.
Blamed split_excess(const Lateness& run);

}  // namespace lastin
