#include "agent/walk/seldom_work.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "agent/walk/path.h"

namespace lastin::agent {
namespace {

constexpr std::uint32_t kLeastPathSamples = 3;
constexpr std::uint32_t kPathSamplesToHalve = 32;
constexpr double kLeastSeldomNs = kMilli;
constexpr std::size_t kEnoughPeers = 4;

// Of one label.
struct SeldomOp {
  Label label;
  double path_ns = 0;
  double runs = 0;  // On the path.
  const SiteName* site = nullptr;
  double ranks_runs = 0;  // These two are of the rank that is being looked at.
  double ranks_ns = 0;
  double long_ns = 0;  // In the long runs that it made in this generation.
};
using SeldomOps = std::map<std::uint64_t, SeldomOp>;

// One rank's work in such ops.
struct SeldomTime {
  double sum_ns = 0;
  double most_ns = 0;  // In any one of them,
  Link mean_run;       // of which this is.

  void add(NodeId rank, const Label& op, double time_ns, double runs) {
    sum_ns += time_ns;
    if (time_ns <= most_ns) return;
    most_ns = time_ns;
    mean_run = {rank, op, {}, static_cast<Nanos>(time_ns / std::max(runs, 1.0))};
  }
};

// Which of those an op's work and call are. Ranks mostly number their ops alike, so one rank's
// serve the next.
struct Match {
  const OpKind* kind = nullptr;
  SeldomOp* work = nullptr;
  SeldomOp* call = nullptr;
};

// Calls take(index, kind) for each op that the rank has run.
void each_op_of(Rank& rank, auto take) {
  for (timeline::OpIndex index = rank.ops(); index > 0; --index) {
    if (rank.known_kind(index) != nullptr ||
        rank.reader().segment().ops[index].runs.load(std::memory_order_acquire) > 0) {
      take(index, *rank.op(index).kind);
    }
  }
}

// By their hashes, ascending.
std::vector<std::uint64_t> functions_on(const UsualPath& usual, Rank& rank) {
  std::vector<std::uint64_t> functions;
  each_op_of(rank, [&](timeline::OpIndex /*index*/, const OpKind& kind) {
    if (kind.to == nullptr || !usual.has(kind.work) || !usual.has(kind.call)) return;
    for (const SiteName::Frame& frame : kind.to->frames) {
      const auto place = std::ranges::lower_bound(functions, frame.function);
      if (place == functions.end() || *place != frame.function)
        functions.insert(place, frame.function);
    }
  });
  return functions;
}

// The lower one, so that a stall in one of two runs does not count.
std::uint64_t recent_median_ticks(const timeline::OpTotals& totals, std::uint64_t runs) {
  // Packing keeps the order. Counting takes no branch, where sorting would guess half of them
  // wrong.
  std::array<std::uint16_t, timeline::OpTotals::kRecent> packed{};
  packed.fill(UINT16_MAX);
  const std::size_t count = std::min(runs, packed.size());
  for (std::size_t i = 0; i < count; ++i)
    packed[i] = totals.recent[i].load(std::memory_order_relaxed);
  std::uint16_t median = 0;
  for (const std::uint16_t one : packed) {
    std::uint16_t shorter = 0;
    for (const std::uint16_t other : packed) shorter += other < one ? 1 : 0;
    median = std::max<std::uint16_t>(median, 2U * shorter < count ? one : 0);
  }
  return timeline::unpack_ticks(median);
}

// What the rank needs for as many runs of the ops as the path has. Fills in their sites.
SeldomTime work_of(Rank& rank, const Record& record, SeldomOps& ops, std::vector<Match>& matches,
                   const RunClock& clock) {
  const auto find = [&](const Label& label) {
    const auto found = ops.find(label.hash());
    return found != ops.end() ? &found->second : nullptr;
  };
  std::vector<std::pair<SeldomOp*, const timeline::OpTotals*>> works;
  each_op_of(rank, [&](timeline::OpIndex index, const OpKind& kind) {
    if (index >= matches.size()) matches.resize(index + 1);
    Match& match = matches[index];
    if (match.kind != &kind) match = {&kind, find(kind.work), find(kind.call)};
    if (match.call != nullptr) match.call->site = kind.to;
    if (match.work == nullptr) return;
    match.work->site = kind.to;
    __builtin_prefetch(works.emplace_back(match.work, &rank.reader().segment().ops[index]).second);
  });
  for (const auto& [op, totals] : works) {
    const std::uint64_t runs = totals->runs.load(std::memory_order_acquire);
    op->ranks_runs += static_cast<double>(runs);
    op->ranks_ns += static_cast<double>(runs) *
                    static_cast<double>(clock.length_ns(recent_median_ticks(*totals, runs)));
  }
  // Long runs are known one by one, so what the rank took in earlier generations does not count.
  const RunTime to{record.triggered_ns};
  for (const LaneHistory& lane : rank.lanes()) {
    for (const Stretch& run : lane.kept(to - record.duration_ns, to)) {
      if (run.call || run.op >= matches.size() || matches[run.op].work == nullptr) continue;
      const LostTime lost = lane.lost(run.from, run.to);
      matches[run.op].work->long_ns +=
          static_cast<double>(run.to - run.from - lost.ours_ns - lost.runnable_ns);
    }
  }
  record.each_cause([&](const Cause& known) {
    if (known.kind != CauseKind::op || !known.charged_to_node() || known.node != rank.id()) return;
    if (SeldomOp* op = find(known.op))
      op->long_ns = std::max(op->long_ns - static_cast<double>(known.excess_ns()), 0.0);
  });
  SeldomTime work;
  for (const auto& [op, totals] : works) {
    if (op->ranks_runs == 0) continue;
    const double mean_ns = op->ranks_ns / op->ranks_runs;
    const bool is_long = std::max(mean_ns, op->path_ns / std::max(op->runs, 1.0)) >= kLeastSeldomNs;
    work.add(rank.id(), op->label, is_long ? op->long_ns : op->runs * mean_ns, op->runs);
    op->ranks_runs = op->ranks_ns = 0;
  }
  for (auto& [hash, op] : ops) op.long_ns = 0;
  return work;
}

// The op that leads back into the loop also does the work of the usual op that ends there.
void take_off_usual_work(SeldomOps& ops, Rank& rank, const RunClock& clock) {
  std::map<const SiteName*, SeldomOp*> once_by_site;
  for (auto& [hash, op] : ops) {
    if (op.site != nullptr && op.runs < 2 && op.path_ns >= kLeastSeldomNs)
      once_by_site[op.site] = &op;
  }
  if (once_by_site.empty() || ops.size() < 2) return;
  each_op_of(rank, [&](timeline::OpIndex index, const OpKind& kind) {
    const auto found = once_by_site.find(kind.to);
    if (found == once_by_site.end() || ops.contains(kind.work.hash())) return;
    const timeline::OpTotals& totals = rank.reader().segment().ops[index];
    const std::uint64_t runs = totals.runs.load(std::memory_order_acquire);
    if (runs < kLeastPathSamples) return;
    const auto usual_ns = static_cast<double>(clock.length_ns(recent_median_ticks(totals, runs)));
    found->second->path_ns = std::max(found->second->path_ns - usual_ns, 1.0);
  });
}

// The outermost function that much of the time is in, and that no usual op's call is made from.
// Deep stacks lack their outer frames, so it need not be in all.
Label common_label(const SeldomOps& ops, std::span<const std::uint64_t> usual_functions) {
  struct Function {
    double path_ns = 0;
    std::size_t callees = 0;  // The most frames that were seen inside it.
    const SiteName::Frame* caller = nullptr;
  };
  double total_ns = 0;
  const SeldomOp* longest = &ops.begin()->second;
  std::map<std::string_view, Function> functions;
  for (const auto& [hash, op] : ops) {
    total_ns += op.path_ns;
    if (op.path_ns > longest->path_ns) longest = &op;
    for (std::size_t i = 0; op.site != nullptr && i < op.site->frames.size(); ++i) {
      const std::vector<SiteName::Frame>& frames = op.site->frames;
      if (std::ranges::binary_search(usual_functions, frames[i].function)) continue;
      Function& function = functions[frames[i].place.function];
      function.path_ns += op.path_ns;
      function.callees = std::max(function.callees, i);
      if (i + 1 < frames.size()) function.caller = &frames[i + 1];
    }
  }
  if (5 * longest->path_ns >= 4 * total_ns) return longest->label;
  std::erase_if(functions, [&](const auto& one) { return 3 * one.second.path_ns < total_ns; });
  const auto outermost =
      std::ranges::max_element(functions, {}, [](const auto& one) { return one.second.callees; });
  if (outermost == functions.end()) {
    return Label(fmt::format("{:.200} and others (seldom run)", longest->label.name()),
                 longest->label.source());
  }
  const SiteName::Frame* caller = outermost->second.caller;
  return Label(fmt::format("{:.200} (seldom run)", outermost->first),
               caller != nullptr ? source_of(caller->place) : "");
}

// The longest listed run of the same op on the same rank. If all are in the fold, or behind waits
// that the walk passed over, `run` is listed for them.
std::uint32_t link_like(const Link& run, Chain& chain) {
  const auto like_ns = [&](const Link& link) {
    return link.node == run.node && link.op == run.op ? link.duration_ns : -1;
  };
  const auto longest = std::ranges::max_element(chain.links, {}, like_ns);
  if (like_ns(*longest) >= 0) return static_cast<std::uint32_t>(longest - chain.links.begin());
  Fold& fold = chain.fold ? *chain.fold : chain.fold.emplace();
  fold.links -= std::min<std::uint64_t>(fold.links, 1);
  fold.total_ns -= std::min(fold.total_ns, run.duration_ns);
  chain.links.push_back(run);
  for (Link& link : std::span(chain.links).last(2)) {
    link.delayed_by = DelayedBy::folded;
    link.crossed.reset();
  }
  return static_cast<std::uint32_t>(chain.links.size() - 1);
}

// Keeps the causes worst first.
void insert_cause(Record& record, Cause cause) {
  if (record.cause && record.cause->excess_ns() < cause.excess_ns())
    std::swap(*record.cause, cause);
  if (!record.cause) return void(record.cause = std::move(cause));
  const auto place = std::ranges::upper_bound(record.other_causes, cause.excess_ns(),
                                              std::greater(), &Cause::excess_ns);
  record.other_causes.insert(place, std::move(cause));
}

}  // namespace

void UsualPath::learn(const PathShares& sample) {
  ++learnt_;
  for (const PathShare& share : sample.all()) {
    Seen& seen = seen_[share.op.hash()];
    if (std::exchange(seen.latest, learnt_) != learnt_) ++seen.samples;
  }
  if (++samples_ < kPathSamplesToHalve) return;
  samples_ /= 2;
  for (auto& [hash, seen] : seen_) seen.samples /= 2;
  std::erase_if(seen_, [](const auto& op) { return op.second.samples == 0; });
}

bool UsualPath::known() const { return samples_ >= kLeastPathSamples; }

bool UsualPath::has(const Label& op) const {
  const auto found = seen_.find(op.hash());
  return found != seen_.end() && 2 * found->second.samples >= samples_;
}

double SeldomWork::unexplained_ns(const Record& record) {
  auto left_ns =
      static_cast<double>(record.duration_ns - record.usual_ns.value_or(record.duration_ns));
  record.each_cause([&](const Cause& cause) { left_ns -= static_cast<double>(cause.excess_ns()); });
  return left_ns >= kLeastSeldomNs ? left_ns : 0;
}

// Others may run other code, and serve only if a member has no peer.
std::vector<Rank*> SeldomWork::ranks_to_compare() const {
  std::vector<Rank*> ranks;
  for (Rank& rank : ranks_.all()) {
    if (group_ == nullptr || group_->local.size() < 2 || group_->members.contains(rank.id()))
      ranks.push_back(&rank);
  }
  return ranks;
}

void SeldomWork::charge(const UsualPath& usual, Record& record, PathShares& shares) const {
  const double left_ns = unexplained_ns(record);
  if (!usual.known() || left_ns == 0) return;

  SeldomOps ops;
  std::map<NodeId, SeldomTime> by_rank;
  double seldom_ns = 0;
  for (const PathShare& share : shares.all()) {
    // A walk that has changed hosts has left its calls' names behind.
    if (share.path_ns <= 0 || share.op.name().empty() || usual.has(share.op)) continue;
    SeldomOp& op = ops.try_emplace(share.op.hash(), SeldomOp{share.op}).first->second;
    op.path_ns += share.path_ns;
    op.runs += share.runs;
    if (share.kind == PathKind::op && share.node != kNoRank)
      by_rank[share.node].add(share.node, share.op, share.path_ns, share.runs);
    seldom_ns += share.path_ns;
  }
  if (by_rank.empty() || seldom_ns < std::max(kLeastSeldomNs, left_ns / 10)) return;
  const auto busiest_so_far = [&] {
    const auto sum_ns = [](const auto& one) { return one.second.sum_ns; };
    return std::ranges::max_element(by_rank, {}, sum_ns)->second;
  };
  const Link on_path = busiest_so_far().mean_run;

  // A walk passes over short waits, so the rank that they were for may hardly be on the path.
  const std::vector<Rank*> compared = ranks_to_compare();
  std::vector<Match> matches;
  std::map<NodeId, double> local_ns;
  for (Rank* rank : compared) {
    const SeldomTime own = work_of(*rank, record, ops, matches, clock_);
    local_ns[rank->id()] = own.sum_ns;
    if (own.sum_ns > by_rank[rank->id()].sum_ns) by_rank[rank->id()] = own;
  }
  const SeldomTime most = busiest_so_far();
  const NodeId busiest = most.mean_run.node;
  std::vector<double> peers_ns;
  for (const auto& [rank, time_ns] : local_ns) {
    if (rank != busiest) peers_ns.push_back(time_ns);
  }
  // Then it cannot be told whether all ranks did alike.
  if (peers_ns.empty()) return;
  // In a coupled job most may run another program, so a few that did the work too are enough.
  std::ranges::sort(peers_ns, std::greater());
  const auto working = static_cast<std::size_t>(
      std::ranges::count_if(peers_ns, [](double time_ns) { return time_ns > 0; }));
  if (working >= kEnoughPeers) peers_ns.resize(working);
  const double peer_ns = peers_ns[(peers_ns.size() - 1) / 2];
  const double scale = std::min(left_ns / seldom_ns, 1.0);
  const double whole_ns = scale * seldom_ns;
  double own_ns = std::min(scale * (most.sum_ns - peer_ns), whole_ns);
  if (own_ns < std::max(whole_ns / 20, peer_ns / 2)) own_ns = 0;

  for (std::size_t i = 0; i < shares.all().size(); ++i) {
    const PathShare& listed = shares.all()[i];
    if (!ops.contains(listed.op.hash())) continue;
    PathShare& share = shares.at(listed.kind, listed.node, listed.op);
    if (share.kind == PathKind::op && share.node == busiest)
      share.caused_ns += share.path_ns * own_ns / most.sum_ns;
    share.path_ns *= 1 - scale;
    share.folded_ns *= 1 - scale;
  }
  take_off_usual_work(ops, *compared.front(), clock_);
  const Label label = common_label(ops, functions_on(usual, *compared.front()));
  Chain& chain = record.chains.front();
  const auto add = [&](CauseScope scope, const Link& run, double time_ns) {
    if (time_ns < 1) return;
    Cause cause{.node = run.node,
                .peer = run.node,
                .op = label,
                .duration_ns = static_cast<Nanos>(time_ns),
                .link = link_like(run, chain),
                .scope = scope};
    const Link& link = chain.links[*cause.link];
    if (link.activity && 2 * static_cast<double>(link.duration_ns) > whole_ns) {
      cause.state = link.activity->state;
      cause.stack = link.activity->stack;
    }
    insert_cause(record, std::move(cause));
  };
  add(CauseScope::node, most.mean_run, own_ns);
  add(CauseScope::all, on_path, whole_ns - own_ns);
  for (Link& link : chain.links) {
    if (link.unusual || !ops.contains(link.op.hash())) continue;
    link.unusual = true;
    link.typical_ns = 0;
  }
}

}  // namespace lastin::agent
