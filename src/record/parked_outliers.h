// On a crowded core a path gets a new outlier in most steps, and every message would carry all
// eight again. So node 0 takes them off the triggers that it sends, and keeps them for the few
// walks that end early (journal/outliers-at-root.md).
#pragma once

#include <array>
#include <deque>
#include <string>

#include "record/path_summary.h"

namespace lastin {

class ParkedOutliers {
 public:
  // Keeps the latest `capacity` summaries as they were, and as many that stand for older ones. What
  // those have no room for goes to `evictions`. Both references must outlive it.
  ParkedOutliers(std::size_t capacity, const GenerationStarts& starts, Evictions& evictions)
      : capacity_(capacity), starts_(starts), evictions_(evictions) {}

  // Leaves the summary as it is if it has no outliers, or has lost some.
  void park(PathSummary& summary);
  // From then on the summary serves only a generation that began at `since_ns`. What has been
  // forgotten shows as a loss.
  void unpark(PathSummary& summary, Nanos since_ns) const;

 private:
  using Contents = PathSummary::Contents;
  struct Parked {
    Nanos at_ns = 0;
    std::string outliers;  // With those that its path had parked before.
  };

  // Nothing if they have been forgotten.
  [[nodiscard]] std::optional<PathSummary> find(Nanos parked_ns) const;
  void thin_out(Parked oldest);
  bool stand_for(const Parked& later, Parked& kept) const;

  std::size_t capacity_;
  const GenerationStarts& starts_;
  Evictions& evictions_;
  std::deque<Parked> recent_;
  std::deque<Parked> thinned_;  // Each stands for all up to the next.
  std::uint64_t parkings_ = 0;
  // The starts as they lately were, the older copy first. A generation needs its outliers until its
  // walk is back, which is after its start has gone.
  std::array<std::vector<Nanos>, 2> past_starts_ns_;
  Nanos most_forgotten_ns_ = 0;
};

}  // namespace lastin
