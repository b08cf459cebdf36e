#include "query/costs/slack.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace lastin::query {
namespace {

// One that waits for less of another's work runs beside it, and would only begin earlier too.
constexpr double kInSequenceShare = 0.9;

double accounted_ns(const ComponentLoad& load) {
  return std::reduce(load.waits_ns.begin(), load.waits_ns.end(), load.own_ns);
}

// The longest that any other component waited for it, or for nobody that is known.
double most_held_up_ns(std::span<const ComponentLoad> loads, double elapsed_ns, std::size_t by) {
  double most_ns = loads.size() == 1 ? elapsed_ns : 0;
  for (const ComponentLoad& other : loads) {
    if (&other != &loads[by])
      most_ns = std::max(most_ns, other.waits_ns[by] + elapsed_ns - accounted_ns(other));
  }
  return most_ns;
}

// About how much of the job's critical path is each component's. A component's own path shows only
// the end of what kept it waiting, so the waits are followed on until they lead to nobody new.
// Those that end early wait for the one that needs longest.
std::vector<double> on_jobs_path_ns(std::span<const ComponentLoad> loads, double elapsed_ns) {
  constexpr int kRounds = 200;
  const auto longest = static_cast<std::size_t>(
      std::ranges::max_element(loads, {}, &ComponentLoad::own_ns) - loads.begin());
  std::vector<double> times_ns(loads.size(), elapsed_ns / static_cast<double>(loads.size()));
  for (int round = 0; round < kRounds; ++round) {
    std::vector<double> next_ns(loads.size());
    for (std::size_t i = 0; i < loads.size(); ++i) {
      const double whole_ns = std::max({accounted_ns(loads[i]), elapsed_ns, 1.0});
      const double share = times_ns[i] / whole_ns;
      for (std::size_t awaited = 0; awaited < loads.size(); ++awaited)
        next_ns[awaited] += share * loads[i].waits_ns[awaited];
      next_ns[i] += share * loads[i].own_ns;
      next_ns[longest] += share * (whole_ns - accounted_ns(loads[i]));
    }
    times_ns = std::move(next_ns);
  }
  for (double& time_ns : times_ns) time_ns = std::round(time_ns);
  return times_ns;
}

}  // namespace

// Each other component still needs its own time, and its waits for a third that runs in sequence
// with it, as far as that third's time is off the job's path. Those that hold the job up together
// are quickened together. But a coupler follows whichever of them is last.
std::vector<double> component_gains_ns(std::span<const ComponentLoad> loads, double elapsed_ns) {
  const std::vector<double> on_path_ns = on_jobs_path_ns(loads, elapsed_ns);
  std::vector<double> gains_ns(loads.size());
  for (std::size_t mended = 0; mended < loads.size(); ++mended)
    gains_ns[mended] = std::min(
        {loads[mended].work_ns, on_path_ns[mended], most_held_up_ns(loads, elapsed_ns, mended)});
  for (std::size_t other = 0; other < loads.size(); ++other) {
    const auto lasting_ns = [&](std::size_t awaited) {
      const double wait_ns = loads[other].waits_ns[awaited];
      if (wait_ns < kInSequenceShare * loads[awaited].work_ns) return 0.0;
      if (loads.size() > 2 && loads[other].has_head_start && loads[awaited].has_head_start)
        return 0.0;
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

double gain_beside_server_ns(double gain_ns, const ComponentLoad& model,
                             const ComponentLoad& server, double lead_in_ns, double elapsed_ns) {
  const double left = std::max(1 - gain_ns / std::max(model.own_ns, 1.0), 0.0);
  return std::clamp(elapsed_ns - server.own_ns - left * lead_in_ns, 0.0, gain_ns);
}

}  // namespace lastin::query
