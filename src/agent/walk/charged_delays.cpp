#include "agent/walk/charged_delays.h"

#include <algorithm>

namespace lastin::agent {

void ChargedDelays::add(Record& record, std::optional<Nanos> spare_ns, PathShares& shares) {
  constexpr std::ptrdiff_t kLeastKept = 64;
  if (spare_ns) trim(record, *spare_ns, shares);
  record.each_cause([&](const Cause& cause) {
    charges_.push_back({cause.kind, cause.scope, cause.node, cause.op_id, cause.excess_ns()});
  });
  if (std::ssize(charges_) >= 2 * kLeastKept)
    charges_.erase(charges_.begin(), charges_.end() - kLeastKept);
}

Nanos ChargedDelays::charged_ns(const Cause& cause) const {
  Nanos sum_ns = 0;
  for (const auto& [kind, scope, rank, run, excess_ns] : charges_) {
    if (run != OpId{} && run == cause.op_id && rank == cause.node && kind == cause.kind &&
        scope == cause.scope) {
      sum_ns += excess_ns;
    }
  }
  return sum_ns;
}

void ChargedDelays::trim(Record& record, Nanos spare_ns, PathShares& shares) const {
  std::vector<Cause> left;
  record.each_cause([&](Cause cause) {
    const Nanos twice_ns = std::min(charged_ns(cause) - spare_ns, cause.excess_ns());
    if (twice_ns > 0) {
      cause.duration_ns -= twice_ns;
      shares.at(PathKind::folded).path_ns += static_cast<double>(twice_ns);
    }
    if (cause.excess_ns() > 0) left.push_back(std::move(cause));
  });
  std::ranges::stable_sort(left, std::greater(), &Cause::excess_ns);
  record.cause.reset();
  if (!left.empty()) {
    record.cause = std::move(left.front());
    left.erase(left.begin());
  }
  record.other_causes = std::move(left);
}

}  // namespace lastin::agent
