#include "agent/reduce/lag_watch.h"

#include <utility>

#include "clock/beat.h"

namespace lastin::agent {
namespace {

// A shorter one may be a burst's, and can still be worked off in MPI_Finalize.
constexpr Nanos kLongLagNs = 4 * kSecond;
constexpr Nanos kLagsComparedAfterNs = 2 * kSecond;
constexpr std::uint32_t kIdleTurnsOnceCaughtUp = kSecond / kBeatNs;

}  // namespace

bool LagWatch::loses_ground(RunTime now, bool crowded) {
  const Nanos haste = crowded ? 8 : 1;
  const std::optional<RunTime> oldest = std::exchange(oldest_, {});
  idle_turns_ = oldest ? 0 : idle_turns_ + 1;
  const Lag lag{now, now - oldest.value_or(now)};
  if (lag.length_ns < kLongLagNs / haste) {
    if (oldest || idle_turns_ >= kIdleTurnsOnceCaughtUp) earlier_.reset();
    return false;
  }
  if (earlier_ && now - earlier_->at < kLagsComparedAfterNs / haste) return false;
  const std::optional<Lag> earlier = std::exchange(earlier_, lag);
  return earlier && lag.length_ns >= earlier->length_ns;
}

}  // namespace lastin::agent
