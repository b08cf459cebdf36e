#include "cause/own_thread.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <bit>

namespace lastin {
namespace {

constexpr std::string_view kName = "(main)";
constexpr Nanos kLeastLinkNs = 20 * kMicro;

// Unlike a thread's id, it is never used again.
std::uint64_t thread_serial() {
  static std::atomic<std::uint64_t> threads;
  thread_local const std::uint64_t serial = ++threads;
  return serial;
}

}  // namespace

OwnThread::Thread& OwnThread::caller() {
  const std::uint64_t serial = thread_serial();
  if (leader_->serial == 0) leader_->serial = serial;
  if (const auto known = std::ranges::find(threads_, serial, &Thread::serial);
      known != threads_.end()) {
    threads_.splice(threads_.begin(), threads_, known);
  } else {
    if (threads_.size() == kMaxThreads) {
      threads_.erase(std::prev(threads_.end(), &threads_.back() == leader_ ? 2 : 1));
    }
    threads_.push_front({.serial = serial, .since = leader_->since - 1});
  }
  Thread& thread = threads_.front();
  if (!thread.waits && thread.since < leader_->since) {
    thread = {serial, false, leader_->place, leader_->origin, leader_->since};
  }
  return thread;
}

std::string_view OwnThread::name_of(std::uint64_t subject) const {
  switch (subject) {
    case 0:
      return "start";
    case kSendCall:
      return "send";
    case kWaitCall:
      return "wait";
    case kReceiveCall:
      return "receive";
    default:
      return tracer_.names().defined(subject).name().substr(0, kMaxNameBytes / 3);
  }
}

// The label's source tells the places apart, since totals are held against those of the same label.
Kind& OwnThread::kind_of(Thread& thread, std::uint64_t subject) {
  const Place from = thread.place;
  if (subject == kWaitCall) {
    thread.place.waited = true;
  } else if (subject != kReceiveCall) {
    thread.place = {subject};
  }
  const std::uint64_t place = std::rotl(from.subject ^ (from.waited ? kWaitCall : 0), 1) ^ subject;
  if (const auto found = places_.find(place); found != places_.end()) return *found->second;
  if (places_.size() >= kMaxPlaces) return tracer_.kind(kName);
  const Label label(kName, fmt::format("after {}{}, before {}", name_of(from.subject),
                                       from.waited ? " and wait" : "", name_of(subject)));
  Kind& kind = tracer_.kind(KindId{hash_name(kName) ^ place}, label);
  places_.emplace(place, &kind);
  return kind;
}

// An unusual stretch that ends soon after an event which was late by about as much was spent
// polling for that event, or blocked on something that it released.
bool OwnThread::only_waited(const Thread& thread, const Kind& kind, LocalTime now) const {
  const std::optional<Baseline>& baseline = kind.durations.baseline();
  const Nanos stretch_ns = now - thread.since;
  if (delayed_.at <= thread.since || !baseline || !baseline->unusual(stretch_ns)) return false;
  const Nanos half_ns = (stretch_ns - baseline->median_ns) / 2;
  return delayed_.summary.end.excess_ns - thread.origin.summary.end.excess_ns >= half_ns &&
         now - delayed_.at <= baseline->median_ns + half_ns;
}

const Origin& OwnThread::call(std::uint64_t subject, bool needs_op, LocalTime now) {
  Thread& thread = caller();
  thread.waits = thread.waits || subject == kWaitCall;
  Kind& kind = kind_of(thread, subject);
  Nanos polled_ns = 0;
  if (only_waited(thread, kind, now)) {
    thread.go_on(delayed_, delayed_.at);
  } else if (!kind.durations.baseline() && polled_.at > thread.since) {
    // Nothing can be told to be late yet, and other nodes would make this wait look like work.
    polled_ns = polled_.at - thread.since;
    thread.go_on(polled_, polled_.at);
  }
  Origin& origin = thread.origin;
  if (needs_op || now - origin.at > kLeastLinkNs) {
    origin = tracer_.record(kind, origin, thread.since, now, polled_ns);
    origin.release.by = DelayedBy::spawn;
  } else {
    tracer_.typicals().add(kind.durations, now - thread.since + polled_ns);
    origin.put_off(now);
    const Nanos at_ns = origin.summary.end.at_ns + origin.elapsed_ns;
    kind.unlinked_ns = {kind.unlinked_ns ? kind.unlinked_ns->first : at_ns, at_ns};
    kind.has_run = true;
    ++kind.totals.runs;
    kind.totals.work_ns += now - thread.since;
  }
  thread.since = now;
  return origin;
}

void OwnThread::resume(const Origin& event, LocalTime now) {
  leader_ = &caller();
  leader_->waits = true;
  leader_->go_on(event, now);
}

}  // namespace lastin
