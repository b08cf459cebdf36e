#include "agent/outage_watch.h"

#include <utility>

#include "net/edge.h"

namespace lastin::agent {
namespace {

constexpr Nanos kCatchingUpNs = 2 * kSecond;
// A job can outlive a host, and the rest of it must get its steps.
constexpr Nanos kLongestAwaitedOutageNs = 120 * kSecond;

}  // namespace

void OutageWatch::note(LocalTime now, bool some_are_unheard) {
  const LocalTime before = std::exchange(noted_, now).value_or(now);
  if (std::exchange(was_away_, false) || some_are_unheard || now - before >= kSilentNs) {
    began_ = began_.value_or(now);
    caught_up_ = now + kCatchingUpNs;
  } else if (now >= caught_up_) {
    began_.reset();
  }
}

bool OutageWatch::is_behind() const {
  return began_ && noted_.value() - *began_ < kLongestAwaitedOutageNs;
}

}  // namespace lastin::agent
