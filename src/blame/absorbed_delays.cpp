#include "blame/absorbed_delays.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

namespace lastin {
namespace {

// A length is part of the program's rhythm if one generation in this many reaches it.
constexpr std::size_t kRhythmPart = 16;
// A generation may be longer than that by one part in this many of the delay.
constexpr Nanos kAbsorbedPart = 50;
constexpr Nanos kPaceGenerations = 8;
constexpr float kWholeShare = 250;

// Lengths that repeat must do so this often to be taken for a cycle.
constexpr std::size_t kLeastCycles = 3;
// A generation is out of turn if it is longer than its cycle says by this many of the cycle's mean
// errors, and by one part in this many of the delay.
constexpr float kCycleErrors = 8;
constexpr Nanos kOutOfTurnPart = 8;

// Whether most of each of its runs' excess was over when the generation began.
bool came_before(const Cause& cause, const Record& record, const CommonExcess& common) {
  if (!cause.link) return false;
  return std::ranges::all_of(delays_of(cause, record, common), [&](const TimedDelay& delay) {
    return delay.to_ns - delay.excess_ns / 2 < record.triggered_ns - record.duration_ns;
  });
}

// What a hog cost the op that queued is an estimate, and that op may have had time to spare.
bool only_kept_a_worker(const Cause& cause, const Record& record) {
  return cause.kind == CauseKind::op && cause.link && cause.typical_ns == 0 &&
         std::ranges::all_of(delays_of(cause, record), &TimedDelay::hog);
}

}  // namespace

AbsorbedDelays::Work AbsorbedDelays::work_of(const Chain& chain, Nanos most_ns) {
  Work work_ns{};
  for (const Link& link : chain.links) {
    if (most_ns <= 0) break;
    const Nanos ns = std::clamp<Nanos>(link.typical_ns.value_or(link.duration_ns), 0, most_ns);
    work_ns[link.op.hash() % work_ns.size()] += static_cast<float>(ns);
    most_ns -= ns;
  }
  return work_ns;
}

// A generation that other work made long, as output does, says nothing of one without that work.
bool AbsorbedDelays::is_ordinary(Nanos duration_ns, const Chain& chain) const {
  const Work own_ns = work_of(chain, std::numeric_limits<Nanos>::max());
  const std::size_t known = std::min(seen_, kKept);
  std::size_t as_long = 0;
  std::size_t alike = 0;
  for (std::size_t i = 0; i < known; ++i) {
    if (ordinary_ns_[i] < static_cast<float>(duration_ns)) continue;
    ++as_long;
    float other_ns = 0;
    for (std::size_t op = 0; op < own_ns.size(); ++op)
      other_ns += std::max(
          ordinary_ns_[i] * static_cast<float>(shares_[i][op]) / kWholeShare - own_ns[op], 0.F);
    if (2 * other_ns <= ordinary_ns_[i]) ++alike;
  }
  return as_long > 1 && (2 * as_long >= known || (alike > 1 && alike * kRhythmPart >= known));
}

// Where the lengths come round, as with output in every tenth step, a long generation says nothing
// of one at another point of the cycle.
AbsorbedDelays::Turn AbsorbedDelays::next_turn() const {
  const std::size_t known = std::min(seen_, ordinary_ns_.size());
  const auto ago = [&](std::size_t back) {
    return ordinary_ns_[(seen_ - back) % ordinary_ns_.size()];
  };
  float least_error_ns = std::numeric_limits<float>::infinity();
  float expected_ns = 0;
  for (std::size_t period = 1; period * kLeastCycles <= known; ++period) {
    float errors_ns = 0;
    for (std::size_t back = 1; back + period <= known; ++back) {
      errors_ns += std::abs(ago(back) - ago(back + period));
    }
    const float error_ns = errors_ns / static_cast<float>(known - period);
    if (error_ns >= least_error_ns) continue;
    least_error_ns = error_ns;
    expected_ns = std::max(ago(period), ago(2 * period));
  }
  return {expected_ns, kCycleErrors * least_error_ns};
}

bool AbsorbedDelays::has_cost_nothing(Nanos excess_ns, const Record& record) const {
  const Nanos duration_ns = record.duration_ns - excess_ns / kAbsorbedPart;
  const auto length_ns = static_cast<float>(duration_ns);
  if (length_ns > std::ranges::max(ordinary_ns_)) return false;
  const auto [expected_ns, doubt_ns] = next_turn();
  const Nanos least_ns = record.duration_ns - excess_ns / kOutOfTurnPart;
  if (static_cast<float>(least_ns) > expected_ns + doubt_ns) return false;
  const bool was_due = 2 * doubt_ns < expected_ns && length_ns <= expected_ns;
  return was_due || is_ordinary(duration_ns, record.chains.front());
}

void AbsorbedDelays::remove_from(Record& record, const CommonExcess& common) {
  Nanos own_ns = record.duration_ns;
  pace_ns_ += (record.duration_ns - pace_ns_) / kPaceGenerations;
  const auto keeps_pace = [&](Nanos excess_ns) {
    return pace_ns_ - excess_ns / kOutOfTurnPart <= record.usual_ns;
  };
  if (record.cause) {
    std::vector<CauseSum> kept;
    record.each_cause([&](const Cause& cause) {
      const Nanos excess_ns = cause.excess_ns();
      const bool in_doubt = (excess_ns >= kLeastJudgedNs && came_before(cause, record, common)) ||
                            (keeps_pace(excess_ns) && only_kept_a_worker(cause, record));
      if (in_doubt && has_cost_nothing(excess_ns, record)) return;
      kept.push_back({cause});
      own_ns -= std::clamp<Nanos>(excess_ns, 0, std::max<Nanos>(own_ns, 0));
    });
    replace_causes(record, kept);
  }
  const float share_per_ns = kWholeShare / static_cast<float>(std::max<Nanos>(own_ns, 1));
  std::ranges::transform(work_of(record.chains.front(), own_ns), shares_[seen_ % kKept].begin(),
                         [&](float ns) { return static_cast<std::uint8_t>(ns * share_per_ns); });
  ordinary_ns_[seen_++ % ordinary_ns_.size()] = static_cast<float>(own_ns);
}

}  // namespace lastin
