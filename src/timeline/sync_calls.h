// The collectives that no member can leave before every member has entered. One host's entry is
// then earlier than another's exit, which bounds the offset between their clocks.
#pragma once

#include <vector>

#include "timeline/format.h"

namespace lastin::timeline {

struct SyncCall {
  std::uint32_t key = 0;  // Of its generation.
  std::uint64_t entered_ticks = 0;
  std::uint64_t left_ticks = 0;
};

// Appends those among the lane's latest entries, oldest first. None if the writer overtook it.
void read_sync_calls(const Lane& lane, std::vector<SyncCall>& calls);

}  // namespace lastin::timeline
