#include "query/costs/rivals.h"

#include <set>

#include "query/costs/shadow.h"
#include "query/read/steps.h"

namespace lastin::query {
namespace {

constexpr std::size_t kMostRivals = 16;
constexpr std::size_t kMostCharged = 128;
constexpr std::size_t kMostDelaysRead = 256;

// The nodes with the highest scores above zero.
std::vector<std::size_t> foremost(std::span<const double> scores, std::size_t most) {
  std::vector<std::size_t> nodes;
  for (std::size_t node = 0; node < scores.size(); ++node) {
    if (scores[node] > 0) nodes.push_back(node);
  }
  most = std::min(most, nodes.size());
  std::ranges::partial_sort(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(most),
                            std::greater(), [&](std::size_t node) { return scores[node]; });
  nodes.resize(most);
  return nodes;
}

class RivalFinder {
 public:
  RivalFinder(const CriticalPath& path, std::span<const Span> spans, std::span<const OpVerdict> ops,
              std::span<const double> work_ns)
      : path_(path),
        spans_(spans),
        ops_(ops),
        work_ns_(work_ns),
        nodes_(work_ns.size() / spans.size()) {}

  [[nodiscard]] std::size_t nodes() const { return nodes_; }

  SliceLoads loads_in(std::size_t slice) {
    SliceLoads loads{.generations = static_cast<double>(spans_[slice].size())};
    std::vector<double> charged_ns(nodes_);
    std::vector<double> hidden_ns(nodes_);
    std::vector<double> delays_ns(nodes_);
    std::vector<double> busy_ns(nodes_);
    for (const OpVerdict& op : ops_) {
      SliceLoads::Op& all = loads.ops.emplace_back(SliceLoads::Op{op.common_ns[slice]});
      for (std::size_t node = 0; node < nodes_; ++node) {
        const OpLoad load = op_load(op, slice, node);
        all.path_runs += load.path_runs;
        charged_ns[node] += load.charged_ns;
        hidden_ns[node] += load.hidden_ns;
        delays_ns[node] += load.delays_ns;
      }
    }
    for (const std::size_t node : foremost(charged_ns, kMostCharged))
      loads.charged.push_back(node_load(slice, node));
    for (std::size_t node = 0; node < nodes_; ++node) {
      if (is_member(node)) busy_ns[node] = work_ns_[slice * nodes_ + node] - charged_ns[node];
    }
    if (loads.charged.empty()) return loads;
    std::set<std::size_t> rivals;
    for (const std::vector<double>* scores : {&hidden_ns, &delays_ns, &busy_ns})
      std::ranges::copy(foremost(*scores, kMostRivals), std::inserter(rivals, rivals.end()));
    for (const std::size_t node : rivals) loads.rivals.push_back(node_load(slice, node));
    if (loads.charged.size() > 1 && std::ranges::max(delays_ns) > 0)
      add_margins(slice, loads.charged);
    return loads;
  }

 private:
  [[nodiscard]] bool is_member(std::size_t node) const {
    return path_.source().log.info.members.contains(static_cast<NodeId>(node));
  }

  // The most that a run needed beyond what is common, in the slices before and after.
  [[nodiscard]] std::optional<double> excess_around_ns(const OpVerdict& op, std::size_t slice,
                                                       std::size_t node) const {
    std::optional<double> most_ns;
    for (const std::size_t other : {slice - 1, slice + 1}) {
      if (other >= spans_.size()) continue;
      const RunSums& sums = op.table->cells[other * nodes_ + node];
      if (has_run(sums))
        most_ns = std::max(most_ns.value_or(0), sums.mean_ns() - op.common_ns[other]);
    }
    return most_ns;
  }

