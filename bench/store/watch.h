// Readers that check and time what a store gives back of some Traffic.
#pragma once

#include "traffic.h"

namespace lastin::bench {

struct Findings {
  std::vector<Nanos> times_ns;
  std::uint64_t checked = 0;
  std::uint64_t wrong = 0;
  std::uint64_t unsure = 0;
};

// Reads single generations until `stop`: mostly recent ones of busy barriers, some not yet there.
Findings read_at_random(Reader& reader, Traffic& traffic, std::uint64_t seed,
                        const std::atomic<bool>& stop);
// Times how long after its hand-over each of a timed barrier's records can be read as saved.
Findings time_saving(Reader& reader, Traffic::Barrier& barrier, const std::atomic<bool>& stop);
// Reads everything that is final.
Findings read_back(Reader& reader, const Traffic& traffic);

}  // namespace lastin::bench
