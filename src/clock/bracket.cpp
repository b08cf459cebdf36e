#include "clock/bracket.h"

#include <algorithm>
#include <cmath>
#include <cstdlib>

namespace lastin {
namespace {

// Two clocks, each at its limit.
constexpr double kMaxRate = 1.002e-3;
constexpr Nanos kRoundingNs = 2;
// A rate's error is the bracket's width over the baseline, plus the change allowed in that time.
// For widths of a few microseconds the sum is least at one to two seconds.
constexpr Nanos kBaselineNs = kSecond;
constexpr Nanos kUnknownNs = 3'600 * kSecond;
constexpr std::uint64_t kRoundTripsPerRun = 8;

double distance(PeerTime a, PeerTime b) { return static_cast<double>(std::abs(a - b)); }
Nanos round_up(double ns) { return static_cast<Nanos>(ns) + 1; }

}  // namespace

[[gnu::hot]] void Bracket::inbound(PeerTime sent, LocalTime received) {
  add(0, {sent, received.ns - sent.ns + kRoundingNs});
}

[[gnu::hot]] void Bracket::outbound(LocalTime sent, PeerTime received) {
  add(1, {received, received.ns - sent.ns + kRoundingNs});
}

[[gnu::hot]] void Bracket::round_trip(Nanos elapsed_ns, PeerTime came, PeerTime answered) {
  // While an answer is held, clocks can drift further than a message travels. Any doubt about that
  // shortens the result, so that it never makes a message look slow.
  const Nanos held_ns = aged(0, {came, answered - came}, answered);
  const Nanos duration_ns = std::max<Nanos>(elapsed_ns - held_ns, 0);
  if (round_trips_ % kRoundTripsPerRun == 0) {
    round_trip_ns_ = {duration_ns, round_trips_ == 0 ? duration_ns : round_trip_ns_[0]};
  }
  round_trip_ns_[0] = std::min(round_trip_ns_[0], duration_ns);
  ++round_trips_;
}

[[gnu::hot]] void Bracket::add(std::size_t side, Bound bound) {
  // An empty bracket means that a clock or a stamp broke the rules, so nothing old is trusted.
  if (const auto opposite_ns = limit(1 - side, bound.at);
      opposite_ns && bound.offset_ns + *opposite_ns < 0) {
    sides_ = {};
  }
  Side& own = sides_[side];
  if (!own.bounds) {
    own.bounds = {bound, bound, bound};
    own.born = own.rotated = bound.at;
  }
  auto& [best, older, oldest] = *own.bounds;
  const PeerTime now = std::max(bound.at, best.at);
  if (aged(side, bound, now) <= aged(side, best, now)) {
    best = bound;
    learn_rate(side, bound);
  }
  // A young edge rotates faster, to be rid of the loose bounds of its first messages.
  if (now - own.rotated > std::min(kBaselineNs, (now - own.born) / 2)) {
    oldest = older;
    older = best;
    own.rotated = now;
  }
}

// From an earlier bound on the other side to this one, the offset can have grown only so much.
[[gnu::hot]] void Bracket::learn_rate(std::size_t side, Bound bound) {
  const auto& anchors = sides_[1 - side].bounds;
  if (!anchors) return;
  for (const Bound& anchor : *anchors) {
    if (anchor.at >= bound.at) continue;
    const double span = distance(bound.at, anchor.at);
    const double rate = static_cast<double>(bound.offset_ns + anchor.offset_ns) / span +
                        kMaxRateChangePerNs * span / 2;
    if (rate > -kMaxRate && rate < rate_between(side, bound.at, bound.at)) {
      sides_[side].rate = rate;
      sides_[side].rate_at = bound.at;
    }
  }
}

[[gnu::hot]] double Bracket::rate_between(std::size_t side, PeerTime from, PeerTime to) const {
  const Side& own = sides_[side];
  const double mean_age = (distance(from, own.rate_at) + distance(to, own.rate_at)) / 2;
  return std::min(kMaxRate, own.rate + kMaxRateChangePerNs * mean_age);
}

[[gnu::hot]] Nanos Bracket::aged(std::size_t side, Bound bound, PeerTime at) const {
  if (at == bound.at) return bound.offset_ns;
  const double rate = rate_between(at > bound.at ? side : 1 - side, bound.at, at);
  return bound.offset_ns + round_up(rate * distance(at, bound.at));
}

[[gnu::hot]] std::optional<Nanos> Bracket::limit(std::size_t side, PeerTime at) const {
  const auto& bounds = sides_[side].bounds;
  if (!bounds) return std::nullopt;
  return aged(side, bounds->front(), at);
}

[[gnu::hot]] Stamp Bracket::to_local(PeerTime moment, Nanos before_ns, Nanos after_ns) const {
  const LocalTime base{moment.ns};
  if (one_clock_) return {base, {base - before_ns, base + after_ns}};
  const std::optional<Nanos> above_ns = limit(0, moment);
  const std::optional<Nanos> below_ns = limit(1, moment);
  const Nanos most_ns = above_ns.value_or(kUnknownNs - below_ns.value_or(0));
  const Nanos least_ns = below_ns ? std::min(-*below_ns, most_ns) : most_ns - kUnknownNs;
  const Nanos likely_ns = !below_ns ? most_ns : !above_ns ? least_ns : (least_ns + most_ns) / 2;
  const auto stretched = [](Nanos length_ns) {
    return length_ns + round_up(kMaxRate * static_cast<double>(length_ns));
  };
  return {base + likely_ns,
          {base + least_ns - stretched(before_ns), base + most_ns + stretched(after_ns)}};
}

[[gnu::hot]] Nanos Bracket::transit_ns(PeerTime sent, LocalTime received) const {
  const Interval left = to_local(sent).bounds;
  const Nanos usual_ns = std::min(round_trip_ns_[0], round_trip_ns_[1]) / 2;
  return std::max({Nanos{0}, received - left.latest, std::min(usual_ns, received - left.earliest)});
}

}  // namespace lastin
