#include "query/slack.h"

#include <algorithm>
#include <numeric>

namespace lastin::query {
namespace {

// One that waits for less of another's work runs beside it, and would only begin earlier too.
constexpr double kInSequenceShare = 0.9;

// The longest that any other component waited for it, or for nobody that is known.
double most_held_up_ns(std::span<const ComponentLoad> loads, double elapsed_ns, std::size_t by) {
  double most_ns = loads.size() == 1 ? elapsed_ns : 0;
  for (const ComponentLoad& other : loads) {
    const double busy_ns = std::reduce(other.waits_ns.begin(), other.waits_ns.end(), other.own_ns);
    if (&other != &loads[by])
      most_ns = std::max(most_ns, other.waits_ns[by] + elapsed_ns - busy_ns);
  }
  return most_ns;
}

// Each other component still needs its own time, and its waits for a third that runs in sequence
// with it, as far as that third's time is not `on_path_ns`. Those that hold the job up together are
// quickened together. But a coupler follows whichever of them is last.
std::vector<double> gains_given(std::span<const ComponentLoad> loads, double elapsed_ns,
                                std::span<const double> on_path_ns) {
  std::vector<double> gains_ns(loads.size());
  for (std::size_t mended = 0; mended < loads.size(); ++mended)
    gains_ns[mended] = std::min(loads[mended].work_ns, most_held_up_ns(loads, elapsed_ns, mended));
  for (std::size_t other = 0; other < loads.size(); ++other) {
    const auto lasting_ns = [&](std::size_t awaited) {
      const double wait_ns = loads[other].waits_ns[awaited];
      if (wait_ns < kInSequenceShare * loads[awaited].work_ns) return 0.0;
      return loads[awaited].serves ? wait_ns : std::max(wait_ns - on_path_ns[awaited], 0.0);
    };
    double slack_ns = elapsed_ns - loads[other].own_ns;
    for (std::size_t awaited = 0; awaited < loads.size(); ++awaited)
      slack_ns -= lasting_ns(awaited);
    for (std::size_t mended = 0; mended < loads.size(); ++mended) {
      if (mended == other) continue;
      gains_ns[mended] = std::min(gains_ns[mended], std::max(slack_ns + lasting_ns(mended), 0.0));
    }
  }
  return gains_ns;
}

}  // namespace

// The first round finds who is on the job's critical path at all.
std::vector<double> component_gains_ns(std::span<const ComponentLoad> loads, double elapsed_ns) {
  const std::vector<double> all_ns(loads.size(), elapsed_ns);
  return gains_given(loads, elapsed_ns, gains_given(loads, elapsed_ns, all_ns));
}

double gain_beside_server_ns(double gain_ns, const ComponentLoad& model,
                             const ComponentLoad& server, double lead_in_ns, double elapsed_ns) {
  const double left = std::max(1 - gain_ns / std::max(model.own_ns, 1.0), 0.0);
  return std::clamp(elapsed_ns - server.own_ns - left * lead_in_ns, 0.0, gain_ns);
}

}  // namespace lastin::query
