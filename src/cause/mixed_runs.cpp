#include "cause/mixed_runs.h"

#include <algorithm>

namespace lastin {

void settle_scope(Cause& cause, std::span<const JudgedRun> runs, std::span<Link> links) {
  // Not whole numbers, since a damaged message can hold any times.
  double own_lead_ns = 0;
  auto rest_ns = static_cast<double>(cause.excess_ns());
  for (const auto& [delay, charged_ns] : runs) {
    const auto excess_ns = static_cast<double>(delay.excess_ns);
    own_lead_ns += (delay.alike ? -1 : 1) * (excess_ns - static_cast<double>(charged_ns));
    rest_ns -= excess_ns;
  }
  own_lead_ns += (runs.back().delay.alike ? -1 : 1) * std::max(rest_ns, 0.0);

  auto worst = std::ranges::find_if(
      runs, [&](const JudgedRun& run) { return run.delay.alike == (own_lead_ns <= 0); });
  if (worst == runs.end()) worst = runs.begin();
  cause.link = worst->delay.link;
  cause.op_id = links[worst->delay.link].op_id;
  cause.op = worst->delay.op;
  cause.scope = worst->delay.alike ? CauseScope::all : CauseScope::node;
  if (worst->delay.alike) return;
  for (const JudgedRun& run : runs) {
    if (!run.delay.alike) continue;
    Link& link = links[run.delay.link];
    link.unusual = false;
    cause.duration_ns -= link.duration_ns;
    cause.typical_ns -= link.typical_ns.value_or(0);
    --cause.runs;
  }
}

}  // namespace lastin
