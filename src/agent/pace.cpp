#include "agent/pace.h"

#include <algorithm>

#include "agent/topics.h"
#include "net/channel.h"

namespace lastin::agent {
namespace {

// Times are placed best just after a fix, which the first agent sends as a burst begins. So the
// others wait for it, for about as long as that agent's own turn takes anyway.
constexpr Nanos kWaitForFixNs = 1'500 * kMicro;
// Timers are set by an earlier estimate of the run's time, and so may seem to fire early.
constexpr Nanos kEarlyNs = kMilli;
// Rings are judged by so long a time, or by all that there has been but at least the second.
constexpr Nanos kRingsWatchedNs = kSecond;
constexpr Nanos kShortestWatchNs = 4 * kBeatNs;
constexpr Nanos kHeldForRingsNs = 3 * kSecond;

// A light step acknowledges what came in a burst before its sender would repeat it.
static_assert(kAckDelayNs <= kLightStepNs && kLightStepNs < Outflow::resend_ns_after(kAckDelayNs));

Nanos next_multiple(Nanos after_ns, Nanos period_ns) {
  return after_ns - (after_ns % period_ns + period_ns) % period_ns + period_ns;
}

}  // namespace

Pace::Pace(Post& post, const Tree& agents, const RunClock& clock)
    : post_(post),
      clock_(clock),
      neighbours_(agents.children(post.self())),
      follows_fixes_(agents.parent(post.self()).has_value()),
      turn_began_(post.now()),
      turn_opens_(turn_began_),
      next_wake_(turn_began_),
      some_burst_(turn_began_) {
  if (follows_fixes_) neighbours_.push_back(*agents.parent(post.self()));
}

void Pace::on_turn(LocalTime began, bool steady) {
  turn_began_ = began;
  steady_ = steady;
  plan();
}

void Pace::heed_rings(const Laps& laps) {
  const RunTime now = clock_.horizon();
  laps_.emplace_back(now, laps);
  while (laps_.size() > 2 && now - laps_[1].first >= kRingsWatchedNs) laps_.pop_front();
  const auto& [since, laps_then] = laps_.front();
  double most = 0;
  for (std::size_t ring = 0; ring < laps.size(); ++ring)
    most = std::max(most, laps[ring] - laps_then[ring]);
  const double laps_per_ns = most / static_cast<double>(std::max(now - since, kShortestWatchNs));
  Level level = kCalmest;
  while (level > 0 && laps_per_ns * static_cast<double>(2 * (kBeatNs << level)) > 1) --level;
  if (level < kCalmest) ask_for(level, kHeldForRingsNs);
}

void Pace::on_message(NodeId from, ByteReader& in) {
  const Level level = in.at_most(kCalmest - 1);
  spread(level, decode_run_time(in), from);
  if (kBeatNs << level < period_ns_) plan();
}

RunTime Pace::held_until(Level level) const {
  return *std::max_element(asked_until_.begin(), asked_until_.begin() + level + 1);
}

// A lasting need is told of twice in its length, and many hosts that have the same need tell of the
// same time, which is then no news to any.
void Pace::ask_for(Level level, Nanos length_ns) {
  const RunTime now = clock_.horizon();
  if (held_until(level) >= now + length_ns / 2) return;
  spread(level, {next_multiple(now.ns + length_ns - kBeatNs / 2, kBeatNs)}, post_.self());
}

void Pace::spread(Level level, RunTime until, NodeId from) {
  if (until <= held_until(level)) return;
  asked_until_.at(level) = until;
  ByteWriter& out = compose(post_, Topic::pace);
  out.varint(level);
  encode(until, out);
  for (const NodeId neighbour : neighbours_) {
    if (neighbour != from) post_.send(neighbour, out.view());
  }
}

void Pace::plan() {
  const LocalTime now = post_.now();
  // Until the agents have met, each goes by its own clock.
  const LocalTime origin = clock_.known() ? now - clock_.estimate(now).ns : LocalTime{};
  const Nanos taken_ns = turn_began_ - origin + kEarlyNs;
  Level level = 0;
  while (steady_ && level < kCalmest && asked_until_.at(level).ns <= taken_ns) ++level;
  period_ns_ = kBeatNs << level;

  const LocalTime turn = origin + next_multiple(taken_ns, period_ns_);
  const LocalTime step = origin + next_multiple(now - origin + kEarlyNs, kLightStepNs);
  const bool awaits_fix = follows_fixes_ && !is_quick();
  turn_opens_ = awaits_fix ? turn - kEarlyNs / 4 : turn;
  next_wake_ = step < turn ? step : turn + (awaits_fix ? kWaitForFixNs : 0);
  some_burst_ = origin + next_multiple(taken_ns, kBurstPeriodNs);
}

}  // namespace lastin::agent
