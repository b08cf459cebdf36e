// Draws faults, one after another or overlapping, and undoes each after a while.
#pragma once

#include "cluster.h"
#include "history.h"
#include "scenario.h"

namespace lastin::store_sim {

class Faults {
 public:
  Faults(Cluster& cluster, History& history, Counts& counts, bool one_at_a_time, LocalTime end);

  // The collector whose disk has lost something that it has not yet got back.
  [[nodiscard]] std::optional<Place> bereft() const { return bereft_; }
  // Ends all faults.
  void mend();

 private:
  void next();
  void strike(Place victim, Nanos length_ns);
  void lose_disk(Place victim, Nanos length_ns);
  void cut(const std::vector<std::pair<Place, Place>>& links, Nanos length_ns);
  void restart(Place victim, Nanos after_ns);
  bool whole(Place place);

  Cluster& cluster_;
  Network& network_;
  History& history_;
  Counts& counts_;
  bool one_at_a_time_;
  LocalTime end_;
  LocalTime calm_from_;
  std::optional<Place> bereft_;
  std::vector<FakeDisk::Rows> backups_;
};

}  // namespace lastin::store_sim
