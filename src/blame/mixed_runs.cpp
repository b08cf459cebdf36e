#include "blame/mixed_runs.h"

#include <algorithm>

namespace lastin {
namespace {

bool is_mostly_common(const Cause& cause, std::span<const JudgedRun> runs) {
  // Not whole numbers, since a damaged message can hold any times.
  double lead_ns = 0;
  auto rest_ns = static_cast<double>(cause.excess_ns());
  for (const auto& [delay, charged_ns] : runs) {
    const auto excess_ns = static_cast<double>(delay.excess_ns);
    lead_ns += (delay.alike ? 1 : -1) * (excess_ns - static_cast<double>(charged_ns));
    rest_ns -= excess_ns;
  }
  return lead_ns + (runs.back().delay.alike ? 1 : -1) * std::max(rest_ns, 0.0) >= 0;
}

}  // namespace

void settle_scope(Cause& cause, std::span<const JudgedRun> runs, Record& record) {
  const auto worst_own =
      std::ranges::find_if(runs, [](const JudgedRun& run) { return !run.delay.alike; });
  if (worst_own == runs.end() || (worst_own != runs.begin() && is_mostly_common(cause, runs))) {
    cause.scope = CauseScope::all;
    return;
  }
  std::vector<Link>& links = record.chains.front().links;
  for (const TimedDelay& run : delays_of(cause, record)) {
    const auto judged =
        std::ranges::find(runs, run.link, [](const JudgedRun& one) { return one.delay.link; });
    if (!(judged != runs.end() ? *judged : runs.back()).delay.alike) continue;
    Link& link = links[run.link];
    link.unusual = false;
    cause.duration_ns -= link.duration_ns;
    cause.typical_ns -= link.typical_ns.value_or(0);
    --cause.runs;
  }
  cause.link = worst_own->delay.link;
  cause.op_id = links[worst_own->delay.link].op_id;
  cause.op = worst_own->delay.op;
}

}  // namespace lastin
