// Rankings: the slowest steps, and the nodes, hosts, ops, links and files that cost the most time.
#pragma once

#include <map>
#include <span>

#include "query/costs/standing.h"
#include "query/read/json.h"
#include "query/read/steps.h"

namespace lastin::query {

inline constexpr std::uint64_t kMaxTopRows = 10'000;

enum class By : std::uint8_t { step, node, host, op, link, file };

// These take the words that JSON and flags use, and throw BadInput for any other.
By parse_by(std::string_view word);
CauseKind parse_cause_kind(std::string_view text);

struct TopOptions {
  By by = By::step;
  Range range;
  CauseFilter filter;  // By step only.
  std::uint64_t limit = 10;
  std::optional<std::string> routine;  // See routine_top.h.
};

struct Ranking : Listing<Json> {
  Nanos uncharged_ns = 0;  // The excess that no node is charged for. Not by step.
  // By node: the one with most `all_standing_ns`, if most of that was hidden and so its row, if
  // any, does not show it. {node, all_standing_ns, lost_ns, and of its largest part op and
  // excess_ns, which is that of one run}.
  Json hidden_leader;
  // By node, for one barrier: when it had its standing_ns and drift_ns, in proportion.
  std::map<NodeId, std::vector<Spell>> spells;
  std::size_t unjudged_ops = 0;  // See Standing.
  Unexamined unexamined;         // Of the barrier on which they lost most. Not by step.
  std::string pace;              // Of a coupled job, and not by step: see coupling.h.
  std::string shared_host;       // By link: the one that is at fault in nearly all, if any.
  bool in_routine = false;       // Its nodes or hosts have the rows of routine_top.h.
};

// {rows, doubt, uncharged_ns}, and where they apply pace, shared_host, unjudged_ops and
// unexamined: {generations, beyond_ns}.
inline Json ranking_json(const Ranking& ranking) {
  Json answer = rows_json(ranking);
  answer["uncharged_ns"] = ranking.uncharged_ns;
  if (!ranking.pace.empty()) answer["pace"] = ranking.pace;
  if (!ranking.shared_host.empty()) answer["shared_host"] = ranking.shared_host;
  if (ranking.unjudged_ops > 0) answer["unjudged_ops"] = ranking.unjudged_ops;
  if (const auto [generations, beyond_ns] = ranking.unexamined; generations > 0)
    answer["unexamined"] = {{"generations", generations}, {"beyond_ns", beyond_ns}};
  return answer;
}

// Worst first, over one or more barriers of one run (open_barriers).
//
// By step: {run, barrier, generation, duration_ns, usual_ns, verdict, ready_last (the best
// estimate), cause: null | {kind, node, peer, host, op, source, duration_ns, typical_ns,
// excess_ns, scope}}.
//
// By link: {run, hosts (a pair), host (the one at fault, or null), and for the barrier that it cost
// most: lost_ns, uncharged_ns (to no node), generations (that it held up), barrier, share, first,
// last and worst, as below}.
//
// By file: {run, file, and for the barrier that it cost most: nodes ("0-15"), lost_ns, steps,
// barrier, share, first, last and worst}.
//
// Otherwise {run, then node and host | host and nodes ("0-15") | kind, op and source (null but for
// kind "op"), then lost_ns (the sum of its excess, each delay once: removing it would gain up to
// that), steps (that it was a cause of), and for the barrier that it cost most: barrier, of_steps
// (all saved), share (of that barrier's time, 0 to 1), pattern: "always"|"recurring"|"one-off",
// first, last, worst: {generation, kind, node, op, excess_ns, scope}}. Then come standing_ns and
// drift_ns, the parts of lost_ns that are in no record's causes (standing.h). Where those are most
// of it, the pattern can be "drift" too, and `worst` is the mean run of their op, with `usual`
// true. For drift it has early_ns and late_ns too: what a run took at first, and at last.
//
// A node's row has gain_ns, an estimate of what mending it alone would gain (shadow.h, slack.h).
// The node with most of that comes first, and the rest by lost_ns. It also has all_standing_ns:
// what it usually needed beyond its peers, summed over all its runs, on the path or not.
Ranking top(std::span<const Source> sources, const TopOptions& options);
// Its part for nodes, hosts and ops, which checks no option.
Ranking top_costs(std::span<const Source> sources, const TopOptions& options);
Ranking top_links(std::span<const Source> sources, const TopOptions& options);
Ranking top_files(std::span<const Source> sources, const TopOptions& options);
// For an MPI run's ranking by node or host. A row that is mostly slow messages says so. By host,
// those that no rank is charged for go to the host at fault, or else make a row with a null `host`,
// and `hosts`.
Ranking top_costs_with_links(std::span<const Source> sources, const TopOptions& options);

std::string top_links_text(const Ranking& ranking);
std::string top_files_text(const Ranking& ranking, std::string_view node_word);
std::string top_text(const Ranking& ranking, By by, std::string_view node_word);

}  // namespace lastin::query
