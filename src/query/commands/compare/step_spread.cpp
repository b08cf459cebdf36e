#include "query/commands/compare/step_spread.h"

#include <cmath>

#include "query/read/sweep.h"

namespace lastin::query {

std::optional<Nanos> step_spread_ns(const Source& source, Span settled) {
  constexpr std::uint64_t kStretches = 4;
  constexpr std::uint64_t kStretchSteps = 64;
  constexpr double kDeviationsOfMedian = 1.4826;
  std::vector<double> lengths_ns;
  const auto take = [&](const Record& record) {
    auto length_ns = static_cast<double>(record.duration_ns);
    record.each_cause([&](const Cause& cause) {
      if (cause.kind == CauseKind::relay) length_ns -= static_cast<double>(cause.excess_ns());
    });
    lengths_ns.push_back(length_ns);
  };
  const std::uint64_t apart = std::max(settled.size() / kStretches, kStretchSteps);
  for (std::uint64_t done = 0; done < settled.size(); done += apart) {
    const Generation from = settled.from + done;
    Sweep{.level = kEntriesOnly, .saved = take}.run(
        source, {from, from + std::min(kStretchSteps, settled.size() - done)});
  }
  if (lengths_ns.size() < 3) return std::nullopt;
  const auto middle = lengths_ns.begin() + std::ssize(lengths_ns) / 2;
  std::ranges::nth_element(lengths_ns, middle);
  for (const double median_ns = *middle; double& length_ns : lengths_ns)
    length_ns = std::abs(length_ns - median_ns);
  std::ranges::nth_element(lengths_ns, middle);
  return std::llround(kDeviationsOfMedian * *middle);
}

}  // namespace lastin::query
