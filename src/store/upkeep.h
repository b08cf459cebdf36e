// A collector's work between requests: making summaries, erasing deleted runs, and reading
// everything now and then, so that damage is found while other copies are still good. Each call
// does a bounded amount.
#pragma once

#include "clock/time.h"
#include "store/damage.h"

namespace lastin {

class Upkeep {
 public:
  Upkeep(Holdings& holdings, LocalTime now);

  // Stages its work, and adds to `damage` what it finds. Returns whether it wrote to the archive.
  bool step(LocalTime now, Damage& damage);
  [[nodiscard]] LocalTime due() const;
  // The last step was rolled back.
  void start_over() { scrub_due_ = next_pass_ = {}; }
  // After a repair: damage may go on past it, and may have kept summaries from being made.
  void scrub_again(const Replica& replica, Generation from, LocalTime now);

 private:
  bool summarise_some(LocalTime now, Damage& damage);
  bool scrub_some(LocalTime now, Damage& damage);
  // Writes the summaries of a block of level 0 and of each larger one that ends with it. Returns
  // false if damage was in the way.
  bool summarise(const Replica& replica, Block block, Damage& damage);
  bool has_summaries(LogId log, Block block);

  Holdings& holdings_;
  LogId summarised_last_;
  std::map<LogId, std::pair<Generation, Generation>> to_scrub_;
  LocalTime scrub_due_;
  LocalTime next_pass_;  // Over everything.
};

}  // namespace lastin