  [[nodiscard]] OpLoad op_load(const OpVerdict& op, std::size_t slice, std::size_t node) const {
    const std::size_t cell = slice * nodes_ + node;
    const RunSums& sums = op.table->cells[cell];
    OpLoad load{sums.runs, sums.path_runs};
    if (!has_run(sums)) return load;
    const double common_ns = op.common_ns[slice];
    load.charged_ns = sums.caused_ns;
    // Other probes book the wait before a run.
    if (path_.source().run->mpi) load.with_wait_ns = (sums.work_ns + sums.wait_ns) / sums.runs;
    const double on_path = std::min(load.path_runs, load.runs);
    if (!op.slow[cell] || sums.usual_ns() < common_ns) {
      load.offset_ns = sums.usual_ns() - common_ns;
      load.uncharged_ns = on_path * load.offset_ns;
      return load;
    }
    load.charged_ns += slowness_ns(sums, common_ns);
    load.uncharged_ns = std::max(on_path * (sums.mean_ns() - common_ns) - load.charged_ns, 0.0);
    const double off_path_ns =
        std::max(sums.work_ns - sums.runs * common_ns - load.charged_ns, 0.0);
    load.around_ns = excess_around_ns(op, slice, node);
    load.hidden_ns = off_path_ns;
    if (load.around_ns)
      load.hidden_ns = std::clamp(*load.around_ns * (load.runs - load.path_runs), 0.0, off_path_ns);
    load.delays_ns = off_path_ns - load.hidden_ns;
    return load;
  }

  [[nodiscard]] NodeLoad node_load(std::size_t slice, std::size_t node) const {
    const std::size_t cell = slice * nodes_ + node;
    NodeLoad load{.node = node, .other_ns = work_ns_[cell], .is_member = is_member(node)};
    for (const OpVerdict& op : ops_) {
      load.ops.push_back(op_load(op, slice, node));
      const RunSums& sums = op.table->cells[cell];
      load.other_ns -= sums.work_ns;
      if (op.slow[cell]) {
        load.shared_ns +=
            slowness_ns(sums, op.common_ns[slice]) - slowness_ns(sums, op.median_ns[slice]);
      }
    }
    return load;
  }

  // Totals do not tell which of a slice's delays hid a rival's, but the generations' margins do.
  void add_margins(std::size_t slice, std::span<NodeLoad> charged) {
    if (!slowest_) {
      const Source& source = path_.source();
      slowest_ = worst_steps(source, path_.span().within(resolve(source, {}).settled), {},
                             kMostDelaysRead);
    }
    for (const RankedStep& step : *slowest_) {
      const Record& record = step.record;
      const std::optional<Cause>& cause = record.cause;
      if (record.generation < spans_[slice].from || record.generation >= spans_[slice].end ||
          !cause || cause->kind != CauseKind::op || !cause->charged_to_node())
        continue;
      const auto own = std::ranges::find(charged, raw(cause->node), &NodeLoad::node);
      if (own == charged.end()) continue;
      const bool led = record.ready_last == cause->node && record.ties.empty();
      const Nanos lead_ns = led ? std::min(record.margin_ns.value_or(0), cause->excess_ns()) : 0;
      own->led_ns += static_cast<double>(lead_ns);
      // After an earlier op, the others may only have waited for it.
      if (cause->link == 0U && cause->runs == 1)
        own->tied_ns += static_cast<double>(cause->excess_ns() - lead_ns);
    }
  }

  const CriticalPath& path_;
  std::span<const Span> spans_;
  std::span<const OpVerdict> ops_;
  std::span<const double> work_ns_;
  std::size_t nodes_;
  std::optional<std::vector<RankedStep>> slowest_;
};

}  // namespace

std::vector<double> sum_shadows_ns(const CriticalPath& path, std::span<const Span> spans,
                                   std::span<const OpVerdict> ops,
                                   std::span<const double> work_ns) {
  RivalFinder finder(path, spans, ops, work_ns);
  std::vector<double> sums_ns(finder.nodes());
  for (std::size_t slice = 0; slice < spans.size(); ++slice) {
    const SliceLoads loads = finder.loads_in(slice);
    const std::vector<double> of_slice_ns = shadows_ns(loads);
    for (std::size_t i = 0; i < of_slice_ns.size(); ++i)
      sums_ns[loads.charged[i].node] += of_slice_ns[i];
  }
  return sums_ns;
}

}  // namespace lastin::query
