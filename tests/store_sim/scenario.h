// One seeded story: writers write and readers read while faults come and go; then all is mended,
// left-over records are recovered, and everything is read back.
//
// In a third of the seeds only one collector is in trouble at a time. There nothing may be dropped,
// records must be saved within a second, and readers must get answers. In the others anything may
// happen at once, except that a disk is lost only when the last lost one has been made good.
#pragma once

#include <cstdint>
#include <ostream>

namespace lastin::store_sim {

struct Counts {
  std::uint64_t faults = 0;
  std::uint64_t disks_lost = 0;
  std::uint64_t saved = 0;
  std::uint64_t dropped = 0;
  std::uint64_t recovered = 0;
  std::uint64_t reads = 0;
  std::uint64_t pending = 0;
  std::uint64_t unsure = 0;
};

// Throws if a promise is broken. Adds to `counts`.
void play(std::uint64_t seed, Counts& counts, std::ostream* history);

}  // namespace lastin::store_sim
