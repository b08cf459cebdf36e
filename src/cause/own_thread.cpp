#include "cause/own_thread.h"

#include <bit>

namespace lastin {
namespace {

constexpr Nanos kLeastLinkNs = 20 * kMicro;

}  // namespace

Kind& OwnThread::kind_of(std::uint64_t subject) {
  std::uint64_t place = std::rotl(previous_subject_, 1) ^ subject;
  // Whether wait() has to block is a matter of chance, which must not change the next place.
  if (subject != kWaitCall) previous_subject_ = subject;
  if (const auto found = places_.find(place); found != places_.end()) return *found->second;
  if (places_.size() >= kMaxPlaces) place = 0;
  Kind& kind = tracer_.kind(KindId{hash_name(label_.name()) ^ place}, label_);
  places_.emplace(place, &kind);
  return kind;
}

// An unusual stretch that ends soon after an event which was late by about as much was spent
// polling for that event, or blocked on something that it released.
bool OwnThread::only_waited(const Kind& kind, LocalTime now) const {
  const std::optional<Baseline>& baseline = kind.durations.baseline();
  if (delayed_.at <= since_ || !baseline || !baseline->unusual(now - since_)) return false;
  const Nanos half_ns = (now - since_ - baseline->median_ns) / 2;
  return delayed_.summary.end.excess_ns - origin_.summary.end.excess_ns >= half_ns &&
         now - delayed_.at <= baseline->median_ns + half_ns;
}

void OwnThread::call(std::uint64_t subject, bool needs_op, LocalTime now) {
  Kind& kind = kind_of(subject);
  if (only_waited(kind, now)) resume(delayed_, delayed_.at);
  if (needs_op || now - origin_.at > kLeastLinkNs) {
    origin_ = tracer_.record(kind, origin_, since_, now);
    origin_.release.by = DelayedBy::spawn;
  } else {
    tracer_.typicals().add(kind.durations, now - since_);
    origin_.put_off(now);
  }
  since_ = now;
}

void OwnThread::resume(const Origin& event, LocalTime now) {
  if (event.at >= origin_.at) origin_ = event;
  since_ = now;
}

}  // namespace lastin
