// A collector's work between requests: making summaries, and reading everything now and then, so
// that damage is found while other copies are still good. Each call does a bounded amount.
#pragma once

#include "clock/time.h"
#include "store/holdings.h"

namespace lastin {

// A generation whose entry cannot be read.
using Spot = std::pair<LogId, Generation>;

class Upkeep {
 public:
  Upkeep(Holdings& holdings, LocalTime now);

  // Stages its work, and adds to `damage` what it finds. Returns whether it wrote to the archive.
  bool step(LocalTime now, std::set<Spot>& damage);
  [[nodiscard]] LocalTime due() const;

 private:
  bool summarise_some(std::set<Spot>& damage);
  bool scrub_some(LocalTime now, std::set<Spot>& damage);
  // Writes the summaries of a block of level 0 and of each larger one that ends with it.
  void summarise(const Replica& replica, Block block, std::set<Spot>& damage);
  bool has_summaries(LogId log, Block block);

  Holdings& holdings_;
  LogId summarised_last_;
  std::map<LogId, std::pair<Generation, Generation>> to_scrub_;
  LocalTime scrub_due_;
};

}  // namespace lastin
