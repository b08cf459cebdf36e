#include "query/read/steps.h"

#include <algorithm>
#include <map>
#include <queue>
#include <utility>

#include "query/read/sweep.h"
#include "query/steps/derived_steps.h"

namespace lastin::query {
namespace {

// Sorts the worst first, and of equals the earliest.
struct Rank {
  Nanos score = 0;
  Generation generation{};
  bool operator<(const Rank& other) const {
    return score != other.score ? score > other.score : generation < other.generation;
  }
};

// A span not yet opened, in which no step ranks ahead of `best`.
struct Lead {
  Rank best;
  Span span;
  int level = kEntriesOnly;  // At which to open it.
  bool operator<(const Lead& other) const { return other.best < best; }
};

// Opens spans in the order of the best that they could hold, and stops when none could get in.
class Search {
 public:
  Search(const Source& source, const CauseFilter& filter, std::size_t limit)
      : source_(source), filter_(filter), limit_(limit) {
    for (const HostInfo& host : source.run->hosts) {
      if (host.name == filter.host) on_host_.add(host.nodes);
    }
  }

  std::vector<RankedStep> run(Span settled) {
    Sweep sweep{.part = by_node() ? SummaryPart::nodes : SummaryPart::cells_and_ops,
                .walked_only = filter_.any(),
                .saved = [&](const Record& record) { consider(record); },
                .summary =
                    [&](const Summary& summary) {
                      filter_.any() ? add_blamed(summary) : add_cells(summary);
                    }};
    if (filter_.on_path) {  // Summaries do not bound one step's time in an op.
      sweep = {kEntriesOnly, Detail::with_chains};
      sweep.saved = [&](const Record& record) { consider(with_path_as_cause(record)); };
    }
    sweep.run(source_, settled);
    while (!leads_.empty() && gets_in(leads_.top().best)) {
      for (const Lead& lead : next_leads()) {
        sweep.level = lead.level;
        if (gets_in(lead.best)) sweep.run(source_, lead.span);
      }
    }
    std::vector<RankedStep> steps;
    steps.reserve(found_.size());
    for (auto& [rank, step] : found_) steps.push_back(std::move(step));
    return steps;
  }

 private:
  // The best. Where steps must be worked out, those that are likely to follow it too, so that all
  // cores can do that.
  std::vector<Lead> next_leads() {
    const std::size_t most = source_.derived ? std::min(reading_threads(), limit_) : 1;
    std::vector<Lead> leads;
    std::vector<Generation> steps;
    for (; leads.size() < most && !leads_.empty() && gets_in(leads_.top().best); leads_.pop()) {
      const Lead& lead = leads.emplace_back(leads_.top());
      if (lead.level == kEntriesOnly && !lead.span.empty()) steps.push_back(lead.span.last());
    }
    if (steps.size() > 1) source_.derived->prepare(steps);
    return leads;
  }

  [[nodiscard]] bool by_node() const {
    return filter_.node || filter_.host || !filter_.except.empty();
  }
  [[nodiscard]] bool fits(NodeId node) const {
    return filter_.node.value_or(node) == node && !filter_.except.contains(node) &&
           (!filter_.host || on_host_.contains(node));
  }
  [[nodiscard]] bool fits(CauseKind kind, const Label& op) const {
    return filter_.kind.value_or(kind) == kind &&
           (!filter_.op || (kind == CauseKind::op && op.name() == *filter_.op)) &&
           (!filter_.among_ops || (kind == CauseKind::op && filter_.among_ops(op)));
  }
  [[nodiscard]] bool fits(const Cause& cause) const {
    return (!by_node() || (cause.charged_to_node() && fits(cause.node))) &&
           fits(cause.kind, cause.op);
  }
  [[nodiscard]] bool gets_in(Rank rank) const {
    return found_.size() < limit_ || rank < found_.rbegin()->first;
  }

  [[nodiscard]] Record with_path_as_cause(Record record) const {
    record.cause.reset();
    record.other_causes.clear();
    record.chains.resize(1);
    const std::vector<Chain> chains = std::exchange(record.chains, {});
    for (const Link& link : chains[0].links) {
      if (!fits(CauseKind::op, link.op) || !fits(link.node)) continue;
      if (!record.cause) record.cause = {.node = link.node, .peer = link.node, .op = link.op};
      record.cause->duration_ns = add_times(record.cause->duration_ns, link.duration_ns);
    }
    return record;
  }

