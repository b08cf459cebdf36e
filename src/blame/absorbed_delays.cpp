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

std::uint32_t tag_of(const Link& link) { return static_cast<std::uint32_t>(link.op.hash()); }

// Of an op on the chain that typically takes most of that time. Otherwise zero.
std::uint32_t tag_of_longest_op(const Record& record, Nanos time_ns) {
  const std::vector<Link>& links = record.chains.front().links;
  const auto longest = std::ranges::find_if(links, [&](const Link& link) {
    return link.typical_ns > time_ns / 2 && link.typical_ns <= time_ns;
  });
  return longest != links.end() ? tag_of(*longest) : 0;
}

}  // namespace

// A generation that one op made long, as output does, says nothing of one without that op.
bool AbsorbedDelays::is_ordinary(Nanos duration_ns, const Chain& chain) const {
  const std::size_t known = std::min(seen_, kKept);
  std::size_t as_long = 0;
  std::size_t alike = 0;
  for (std::size_t i = 0; i < known; ++i) {
    if (ordinary_ns_[i] < static_cast<float>(duration_ns)) continue;
    ++as_long;
    const std::uint32_t op = longest_ops_[i];
    if (op == 0 || std::ranges::find(chain.links, op, tag_of) != chain.links.end()) ++alike;
  }
  return as_long > 1 && (2 * as_long >= known || (alike > 1 && alike * kRhythmPart >= known));
}

// Where the lengths come round, as with output in every tenth step, a long generation says nothing
// of one at another point of the cycle.
bool AbsorbedDelays::is_out_of_turn(Nanos duration_ns) const {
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
  return static_cast<float>(duration_ns) > expected_ns + kCycleErrors * least_error_ns;
}

void AbsorbedDelays::remove_from(Record& record, const CommonExcess& common) {
  Nanos own_ns = record.duration_ns;
  if (record.cause) {
    std::vector<CauseSum> kept;
    record.each_cause([&](const Cause& cause) {
      const Nanos excess_ns = cause.excess_ns();
      if (excess_ns >= kLeastJudgedNs && came_before(cause, record, common) &&
          is_ordinary(record.duration_ns - excess_ns / kAbsorbedPart, record.chains.front()) &&
          !is_out_of_turn(record.duration_ns - excess_ns / kOutOfTurnPart)) {
        return;
      }
      kept.push_back({cause});
      own_ns -= std::clamp<Nanos>(excess_ns, 0, std::max<Nanos>(own_ns, 0));
    });
    replace_causes(record, kept);
  }
  longest_ops_[seen_ % kKept] = tag_of_longest_op(record, own_ns);
  ordinary_ns_[seen_++ % ordinary_ns_.size()] = static_cast<float>(own_ns);
}

}  // namespace lastin
