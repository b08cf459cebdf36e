#include "cause/absorbed_delays.h"

#include <algorithm>
#include <span>

#include "cause/cause.h"

namespace lastin {
namespace {

// A length is part of the program's rhythm if one generation in this many reaches it.
constexpr std::size_t kRhythmPart = 16;
// A generation may be longer than that by one part in this many of the delay.
constexpr Nanos kAbsorbedPart = 50;

// Whether most of each of its runs' excess was over when the generation began.
bool came_before(const Cause& cause, const Record& record) {
  if (!cause.link) return false;
  return std::ranges::all_of(delays_of(cause, record), [&](const TimedDelay& delay) {
    return delay.to_ns - delay.excess_ns / 2 < record.triggered_ns - record.duration_ns;
  });
}

}  // namespace

bool AbsorbedDelays::is_ordinary(Nanos duration_ns) const {
  const std::size_t known = std::min(seen_, ordinary_ns_.size());
  const auto as_long = static_cast<std::size_t>(std::ranges::count_if(
      std::span(ordinary_ns_).first(known),
      [&](float one_ns) { return one_ns >= static_cast<float>(duration_ns); }));
  return as_long > 1 && as_long * kRhythmPart >= known;
}

void AbsorbedDelays::remove_from(Record& record) {
  Nanos own_ns = record.duration_ns;
  if (record.cause) {
    std::vector<CauseSum> kept;
    record.each_cause([&](const Cause& cause) {
      const Nanos excess_ns = cause.excess_ns();
      if (excess_ns >= kLeastJudgedNs && came_before(cause, record) &&
          is_ordinary(record.duration_ns - excess_ns / kAbsorbedPart)) {
        return;
      }
      kept.push_back({cause});
      own_ns -= std::clamp<Nanos>(excess_ns, 0, std::max<Nanos>(own_ns, 0));
    });
    replace_causes(record, kept);
  }
  ordinary_ns_[seen_++ % ordinary_ns_.size()] = static_cast<float>(own_ns);
}

}  // namespace lastin