  void consider(const Record& record) {
    const Cause* shown = record.cause && !filter_.any() ? &*record.cause : nullptr;
    Rank rank{beyond_usual_ns(record), record.generation};
    if (filter_.any()) {
      std::map<std::uint64_t, Nanos> by_op_ns;
      record.each_cause([&](const Cause& cause) {
        if (!fits(cause)) return;
        if (filter_.among_ops)
          by_op_ns[cause.op.hash()] = std::max(by_op_ns[cause.op.hash()], cause.excess_ns());
        if (shown == nullptr || cause.excess_ns() > shown->excess_ns()) shown = &cause;
      });
      if (shown == nullptr) return;
      rank.score = filter_.among_ops ? 0 : shown->excess_ns();
      for (const auto& [op, excess_ns] : by_op_ns) rank.score = add_times(rank.score, excess_ns);
    }
    if (!gets_in(rank)) return;
    found_.emplace(rank, RankedStep{rank.score, record,
                                    shown != nullptr ? std::optional(*shown) : std::nullopt});
    if (found_.size() > limit_) found_.erase(std::prev(found_.end()));
  }

  void add(const Lead& lead) {
    if (gets_in(lead.best)) leads_.push(lead);
  }

  // Above level 0 a lead is a whole child, so that its summary can be used.
  void add_cells(const Summary& summary) {
    const Block block = summary.block;
    const std::size_t group = block.level == 0 ? 1 : kBlockCells / kBlockChildren;
    for (std::size_t first = 0; first < kBlockCells; first += group) {
      std::optional<Rank> best;
      for (std::size_t i = first; i < first + group; ++i) {
        const Rank rank{summary.cells[i].beyond_ns, summary.cells[i].most_beyond};
        if (summary.cells[i].saved > 0 && (!best || rank < *best)) best = rank;
      }
      const Span span{span_of(block, first).from, span_of(block, first + group - 1).end};
      if (best) add({*best, span, block.level - 1});
    }
  }

  void add_blamed(const Summary& summary) {
    Blame nodes;
    Blame ops;
    for (const NodeTally& tally : summary.tallies.nodes) {
      if (fits(tally.node)) nodes.merge(tally.blame);
    }
    Nanos together_ns = 0;
    for (const OpTally& tally : summary.tallies.ops) {
      if (tally.blame.steps == 0 || !fits(tally.kind, tally.op)) continue;
      ops.merge(tally.blame);
      together_ns = add_times(together_ns, std::max<Nanos>(tally.blame.worst.excess_ns, 0));
    }
    if (!by_node()) nodes = ops;
    if (nodes.steps == 0 || ops.steps == 0) return;
    const Rank best = filter_.among_ops ? Rank{together_ns, ops.first}
                                        : std::max(Rank{nodes.worst.excess_ns, nodes.worst_at},
                                                   Rank{ops.worst.excess_ns, ops.worst_at});
    const Span blamed = Span{nodes.first, nodes.last + 1}.within({ops.first, ops.last + 1});
    if (summary.block.level == 0 || blamed.size() < Block::size_at(0) / 4) {
      add({best, blamed.within(span_of(summary.block))});
    } else {
      add({best, span_of(summary.block), summary.block.level - 1});
    }
  }

  const Source& source_;
  const CauseFilter& filter_;
  std::size_t limit_;
  NodeSet on_host_;
  std::priority_queue<Lead> leads_;
  std::map<Rank, RankedStep> found_;
};

std::optional<Generation> nearest_slow(const Source& source, Span span, int level,
                                       Direction direction) {
  // Cells do not count a step that jitter explains, which took over a tenth longer all the same.
  const auto may_be_slow = [&](const Cell& cell) {
    return cell.slow > 0 ||
           (source.log.holds_steps() && cell.saved > 0 && cell.beyond_ns > cell.min_ns / 11);
  };
  std::vector<Lead> leads;  // Single generations, and spans that may have one.
  const Sweep sweep{.level = level,
                    .part = SummaryPart::cells_and_ops,
                    .saved =
                        [&](const Record& record) {
                          if (is_over_a_tenth_longer(record))
                            leads.push_back({{}, {record.generation, record.generation + 1}});
                        },
                    .summary =
                        [&](const Summary& summary) {
                          if (std::ranges::any_of(summary.cells, may_be_slow))
                            leads.push_back({{}, span_of(summary.block), summary.block.level - 1});
                        }};
  sweep.run(source, span);
  if (direction == Direction::back) std::ranges::reverse(leads);
  for (const Lead& lead : leads) {
    if (lead.span.size() == 1) return lead.span.from;
    if (const auto found = nearest_slow(source, lead.span, lead.level, direction)) return found;
  }
  return {};
}

}  // namespace

std::vector<RankedStep> worst_steps(const Source& source, Span settled, const CauseFilter& filter,
                                    std::size_t limit) {
  return limit == 0 ? std::vector<RankedStep>() : Search(source, filter, limit).run(settled);
}

std::optional<Generation> next_slow(const Source& source, Generation from, Direction direction) {
  const Window window = resolve(source, {});
  const bool forward = direction == Direction::forward;
  const Span side = forward ? Span{from + 1, window.settled.end} : Span{window.settled.from, from};
  const auto found = nearest_slow(source, side.within(window.settled), kTopLevel, direction);
  if (!found && forward && !window.doubt.empty()) throw Unsure(window.doubt);
  return found;
}

}  // namespace lastin::query
