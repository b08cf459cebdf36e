#include "inband/long_runs.h"

#include <algorithm>
#include <bit>

namespace lastin {
namespace {

std::size_t width_of(Nanos excess_ns) {
  return std::bit_width(static_cast<std::uint64_t>(std::max<Nanos>(excess_ns, 0)));
}

}  // namespace

void LongRuns::add(const Outlier& run) {
  if (kept_.size() == kMostKept + kEvictedAtOnce) {
    std::ranges::nth_element(
        kept_, kept_.begin() + kMostKept, std::greater{}, [&](const Outlier& old) {
          const double age_ns =
              static_cast<double>(run.end.at_ns) - static_cast<double>(old.end.at_ns);
          return static_cast<double>(excess_ns(old.what)) / std::max(age_ns, 1.0);
        });
    for (const Outlier& least : all().subspan(kMostKept)) {
      Nanos& until_ns = evicted_until_ns_[width_of(excess_ns(least.what))];
      until_ns = std::max(until_ns, least.end.at_ns);
    }
    kept_.resize(kMostKept);
  }
  kept_.push_back(run);
}

bool LongRuns::may_lack(Nanos after_ns, Nanos least_excess_ns) const {
  return std::ranges::any_of(
      std::span(evicted_until_ns_).subspan(width_of(least_excess_ns)),
      [&](Nanos until_ns) { return until_ns > std::max<Nanos>(after_ns, 0); });
}

}  // namespace lastin
