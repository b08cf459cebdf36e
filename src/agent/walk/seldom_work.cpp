#include "agent/walk/seldom_work.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "agent/walk/walker.h"
#include "base/link_kind.h"

namespace lastin::agent {
namespace {

constexpr std::uint32_t kLeastPathSamples = 3;
constexpr std::uint32_t kPathSamplesToHalve = 32;
// A host that is paused or cut off holds a record up for no longer.
constexpr Nanos kSeldomSurveyNs = 400 * kMilli;

// Of one label.
struct SeldomOp {
  Label label;
  double path_ns = 0;
  double runs = 0;  // On the path.
  const SiteName* site = nullptr;
};
using SeldomOps = std::map<std::uint64_t, SeldomOp>;

// The shares of a path whose ops are `wanted`.
struct SeldomShares {
  SeldomOps ops;
  double path_ns = 0;
  NodeSet ranks;
  std::map<NodeId, SeldomAnswer::Work> by_rank;
  SeldomAnswer::Work busiest;

  SeldomShares(const PathShares& shares, auto wanted) {
    for (const PathShare& share : shares.all()) {
      // A walk that has changed hosts has left its calls' names behind.
      if (share.path_ns < 1 || share.op.name().empty() || !wanted(share.op)) continue;
      SeldomOp& op = ops.try_emplace(share.op.hash(), SeldomOp{share.op}).first->second;
      op.path_ns += share.path_ns;
      op.runs += share.runs;
      path_ns += share.path_ns;
      if (share.kind != PathKind::op || share.node == kNoRank) continue;
      ranks.add(share.node);
      SeldomAnswer::Work& work = by_rank.insert({share.node, {share.node}}).first->second;
      work.add(share.op.hash(), static_cast<Nanos>(share.path_ns), std::llround(share.runs));
      if (work.sum_ns > busiest.sum_ns) busiest = work;
    }
  }

  // Empty if there is none.
  [[nodiscard]] NodeSet busiest_outside(const NodeSet& members) const {
    SeldomAnswer::Work most;
    for (const auto& [rank, work] : by_rank) {
      if (!members.contains(rank) && work.sum_ns > most.sum_ns) most = work;
    }
    return most.sum_ns > 0 ? NodeSet::of_range(most.rank, most.rank) : NodeSet();
  }

