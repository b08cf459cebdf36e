// A collector's work between requests: making summaries, erasing deleted runs, and reading
// everything now and then, so that damage is found while other copies are still good. Each call
// does a bounded amount.
#pragma once

#include <functional>

#include "clock/time.h"
#include "store/collector/damage.h"
#include "store/collector/summariser.h"

namespace lastin {

class Maintenance {
 public:
  using Clock = std::function<LocalTime()>;

  Maintenance(ReplicaIndex& index, LocalTime now);

  // Stages its work, and adds to `damage` what it finds. Returns whether it wrote to the archive.
  bool step(const Clock& clock, Damage& damage);
  [[nodiscard]] LocalTime due() const;
  // The last step was rolled back.
  void start_over() {
    scrub_due_ = next_pass_ = {};
    summariser_.reset();
  }
  // After a repair: damage may go on past it, and may have kept summaries from being made.
  void scrub_again(const Replica& replica, Generation from, LocalTime now);

 private:
  [[nodiscard]] bool is_live(LogId log) const;
  [[nodiscard]] LocalTime summaries_due() const;
  bool summarise_some(const Clock& clock, Damage& damage);
  bool scrub_some(const Clock& clock, Damage& damage);
  // Writes again those that are missing. Returns whether it wrote.
  bool mend_summaries(const Replica& replica, Block block, const Entry& entry, Damage& damage);

  ReplicaIndex& index_;
  LogId summarised_last_;
  std::optional<Summariser> summariser_;  // Of that log, while it is under way.
  LocalTime summaries_after_;
  std::map<LogId, std::pair<Generation, Generation>> to_scrub_;
  LocalTime scrub_due_;
  LocalTime next_pass_;  // Over everything.
};

}  // namespace lastin
