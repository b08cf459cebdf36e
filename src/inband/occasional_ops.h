// Ops that a node runs only now and then. They always take about as long, so no run is unusual, and
// yet they slow the steps in which they keep a worker. Walks find them in the ring.
#pragma once

#include <optional>
#include <vector>

#include "inband/tracer.h"
#include "inband/walk.h"

namespace lastin {

// Whether the run is long, and its node made many steps without its kind before it, and for at
// least that long. `queued` is a kind that had to wait for it.
bool is_occasional(Ring& ring, const RingEntry& run, const Kind& queued, Nanos least_pause_ns = 0);

// Those that kept one of several workers, and so are on no path.
class OccasionalHogs {
 public:
  OccasionalHogs(Tracer& tracer, Post& post) : tracer_(tracer), post_(post) {}

  // For each op on the walk that was delayed by its worker. If such a hog cost it time, returns a
  // link for the hog. That takes the place of the ops which the hog's worker would have run.
  std::optional<RingEntry> link_after(const RingEntry& queued, const Walk& walk);

 private:
  void list_hogs(const Kind& queued, const Walk& walk);
  [[nodiscard]] std::vector<const RingEntry*> holders_before(const RingEntry& queued,
                                                             Nanos from_ns) const;
  [[nodiscard]] Nanos begin_without_hog_ns(const RingEntry& queued, Nanos from_ns,
                                           Nanos to_ns) const;

  Tracer& tracer_;
  Post& post_;
  // Of the latest walk that asked.
  WalkId walk_;
  std::vector<RingEntry> hogs_;
  std::vector<Nanos> begins_ns_;  // Of all ops in its generation, in order.
  Nanos searched_from_ns_ = 0;
};

}  // namespace lastin