  [[nodiscard]] bool matter_in(double unexplained_ns) const {
    return !ranks.empty() && path_ns >= std::max<double>(kLeastSeldomNs, unexplained_ns / 10);
  }
};

bool is_nameless_wait(const PathShare& share) {
  return share.op.name().empty() &&
         (share.kind == PathKind::message || share.kind == PathKind::barrier);
}

// As far as this host's ranks have run the ops.
void find_sites(SeldomOps& ops, Ranks& host) {
  std::vector<const OpKind*> seen;  // By index, since ranks mostly number their ops alike.
  for (Rank& rank : host.all()) {
    each_op_of(rank, [&](timeline::OpIndex index, const OpKind& kind) {
      if (index >= seen.size()) seen.resize(index + 1);
      if (std::exchange(seen[index], &kind) == &kind) return;
      for (const Label* label : {&kind.work, &kind.call}) {
        if (const auto op = ops.find(label->hash()); op != ops.end()) op->second.site = kind.to;
      }
    });
  }
}

// By their hashes, ascending.
std::vector<std::uint64_t> functions_on(const UsualPath& usual, Rank& rank) {
  std::vector<std::uint64_t> functions;
  each_op_of(rank, [&](timeline::OpIndex /*index*/, const OpKind& kind) {
    if (kind.to == nullptr || !usual.has(kind.work)) return;
    for (const SiteName::Frame& frame : kind.to->frames) {
      const auto place = std::ranges::lower_bound(functions, frame.function);
      if (place == functions.end() || *place != frame.function)
        functions.insert(place, frame.function);
    }
  });
  return functions;
}

// The op that leads back into the loop also does the work of the usual op that ends there.
// Returns how much that is, of usual ops that the `path` lacks.
double take_off_usual_work(SeldomOps& ops, const UsualPath& usual, const PathShares& path,
                           Rank& rank, const RunClock& clock) {
  std::map<const SiteName*, SeldomOp*> once_by_site;
  for (auto& [hash, op] : ops) {
    if (op.label.name().starts_with(kTaskPrefix)) continue;  // All tasks end at one site.
    if (op.site != nullptr && op.runs < 2 && op.path_ns >= kLeastSeldomNs)
      once_by_site[op.site] = &op;
  }
  double moved_ns = 0;
  if (once_by_site.empty()) return moved_ns;
  each_op_of(rank, [&](timeline::OpIndex index, const OpKind& kind) {
    const auto found = once_by_site.find(kind.to);
    if (found == once_by_site.end() || !usual.has(kind.work)) return;
    const timeline::OpTotals& totals = rank.reader().segment().ops[index];
    const std::uint64_t runs = totals.runs.load(std::memory_order_acquire);
    if (runs < kLeastPathSamples) return;
    const auto usual_ns = static_cast<double>(clock.length_ns(recent_median_ticks(totals, runs)));
    const double taken_ns = std::min(usual_ns, found->second->path_ns - 1);
    found->second->path_ns -= taken_ns;
    if (std::ranges::count(path.all(), kind.work, &PathShare::op) == 0) moved_ns += taken_ns;
  });
  return moved_ns;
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

// On the link at which the path leaves the barrier's members, or else on its first.
void insert_unknown_cause(Record& record, const NodeSet& members, double time_ns) {
  std::vector<Link>& links = record.chains.front().links;
  auto link = std::ranges::adjacent_find(
      links, [&](const Link& /*later*/, const Link& one) { return !members.contains(one.node); });
  if (link == links.end()) link = links.begin();
  Cause cause = cause_of(CauseKind::unknown, *link, static_cast<Nanos>(time_ns));
  cause.link = static_cast<std::uint32_t>(link - links.begin());
  link->stalls.push_back({cause.kind, cause.node, cause.peer, cause.duration_ns});
  insert_cause(record, std::move(cause));
}

// Takes that part of each share that is `wanted` away, for a cause.
void take_from(PathShares& shares, double part, auto wanted) {
  for (const PathShare& listed : shares.all()) {
    if (!wanted(listed)) continue;
    PathShare& share = shares.at(listed.kind, listed.node, listed.op);
    share.path_ns *= 1 - part;
    share.folded_ns *= 1 - part;
  }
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

struct SeldomWork::Inquiry {
  std::shared_ptr<const SeldomQuestion> question;
  const UsualPath* usual = nullptr;
  RunTime due;
  std::optional<SeldomAnswer> answer;
};

std::shared_ptr<SeldomWork::Inquiry> SeldomWork::inquire(const UsualPath& usual,
                                                         const Record& record,
                                                         const PathShares& shares,
                                                         std::uint64_t generations) const {
  if (!usual.known()) return nullptr;
  const SeldomShares seldom(shares, [&](const Label& op) { return !usual.has(op); });
  if (!seldom.matter_in(unexplained_ns(record))) return nullptr;
  SeldomQuestion about{.members = group_->members,
                       .on_path = seldom.ranks,
                       .outsider = seldom.busiest_outside(group_->members),
                       .main_op = seldom.busiest.op,
                       .generations = generations};
  for (const auto& [hash, op] : seldom.ops) {
    about.ops[hash] = {static_cast<std::uint64_t>(std::llround(op.runs)),
                       static_cast<Nanos>(op.path_ns)};
  }
  record.each_cause([&](const Cause& known) {
    if (known.kind == CauseKind::op && known.charged_to_node())
      about.charged_ns[{known.node, known.op.hash()}] += known.excess_ns();
  });
  // Others may run other code, and serve only if the path has some, or a member has no peer.
  const bool of_all = about.members.size() < 2 || !about.on_path.without(about.members).empty();
  const RunTime to{record.triggered_ns};
  const Question question{
      .about = Question::About::seldom_work,
      .waiter = record.ready_last,
      .from = to - record.duration_ns,
      .to = to,
      .awaited = {{timeline::Action::progress, 0, of_all ? &surveys_.world() : group_}},
      .seldom = std::make_shared<const SeldomQuestion>(std::move(about))};
  auto inquiry = std::make_shared<Inquiry>(
      Inquiry{question.seldom, &usual, clock_.horizon() + kSeldomSurveyNs});
  const auto take = [inquiry](const Answer& answer) {
    if (answer.seldom) inquiry->answer = *answer.seldom;
  };
  surveys_.is_local(question) ? take(surveys_.answer(question))
                              : surveys_.ask(question, Stretch{}, take);
  return inquiry;
}

bool SeldomWork::awaits(const Inquiry& inquiry) const {
  return !inquiry.answer && clock_.horizon() < inquiry.due;
}

void SeldomWork::charge(const Inquiry& inquiry, Record& record, PathShares& shares) const {
  const SeldomAnswer answer = inquiry.answer.value_or(SeldomAnswer{});
  const auto is_asked = [&](const Label& op) { return inquiry.question->ops.contains(op.hash()); };
  const auto is_seldom = [&](const Label& op) {
    return inquiry.answer && is_asked(op) && !answer.regular.contains(op.hash());
  };
  const auto is_other = [&](const Label& op) { return is_asked(op) && !is_seldom(op); };
  // With one rank, it cannot be told whether all did alike.
  if (answer.sums.runs() + answer.idle_members + answer.idle_others > 1)
    charge_ops(*inquiry.usual, answer, is_seldom, is_other, record, shares);

  // Another model's regular ops came late, for a reason that the walk has not found.
  const SeldomShares others(shares, is_other);
  const double left_ns = unexplained_ns(record);
  if (left_ns == 0 || !others.matter_in(left_ns)) return;
  const double part = std::min(left_ns / others.path_ns, 1.0);
  take_from(shares, part, [&](const PathShare& share) { return is_other(share.op); });
  insert_unknown_cause(record, group_->members, part * others.path_ns);
}

void SeldomWork::charge_ops(const UsualPath& usual, const SeldomAnswer& answer,
                            const std::function<bool(const Label&)>& is_seldom,
                            const std::function<bool(const Label&)>& is_other, Record& record,
                            PathShares& shares) const {
  const double left_ns = unexplained_ns(record);
  SeldomShares seldom(shares, is_seldom);
  if (!seldom.matter_in(left_ns)) return;
  SeldomOps& ops = seldom.ops;
  const bool hidden =
      answer.busiest.sum_ns > seldom.busiest.sum_ns && ops.contains(answer.busiest.op);
  const SeldomAnswer::Work& busiest = hidden ? answer.busiest : seldom.busiest;
  const auto most_ns = static_cast<double>(busiest.sum_ns);

  // The waits for a rank on another host are part of its work.
  double nameless_ns = 0;
  for (const PathShare& share : shares.all())
    nameless_ns += is_nameless_wait(share) ? share.path_ns : 0;
  const double waited_ns = std::max(std::min(most_ns - seldom.path_ns, nameless_ns), 0.0);
  find_sites(ops, ranks_);
  Rank& member = ranks_.find(group_->local.front());
  const double moved_ns = take_off_usual_work(ops, usual, shares, member, clock_);
  const double within_ns = std::min(left_ns, seldom.path_ns + waited_ns - moved_ns);
  // What another model did of it before the generation began has put off its regular ops.
  const double others_ns =
      group_->members.contains(busiest.rank) ? 0 : SeldomShares(shares, is_other).path_ns;
  const double before_ns = std::clamp(std::min(most_ns, left_ns) - within_ns, 0.0, others_ns);
  const double whole_ns = within_ns + before_ns;
  // The usual op's time is only a median.
  if (moved_ns > 0 && whole_ns < std::max<double>(kLeastSeldomNs, moved_ns / 10)) return;
  const double scale = within_ns / (seldom.path_ns + waited_ns);
  const Blamed parts = split_excess(
      {.excess_ns = busiest.sum_ns, .peers = answer.peers_of(busiest.rank, group_->members)});
  const double charged_part = before_ns > 0 ? whole_ns / most_ns : scale;
  double own_ns = std::min(charged_part * static_cast<double>(parts.own_ns), whole_ns);
  // The ranks' times are estimates from their latest few runs.
  if (own_ns < std::max(whole_ns / 20, static_cast<double>(parts.common_ns) / 2)) own_ns = 0;

  for (const PathShare& share : shares.all()) {
    if (share.kind == PathKind::op && share.node == busiest.rank && is_seldom(share.op))
      shares.at(share.kind, share.node, share.op).caused_ns += share.path_ns * own_ns / most_ns;
  }
  take_from(shares, scale, [&](const PathShare& share) { return is_seldom(share.op); });
  if (waited_ns > 0) take_from(shares, scale * waited_ns / nameless_ns, is_nameless_wait);
  if (before_ns > 0) {
    take_from(shares, before_ns / others_ns,
              [&](const PathShare& share) { return is_other(share.op); });
  }
  const Label label = common_label(ops, functions_on(usual, member));
  Chain& chain = record.chains.front();
  const auto add = [&](CauseScope scope, const SeldomAnswer::Work& work, double time_ns) {
    if (time_ns < 1) return;
    const Link run{work.rank, ops.at(work.op).label, {}, work.run_ns};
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
      cause.file =
          SlowFile::of(link.activity->file.path, link.activity->file.part_ns(link.duration_ns),
                       static_cast<Nanos>(whole_ns));
    } else if (work.rank == answer.busiest.rank || own_ns == 0) {
      cause.state = answer.busiest.state;
    }
    insert_cause(record, std::move(cause));
  };
  add(CauseScope::node, busiest, own_ns);
  add(CauseScope::all, before_ns > 0 ? busiest : seldom.busiest, whole_ns - own_ns);
  for (Link& link : chain.links) {
    if (link.unusual || !ops.contains(link.op.hash())) continue;
    link.unusual = true;
    link.typical_ns = 0;
  }
}

}  // namespace lastin::agent
