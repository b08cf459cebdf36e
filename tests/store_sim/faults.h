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
  // The generations whose only copy was damaged before they were saved, while another collector had
  // yet to catch up. The store cannot tell that from the loss of that one's disk, and may go on
  // calling them damaged.
  const std::set<Generation>& ruined(LogId log) { return ruined_[log]; }
  bool has_three_copies_but_for_ruins(const Log& log, Generation end);

 private:
  void next();
  void strike(Place victim, Nanos length_ns);
  void lose_disk(Place victim, Nanos length_ns);
  void cut(const std::vector<std::pair<Place, Place>>& links, Nanos length_ns);
  void restart(Place victim, Nanos after_ns);
  std::vector<Generation> damage_in(Place place, const Replica& replica);
  bool is_on_no_disk(const Replica& replica, Generation generation);
  void note_lone_damage(Place victim);
  void note_ruins();
  bool whole(Place place, bool but_for_ruins = false);

  Cluster& cluster_;
  Network& network_;
  History& history_;
  Counts& counts_;
  bool one_at_a_time_;
  LocalTime end_;
  LocalTime calm_from_;
  std::map<LogId, std::set<Generation>> lone_damage_;  // Of the collector that is bereft.
  std::map<LogId, std::set<Generation>> ruined_;
  std::optional<Place> bereft_;
  std::vector<FakeDisk::Rows> backups_;
};

}  // namespace lastin::store_sim
