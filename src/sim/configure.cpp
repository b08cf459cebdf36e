// Reads a workload's key "simulation".
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bit>

#include "replay/json_field.h"
#include "sim/replay.h"

namespace lastin::sim {
namespace {

constexpr double kMaxLinkUs = 1e6;
constexpr double kMaxTimeUs = 1e12;
constexpr std::size_t kMaxFaults = 1'000;
constexpr std::uint32_t kDefaultNodesPerHost = 32;

void read_length(const JsonField& object, std::string_view key, double most_us, Nanos& value) {
  if (const auto field = object.find(key)) value = field->length_ns(most_us);
}

void read_number(const JsonField& object, std::string_view key, double most, double& value) {
  if (const auto field = object.find(key)) value = field->number(0, most);
}

void read_period(const JsonField& object, std::string_view key, Nanos& value) {
  read_length(object, key, kMaxTimeUs, value);
  if (value < kMicro) object.get(key).fail("must be 1 or more");
}

void read_links(const JsonField& object, LinkConditions& links) {
  object.allow_keys({"uneven_us", "jitter_us", "send_us", "loss_percent", "duplicate_percent",
                     "reorder_percent", "reorder_us"});
  read_length(object, "uneven_us", kMaxLinkUs, links.uneven_ns);
  read_length(object, "jitter_us", kMaxLinkUs, links.jitter_ns);
  read_length(object, "send_us", kMaxLinkUs, links.send_ns);
  read_number(object, "loss_percent", 50, links.loss_percent);
  read_number(object, "duplicate_percent", 100, links.duplicate_percent);
  read_number(object, "reorder_percent", 100, links.reorder_percent);
  read_length(object, "reorder_us", kMaxLinkUs, links.reorder_ns);
}

void read_clocks(const JsonField& object, ClockConditions& clocks) {
  object.allow_keys({"wander_ppm_s", "wall_slew_ppm", "wall_step_us", "wall_step_every_us"});
  read_number(object, "wander_ppm_s", 1, clocks.wander_ppm_s);
  read_number(object, "wall_slew_ppm", 100'000, clocks.wall_slew_ppm);
  read_length(object, "wall_step_us", kMaxTimeUs, clocks.wall_step_ns);
  read_period(object, "wall_step_every_us", clocks.wall_step_every_ns);
}

void read_pauses(const JsonField& object, RandomPauses& pauses) {
  object.allow_keys({"up_to_us", "every_us"});
  read_period(object, "every_us", pauses.every_ns);
  const JsonField most = object.get("up_to_us");
  pauses.most_ns = most.length_ns(kMaxTimeUs);
  if (pauses.most_ns > pauses.every_ns / 2) most.fail("must be at most half of every_us");
}

Fault read_fault(const JsonField& object, std::uint32_t nodes) {
  constexpr std::array<std::string_view, 6> kKinds{"pause", "cut",    "slow",
                                                   "kill",  "vanish", "pause_in_send"};
  object.allow_keys({"kind", "node", "peer", "at_us", "us", "extra_us"});
  const JsonField name = object.get("kind");
  const auto* const kind = std::ranges::find(kKinds, name.text());
  if (kind == kKinds.end()) name.fail(fmt::format("must be one of {}", fmt::join(kKinds, ", ")));
  const auto node = [&](const JsonField& field) {
    return static_cast<NodeId>(field.whole(0, nodes - 1));
  };

  Fault fault{.kind = static_cast<FaultKind>(kind - kKinds.begin()),
              .node = node(object.get("node")),
              .from = {object.get("at_us").length_ns(kMaxTimeUs)}};
  switch (fault.kind) {
    case FaultKind::kill:
    case FaultKind::vanish:
      object.allow_keys({"kind", "node", "at_us"});
      return fault;
    case FaultKind::pause:
    case FaultKind::pause_in_send:
      object.allow_keys({"kind", "node", "at_us", "us"});
      break;
    case FaultKind::cut:
      object.allow_keys({"kind", "node", "peer", "at_us", "us"});
      break;
    case FaultKind::slow:
      fault.extra_ns = object.get("extra_us").length_ns(kMaxTimeUs);
      break;
  }
  fault.until = fault.from + object.get("us").length_ns(kMaxTimeUs);
  if (const auto peer = object.find("peer")) fault.peer = node(*peer);
  return fault;
}

std::vector<HostInfo> make_hosts(std::uint32_t nodes, std::uint32_t each) {
  std::vector<HostInfo> hosts;
  for (std::uint32_t first = 0; first < nodes; first += each) {
    hosts.push_back({fmt::format("sim{}", hosts.size()),
                     NodeSet::of_range(NodeId{first}, NodeId{std::min(first + each, nodes) - 1})});
  }
  return hosts;
}

void read_simulation(const JsonField& object, SimulationConfig& config) {
  object.allow_keys(
      {"links", "clocks", "pauses", "faults", "nodes_per_host", "ring_ops", "kept_triggers"});
  Conditions& conditions = config.conditions;
  if (const auto links = object.find("links")) read_links(*links, conditions.links);
  if (const auto clocks = object.find("clocks")) read_clocks(*clocks, conditions.clocks);
  if (const auto pauses = object.find("pauses")) read_pauses(*pauses, conditions.pauses);
  if (const auto faults = object.find("faults")) {
    for (std::size_t index = 0; index < faults->size(kMaxFaults); ++index) {
      conditions.faults.push_back(read_fault(faults->at(index), config.run.nodes));
    }
  }
  const auto each = object.find("nodes_per_host");
  config.run.hosts =
      make_hosts(config.run.nodes, each ? each->whole(1, kMaxNodes) : kDefaultNodesPerHost);
  for (const auto& [key, size] : {std::pair{"ring_ops", &config.node.ring_ops},
                                  std::pair{"kept_triggers", &config.node.kept_triggers}}) {
    if (const auto field = object.find(key)) {
      *size = field->whole(16, *size);
      if (!std::has_single_bit(*size)) field->fail("must be a power of two");
    }
  }
}

}  // namespace

SimulationConfig configure(const Workload& workload, const RunSettings& settings, Nanos link_ns) {
  SimulationConfig config{.run = {.nodes = workload.nodes},
                          .fan_in = settings.fan_in,
                          .node = {.profile = settings.profile,
                                   .workers = workload.workers,
                                   .tie_ns = settings.tie_ns,
                                   .node_timeout_ns = settings.node_timeout_ns,
                                   .stamp_period_ns = settings.stamp_period_ns,
                                   .buffer_records = settings.buffer_records},
                          .conditions = {.seed = workload.seed,
                                         .links = {.latency_ns = link_ns},
                                         .clocks = {.offset_ns = workload.largest_skew.offset_ns,
                                                    .drift_ppm = workload.largest_skew.rate_ppm}}};
  // Wrapped again, so that complaints give the whole path.
  const JsonDocument document(fmt::format(
      R"({{"simulation": {}}})", workload.simulation.empty() ? "{}" : workload.simulation));
  const JsonField root(document);
  read_simulation(root.get("simulation"), config);
  const ClockConditions& clocks = config.conditions.clocks;
  if (settings.transport != Transport::udp && clocks.offset_ns == 0 && clocks.drift_ppm == 0) {
    config.node.clock = ClockId{1};
  }
  return config;
}

}  // namespace lastin::sim
