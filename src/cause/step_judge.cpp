#include "cause/step_judge.h"

#include <algorithm>

namespace lastin {
namespace {

// A part of a phase's excess that is smaller by this factor is not worth a cause.
constexpr Nanos kNegligiblePart = 50;
constexpr std::uint32_t kManyRuns = 16;

// Each op's runs on one node, as one cause with no typical time.
std::vector<CauseSum> ops_on(const Chain& chain) {
  std::vector<CauseSum> ops;
  for (std::uint32_t index = 0; const Link& link : chain.links) {
    add_cause(ops, {{.node = link.node,
                     .peer = link.node,
                     .op = link.op,
                     .duration_ns = link.duration_ns,
                     .link = index++,
                     .op_id = link.op_id}});
  }
  rank_causes(ops);
  return ops;
}

// For an op that fills the chain with runs that are each a little slow: whether other nodes' runs
// on it were so too. Nothing if it has none of theirs.
std::optional<CauseScope> scope_by_other_runs(const Chain& chain, const Cause& op,
                                              Nanos excess_ns) {
  std::vector<Nanos> others_ns;
  for (const Link& link : chain.links) {
    if (link.op == op.op && link.node != op.node) others_ns.push_back(link.duration_ns);
  }
  if (others_ns.empty()) return std::nullopt;
  std::ranges::sort(others_ns);
  const Nanos halfway_ns = (op.duration_ns - excess_ns / 2) / op.runs;
  return others_ns[(others_ns.size() - 1) / 2] < halfway_ns ? CauseScope::node : CauseScope::all;
}

// The node on which nearly all of a chain lies, although the chain passes through others.
std::optional<NodeId> busiest_of(const Chain& chain) {
  std::map<NodeId, Nanos> by_node;
  Nanos total_ns = 0;
  for (const Link& link : chain.links) {
    by_node[link.node] += link.duration_ns;
    total_ns += link.duration_ns;
  }
  for (const auto& [node, time_ns] : by_node) {
    if (by_node.size() > 1 && chain.fold && 5 * time_ns > 4 * total_ns) return node;
  }
  return std::nullopt;
}

}  // namespace

void StepJudge::learn(const Cause& cause) {
  if (cause.kind != CauseKind::op || !cause.charged_to_node()) return;
  if (cause.excess_ns() < kMilli || cause.excess_ns() < 4 * cause.typical_ns) return;
  lone_.insert_or_assign(std::string(cause.op.name()), cause.node);
}

// An op that outlasts the whole usual phase cannot have run like that in the usual step.
Nanos StepJudge::charge_long_ops(const Grown& grown, Nanos left_ns, std::vector<CauseSum>& causes) {
  const Record& record = *grown.phase->longest;
  const Nanos least_ns = grown.excess_ns() / kNegligiblePart;
  for (CauseSum& runs : ops_on(record.chains.front())) {
    Cause& op = runs.cause;
    if (op.duration_ns <= grown.usual.duration_ns) break;
    Nanos part_ns = op.duration_ns;
    Nanos margin_ns = record.margin_ns.value_or(0);
    record.each_cause([&](const Cause& known) {
      if (known.op != op.op) return;
      part_ns -= known.excess_ns();
      if (known.scope == CauseScope::node && known.node == record.ready_last)
        margin_ns -= known.excess_ns();
    });
    part_ns = std::min(part_ns, left_ns);
    if (part_ns <= least_ns) continue;
    left_ns -= part_ns;

    if (op.runs >= kManyRuns && grown.usual.runs > 0) {
      std::optional<CauseScope> scope = scope_by_other_runs(record.chains.front(), op, part_ns);
      if (op.node == record.ready_last && 2 * margin_ns > part_ns) scope = CauseScope::node;
      if (!scope) continue;
      op.scope = *scope;
      op.typical_ns = op.duration_ns - part_ns;
      add_cause(causes, {op});
      continue;
    }
    // The others are known to have waited for the arrival's own op, by its margin.
    Nanos own_ns = std::clamp<Nanos>(margin_ns, 0, part_ns);
    const bool like_the_arrival =
        op.op == record.chains.front().links.front().op && 2 * runs.worst_ns < op.duration_ns;
    if ((op.link != 0U && !like_the_arrival) || op.node != record.ready_last) {
      const auto lone = lone_.find(op.op.name());
      own_ns = lone != lone_.end() && lone->second == op.node ? part_ns : 0;
      if (lone != lone_.end() && own_ns == 0) lone_.erase(lone);
    }
    if (own_ns <= least_ns) own_ns = 0;
    if (10 * own_ns >= 9 * part_ns) own_ns = part_ns;
    for (const auto& [scope, time_ns] :
         {std::pair(CauseScope::node, own_ns), std::pair(CauseScope::all, part_ns - own_ns)}) {
      op.scope = scope;
      op.duration_ns = time_ns;
      if (time_ns > 0) add_cause(causes, {op});
    }
  }
  return left_ns;
}

std::vector<CauseSum> StepJudge::causes_of(const Grown& grown, NodeId on_path) {
  const StepPhase& phase = *grown.phase;
  std::vector<CauseSum> causes = phase.causes;
  Nanos left_ns = grown.excess_ns() - grown.moved_ns;
  for (const CauseSum& known : causes) left_ns -= known.cause.excess_ns();
  const bool walked = phase.longest != nullptr && !phase.longest->chains.empty();
  if (walked && left_ns > 0) left_ns = charge_long_ops(grown, left_ns, causes);
  if (phase.runs <= grown.usual.runs) return causes;

  if (grown.usual.runs > 0) {
    // The extra runs, at this step's own pace, less the delays that are known.
    const auto runs = static_cast<Nanos>(phase.runs);
    left_ns = std::min(left_ns, (grown.usual.duration_ns + left_ns) / runs *
                                    (runs - static_cast<Nanos>(grown.usual.runs)));
  }
  if (left_ns <= grown.excess_ns() / kNegligiblePart) return causes;
  const std::optional<NodeId> busiest =
      walked && grown.usual.runs == 0 ? busiest_of(phase.longest->chains.front()) : std::nullopt;
  add_cause(causes, {{.node = busiest.value_or(on_path),
                      .peer = busiest.value_or(on_path),
                      .op = grown.op,
                      .duration_ns = grown.usual.duration_ns + left_ns,
                      .typical_ns = grown.usual.duration_ns,
                      .scope = busiest ? CauseScope::node : CauseScope::all,
                      .runs = static_cast<std::uint32_t>(phase.runs)}});
  return causes;
}

}  // namespace lastin
