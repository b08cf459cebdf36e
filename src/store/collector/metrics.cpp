#include "store/collector/metrics.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "store/writer/writer.h"

namespace lastin {

std::string metrics_text(const Reply& inspection, std::uint64_t strangers) {
  std::string text;
  const auto add = [&](std::string_view name, std::uint64_t value, std::string_view help) {
    text += fmt::format("# HELP lastin_{0} {1}\n# TYPE lastin_{0} {2}\nlastin_{0} {3}\n", name,
                        help, name.ends_with("_total") ? "counter" : "gauge", value);
  };
  const CollectorState& state = inspection.state;
  const Health health = inspection.health.value_or(Health{});
  const auto heard = [](const HeardHeartbeat& heartbeat) {
    return heartbeat.age_ns < kSilence && heartbeat.heartbeat.node != kLauncher;
  };
  add("ready", state.caught_up && inspection.problem.empty() ? 1 : 0,
      "1 if the collector has caught up and its disk takes writes.");
  add("peers_unheard", state.incarnations.size() - std::popcount(state.heard),
      "Peers that do not answer, or that it has not caught up from since it started.");
  add("writers", std::ranges::count_if(inspection.heartbeats, heard),
      "Writers that are sending now.");
  add("runs", health.runs, "Runs in the catalogue.");
  add("barriers", health.logs, "Barriers that it holds a copy of.");
  add("barriers_behind", health.logs_behind,
      "Barriers of which a peer was last seen to have more.");
  add("damaged_spots", health.damaged_spots, "Damage that has been found and not yet repaired.");
  add("disk_bytes", health.disk_bytes, "The size of its files.");
  add("generations_total", health.generations_stored, "Generations stored, saved or dropped.");
  add("repaired_entries_total", health.entries_repaired, "Damaged entries fetched again.");
  add("syncs_total", health.syncs, "Transactions synced to disk.");
  add("disk_failures_total", health.disk_failures, "Transactions that failed.");
  add("refused_connections_total", strangers, "Connections that ended without showing the key.");
  return text;
}

}  // namespace lastin
