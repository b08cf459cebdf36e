#include "probe/capi/busy_mutex.h"

#include <algorithm>

#include "clock/ticks.h"

namespace lastin {
namespace {

// About what it takes to move the guarded state to another core. Each spinner waits this long for
// every one of them, so that together they ask no more often than one would.
constexpr Nanos kGapNs = 2 * kMicro;
constexpr int kMostGaps = 16;
constexpr int kMostTries = 8;

void spin_for(Nanos length_ns) {
  for (const LocalTime until = raw_now() + length_ns; raw_now() < until;) {
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
}

}  // namespace

void BusyMutex::wait_for_turn() {
  bool held = false;
  ++spinners_;
  for (int tries = 0; tries < kMostTries && !held; ++tries) {
    const std::uint32_t turns = turns_.load(std::memory_order_relaxed);
    spin_for(kGapNs * std::min(spinners_.load(), kMostGaps));
    held = mutex_.try_lock();
    if (turns_.load(std::memory_order_relaxed) == turns) break;
  }
  --spinners_;
  if (!held) mutex_.lock();
}

}  // namespace lastin
