#include "steps/step_judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <utility>

#include "base/link_kind.h"
#include "blame/split.h"
#include "steps/chain_loops.h"

namespace lastin {
namespace {

// A part of a phase's excess that is smaller by this factor is not worth a cause.
constexpr Nanos kNegligiblePart = 50;
constexpr std::uint32_t kManyRuns = 16;
constexpr std::size_t kLeastUsualPaths = 3;
// Within one part in this many, `why` says that a step took about as long as usual.
constexpr Nanos kUsualLengthPart = 50;
// If under one part in this many is left of a cause, that is the step's jitter.
constexpr Nanos kLeastRemainderPart = 10;
// A generation up to this long may be nothing but its collective.
constexpr Nanos kBareCollectiveNs = 50 * kMicro;
// So many lone runs, and one in so many, are more than a few pauses would make.
constexpr std::uint64_t kLeastLoneRuns = 4;
constexpr std::uint64_t kOneLoneRunIn = 8;

// Each op's runs on one node, as one cause with no typical time.
std::vector<CauseSum> ops_on(const Chain& chain) {
  std::vector<CauseSum> ops;
  for (std::uint32_t index = 0; const Link& link : chain.links) {
    Cause run{.node = link.node,
              .peer = link.node,
              .op = link.op,
              .duration_ns = link.duration_ns,
              .link = index++,
              .op_id = link.op_id};
    if (link.activity) {
      run.state = link.activity->state;
      run.stack = link.activity->stack;
      run.file = link.activity->file;
    }
    add_cause(ops, {std::move(run)});
  }
  rank_causes(ops);
  return ops;
}

// For an op that fills the chain with runs that are each a little slow: what other nodes would have
// lost in as many of their runs on it. Nothing if it has none of theirs.
std::optional<PeerExcess> peers_on(const Chain& chain, const Cause& op, Nanos excess_ns) {
  std::vector<Nanos> others_ns;
  for (const Link& link : chain.links) {
    if (link.op == op.op && link.node != op.node)
      others_ns.push_back(link.duration_ns * op.runs - (op.duration_ns - excess_ns));
  }
  if (others_ns.empty()) return std::nullopt;
  return PeerExcess::of(std::move(others_ns));
}

// By how much the peers that the walk looked at were done with those runs sooner.
Nanos lead_on_peers_ns(const Record& record, const Cause& op) {
  const Link& worst = record.chains.front().links[op.link.value_or(0)];
  if (!worst.activity || !worst.activity->peers_ns) return 0;
  Nanos lead_ns = op.duration_ns - *worst.activity->peers_ns * op.runs;
  record.each_cause([&](const Cause& known) {
    if (known.op == op.op && known.node == op.node && known.scope == CauseScope::node)
      lead_ns -= known.excess_ns();
  });
  return lead_ns;
}

// Or all other ranks, if the last arrived from them. `margin_ns` is what is left of the record's,
// once its causes have theirs.
Nanos others_lead_ns(const Record& record, const CauseSum& runs, Nanos margin_ns) {
  const Cause& op = runs.cause;
  const bool like_the_arrival =
      op.op == record.chains.front().links.front().op && 2 * runs.worst_ns < op.duration_ns;
  if ((op.link == 0U || like_the_arrival) && op.node == record.ready_last) return margin_ns;
  return lead_on_peers_ns(record, op);
}

// A part that is too small for a cause goes with the other.
Blamed split_for_causes(const Lateness& late, Nanos least_own_ns) {
  Blamed parts = split_excess(late);
  if (parts.own_ns <= least_own_ns) parts.common_ns += std::exchange(parts.own_ns, 0);
  if (parts.common_ns <= late.excess_ns / kLeastRemainderPart)
    parts.own_ns += std::exchange(parts.common_ns, 0);
  return parts;
}

// The node on which nearly all of a chain lies.
std::optional<NodeId> busiest_of(const Chain& chain) {
  std::map<NodeId, Nanos> by_node;
  Nanos total_ns = 0;
  for (const Link& link : chain.links) {
    by_node[link.node] += link.duration_ns;
    total_ns += link.duration_ns;
  }
  for (const auto& [node, time_ns] : by_node) {
    if (5 * time_ns > 4 * total_ns) return node;
  }
  return std::nullopt;
}

bool passes_through_others(const Chain& chain) {
  return std::ranges::adjacent_find(chain.links, std::not_equal_to(), &Link::node) !=
         chain.links.end();
}

Nanos sum_of_excess_ns(std::span<const CauseSum> causes) {
  Nanos sum_ns = 0;
  for (const CauseSum& known : causes) sum_ns += known.cause.excess_ns();
  return sum_ns;
}

bool is_in_call(const Label& op) { return kind_of_name(op.name()) == LinkKind::wait; }

bool is_outsider(NodeId node, const StepJudge::Facts& step) {
  return !step.members.empty() && !step.members.contains(node);
}

Nanos outsiders_work_ns(const Chain& chain, const StepJudge::Facts& step) {
  Nanos sum_ns = 0;
  for (const Link& link : chain.links)
    sum_ns += is_outsider(link.node, step) && !is_in_call(link.op) ? link.duration_ns : 0;
  return sum_ns;
}

// What a leg waited beyond the usual and those causes, in calls and for another component's work.
// No op of the step's own ranks can have that.
Nanos unexplained_waits_ns(const StepLeg& leg, std::span<const CauseSum> causes,
                           const StepJudge::Facts& step) {
  Nanos sum_ns = outsiders_work_ns(*leg.chain(), step);
  if (const auto paths = step.usual.paths_like(leg); sum_ns > 0 && !paths.empty()) {
    const Chain& usual = paths[(paths.size() - 1) / 2]->chains.front();
    sum_ns = usual.fold ? 0 : std::max<Nanos>(sum_ns - outsiders_work_ns(usual, step), 0);
  }
  for (const Link& link : leg.chain()->links)
    sum_ns += is_in_call(link.op) ? link.duration_ns - link.typical_ns.value_or(0) : 0;
  for (const CauseSum& known : causes) {
    if (is_in_call(known.cause.op) || is_outsider(known.cause.node, step))
      sum_ns -= known.cause.excess_ns();
  }
  return std::max<Nanos>(sum_ns, 0);
}

// The time on a chain of the ops that the usual step has too, without their delays.
Nanos usual_work_ns(const Chain& chain, const UsualStep& usual) {
  std::map<std::uint64_t, bool> is_usual;  // By the op's hash.
  Nanos sum_ns = 0;
  for (const Link& link : chain.links) {
    const auto [known, is_new] = is_usual.try_emplace(link.op.hash());
    if (is_new) known->second = !is_in_call(link.op) && usual.has_on_path(link.op);
    sum_ns +=
        known->second ? std::min(link.duration_ns, link.typical_ns.value_or(link.duration_ns)) : 0;
  }
  return sum_ns;
}

// What the ranks wait in such a generation anyway. Nothing if that was not saved.
std::optional<Nanos> usual_wait_ns(const StepLeg& leg, const UsualStep& usual) {
  // For a new leg, no more than the usual work in it can have made them.
  if (usual.part_like(leg).runs == 0) return usual_work_ns(*leg.chain(), usual);
  std::vector<Nanos> waits_ns;
  for (const Record* path : usual.paths_like(leg)) {
    if (path->mean_wait_ns) waits_ns.push_back(*path->mean_wait_ns);
  }
  if (waits_ns.size() < kLeastUsualPaths) return std::nullopt;
  std::ranges::sort(waits_ns);
  return waits_ns[waits_ns.size() / 2];
}

using TimesByOp = std::map<std::uint64_t, Nanos>;  // By the op's hash.

// A further call gives the usual op beside it another name, and that one is known by its length.
// Takes those out of `added`, and returns the time of the usual ops that were not found so.
Nanos take_out_renamed_ns(TimesByOp& added, const Chain& chain, const Chain& usual) {
  TimesByOp lacking;
  for (const Link& link : usual.links) {
    if (!is_in_call(link.op) && std::ranges::count(chain.links, link.op, &Link::op) == 0)
      lacking[link.op.hash()] += link.duration_ns;
  }
  Nanos moved_ns = 0;
  for (const auto& [hash, length_ns] : lacking) {
    const auto off_ns = [usual_ns = length_ns](const auto& op) {
      return std::abs(op.second - usual_ns);
    };
    const auto renamed = std::ranges::min_element(added, {}, off_ns);
    if (renamed != added.end() && off_ns(*renamed) <= length_ns / kLeastRemainderPart) {
      added.erase(renamed);
    } else {
      moved_ns += length_ns;
    }
  }
  return moved_ns;
}

struct AddedOps {
  TimesByOp times_ns;
  bool last_ran_alone = false;  // All other ranks waited for nearly all of the path's last op.
};

// A generation that ends with another op than usual was held only against its like, so its walk
// has found nothing seldom in it. This is what the ops that the usual path lacks have added.
AddedOps added_ops(const StepLeg& leg, const StepJudge::Facts& step) {
  const Record& record = *leg.longest;
  const Chain& chain = *leg.chain();
  const std::vector<const Record*> paths = step.usual.paths_like(leg);
  if (leg.runs > 1 || chain.fold || chain.links.empty() || paths.size() < kLeastUsualPaths)
    return {};
  const Label& last = chain.links.front().op;
  const Record& usual = *paths[(paths.size() - 1) / 2];
  // Two ops can have one name, so what the generation was held against tells too.
  const bool had_own_usual =
      record.mean_wait_ns &&
      StepJudge::grew(record.usual_ns.value_or(record.duration_ns), usual.duration_ns);
  if (usual.chains.front().fold || is_in_call(last) ||
      (step.usual.has_on_path(last) && !had_own_usual))
    return {};
  TimesByOp added;
  for (const Link& link : chain.links) {
    if (!is_in_call(link.op) && !is_outsider(link.node, step) && !step.usual.has_on_path(link.op))
      added[link.op.hash()] += link.duration_ns;
  }
  // A rank that any delay has reached runs the same ops later than the others, and so has a lead.
  Nanos lead_ns = record.margin_ns.value_or(0) - usual.margin_ns.value_or(0);
  record.each_cause([&](const Cause& known) {
    lead_ns -= fault_ns(known);
    if (const auto op = added.find(known.op.hash()); op != added.end())
      op->second -= known.excess_ns();
  });
  // Any of them may hold the usual work that was not found.
  const Nanos moved_ns = take_out_renamed_ns(added, chain, usual.chains.front());
  for (auto& [hash, time_ns] : added) time_ns -= moved_ns;
  const auto last_ns = added.find(last.hash());
  const bool alone = last_ns != added.end() && 4 * lead_ns > 3 * last_ns->second;
  if (alone) last_ns->second = std::min(last_ns->second, lead_ns);
  // Without the ranks' waits, the work of two ranks would pass for that of all.
  std::erase_if(added, [&](const auto& op) {
    return op.second < kLeastStepExcessNs ||
           !(record.mean_wait_ns || (alone && op.first == last.hash()));
  });
  return {std::move(added), alone};
}

// By how much the other ranks were done sooner with an op that `added` has, beyond what they would
// be anyway. Nothing if they may have waited for it in an exchange, unseen.
std::optional<Nanos> lead_in_added_op_ns(const Record& record, const Cause& op,
                                         const AddedOps& added) {
  if (op.link == 0U) return added.last_ran_alone ? op.duration_ns : 0;
  const Link& worst = record.chains.front().links[op.link.value_or(0)];
  if (!worst.activity || !worst.activity->peers_ns) return std::nullopt;
  const Nanos lead_ns = lead_on_peers_ns(record, op);
  if (2 * lead_ns < op.duration_ns) return 0;
  Nanos faults_ns = 0;
  record.each_cause([&](const Cause& known) { faults_ns += fault_ns(known); });
  return 2 * faults_ns < lead_ns ? std::optional(lead_ns) : std::nullopt;
}

// An unmarked step that ends with a further call has the work before that call, which otherwise
// counts for the next step.
Nanos next_steps_work_ns(const StepLeg& leg, const StepJudge::Facts& step) {
  const auto follows = [&](const StepLeg& other) {
    return other.first >= leg.first && step.usual.part(other.site).runs > 0;
  };
  if (leg.chain() == nullptr || std::ranges::any_of(step.legs, follows)) return 0;
  return usual_work_ns(*leg.chain(), step.usual);
}

void lower_excess(Cause& cause, Nanos to_ns) {
  if (to_ns < cause.excess_ns() / kLeastRemainderPart) to_ns = 0;
  if (cause.kind == CauseKind::op && cause.typical_ns > 0) {
    cause.typical_ns = cause.duration_ns - to_ns;
  } else {
    cause.duration_ns = cause.typical_ns + to_ns;
  }
}

// Lowers the causes until their sum is within `room_ns`. Ops that have no typical time go first,
// since all of their time was taken for excess.
void fit_causes(std::span<std::vector<CauseSum>* const> lists, Nanos room_ns) {
  Nanos over_ns = -std::max<Nanos>(room_ns, 0);
  for (const auto* list : lists) over_ns += sum_of_excess_ns(*list);
  for (const bool untimed : {true, false}) {
    if (over_ns <= 0) break;
    std::vector<Cause*> group;
    Nanos group_ns = 0;
    for (auto* list : lists) {
      for (CauseSum& known : *list) {
        if ((known.cause.kind == CauseKind::op && known.cause.typical_ns == 0) != untimed) continue;
        group_ns += group.emplace_back(&known.cause)->excess_ns();
      }
    }
    const double kept =
        group_ns > over_ns ? 1 - static_cast<double>(over_ns) / static_cast<double>(group_ns) : 0;
    for (Cause* cause : group)
      lower_excess(*cause, static_cast<Nanos>(kept * static_cast<double>(cause->excess_ns())));
    over_ns -= group_ns;
  }
  for (auto* list : lists)
    std::erase_if(*list, [](const CauseSum& known) { return known.cause.excess_ns() <= 0; });
}

// The op's longest run on each path, the shortest first. Zero on a path that lists none.
std::vector<Nanos> longest_runs_ns(std::span<const Record* const> paths, const Label& op) {
  std::vector<Nanos> runs_ns;
  for (const Record* path : paths) {
    Nanos& longest_ns = runs_ns.emplace_back();
    for (const Link& link : path->chains.front().links)
      longest_ns = std::max(longest_ns, link.op == op ? link.duration_ns : 0);
  }
  std::ranges::sort(runs_ns);
  return runs_ns;
}

// Of a cause's excess, what the usual step has too. An op that all ranks now and then run for
// longer is a cause only in those generations that happen to hold it against its quick runs.
Nanos usual_part_ns(const StepLeg& leg, const Cause& cause, const UsualStep& usual) {
  const Nanos as_cause_ns = usual.excess_ns(leg, cause);
  if (fault_ns(cause) > 0 || cause.runs > 1 || leg.runs > 1) return as_cause_ns;
  const std::vector<Nanos> runs_ns = longest_runs_ns(usual.paths_like(leg), cause.op);
  if (runs_ns.size() < kLeastUsualPaths) return as_cause_ns;
  // A leg that is usually tiny has paths only from the steps in which it is not.
  const Nanos as_run_ns = std::min(runs_ns[(runs_ns.size() - 1) / 2] - cause.typical_ns,
                                   usual.part_like(leg).duration_ns);
  // The step has had its usual long run besides.
  const auto is_regular = [&](const Link& link) {
    return link.op == cause.op && !link.unusual && 4 * link.typical_ns.value_or(0) >= 3 * as_run_ns;
  };
  if (as_run_ns > 2 * cause.typical_ns && leg.longest && !leg.longest->chains.empty() &&
      std::ranges::any_of(leg.longest->chains.front().links, is_regular))
    return as_cause_ns;
  return 2 * as_run_ns > cause.excess_ns() ? std::max(as_run_ns, as_cause_ns) : as_cause_ns;
}

// Where a leg is only sampled, a culprit that several samples agree on has its part of the other
// generations too, as far as the leg has lost more than is explained.
void add_like_causes(std::vector<CauseSum>& causes, const StepLeg& leg, const UsualStep& usual,
                     Nanos lost_ns) {
  constexpr std::uint64_t kLeastSamples = 2;
  const Nanos room_ns = lost_ns - sum_of_excess_ns(causes);
  std::vector<CauseSum> more;
  for (const StepLeg::Unwalked* some : {&leg.ordinary, &leg.unexamined}) {
    for (auto [cause, samples] : some->causes) {
      if (samples < kLeastSamples) continue;
      // How many there were is known, and not only by the samples.
      const double scale = static_cast<double>(some->runs) / static_cast<double>(some->stood_for);
      for (Nanos* time_ns : {&cause.duration_ns, &cause.typical_ns})
        *time_ns = static_cast<Nanos>(std::min(scale * static_cast<double>(*time_ns), 0x1p56));
      cause.runs = static_cast<std::uint32_t>(std::min(std::round(scale * cause.runs), 0x1p31));
      lower_excess(cause, cause.excess_ns() -
                              usual.excess_in_one_ns(leg, cause) * static_cast<Nanos>(some->runs));
      // Its worst run is among those that were walked.
      more.push_back({.cause = std::move(cause), .worst_ns = 0});
    }
  }
  if (more.empty()) return;
  std::vector<CauseSum>* const list = &more;
  fit_causes({&list, 1}, room_ns);
  for (CauseSum& one : more) add_cause(causes, std::move(one));
}

// A run across a mark may hold one delay from each side of it, and each step has lost only its own.
// If either of two may be this step's, neither is named.
void keep_own_side(std::vector<CauseSum>& causes, Nanos lost_ns) {
  constexpr std::size_t kMostTried = 4;
  if (causes.size() < 2 || 4 * sum_of_excess_ns(causes) <= 5 * lost_ns) return;
  rank_causes(causes);
  const std::size_t count = std::min(causes.size(), kMostTried);
  std::multimap<Nanos, unsigned> fitting;  // Sets of them, by how far they are off.
  for (unsigned set = 1; set < 1U << count; ++set) {
    Nanos off_ns = -lost_ns;
    for (std::size_t i = 0; i < count; ++i) off_ns += (set >> i & 1U) * causes[i].cause.excess_ns();
    if (5 * std::abs(off_ns) <= lost_ns) fitting.emplace(std::abs(off_ns), set);
  }
  if (fitting.empty()) return;
  const unsigned best = fitting.begin()->second;
  const bool has_rival =
      std::ranges::any_of(fitting, [&](const auto& one) { return (one.second & best) == 0; });
  for (std::size_t i = 0; i < count; ++i) {
    Cause& cause = causes[i].cause;
    if ((best >> i & 1U) == 0) lower_excess(cause, 0);
    if (has_rival)
      cause = {CauseKind::unknown, cause.node, cause.node, cause.op, cause.excess_ns()};
  }
}

// Which ops a leg's generations go to. Rows name only the last, so a sample tells of a loop's.
std::vector<OpShare> ops_of(const StepLeg& leg, const UsualStep& usual) {
  const Nanos length_ns = leg.duration_ns - sum_of_excess_ns(leg.causes);
  if (leg.op_ns == 0 || 5 * leg.op_ns > 4 * leg.duration_ns) return {{leg.op, 1}};
  std::vector<const Record*> paths = usual.paths_like(leg);
  if (leg.chain() != nullptr) paths.push_back(leg.longest.get());
  if (const Record* latest = usual.latest_path_like(leg)) paths.push_back(latest);
  for (const Record* path : paths) {
    const Chain& chain = path->chains.front();
    std::vector<OpShare> shares = op_shares(chain.links);
    if (leg.runs > 1 && !chain.fold && !shares.empty()) return shares;
  }
  if (2 * leg.op_ns > length_ns) return {{leg.op, 1}};
  return {{Label(fmt::format("{:.200} and others", leg.op.name()), leg.op.source()), 1}};
}

// `whole` has the times of all these ops together.
void add_shared(std::vector<CauseSum>& causes, std::span<const OpShare> ops, const Cause& whole) {
  for (const OpShare& one : ops) {
    Cause part = whole;
    part.op = one.op;
    for (Nanos* time_ns : {&part.duration_ns, &part.typical_ns})
      *time_ns = static_cast<Nanos>(one.share * static_cast<double>(*time_ns));
    add_cause(causes, {std::move(part)});
  }
}

// After output, a phase begins at another call, and that takes work away from its usual legs. By
// the phase's site.
std::map<std::size_t, Nanos> moved_to_new_legs(const StepJudge::Facts& step) {
  std::map<std::size_t, Nanos> new_ns;
  std::map<std::size_t, Nanos> lacking_ns;
  for (const StepLeg& leg : step.legs) {
    const UsualStep::Part usual = step.usual.part_like(leg);
    if (usual.runs == 0) new_ns[leg.site] += leg.duration_ns;
    if (leg.runs < usual.runs) {
      lacking_ns[leg.site] +=
          std::max<Nanos>(usual.duration_ns - leg.duration_ns + sum_of_excess_ns(leg.causes), 0);
    }
  }
  for (auto& [site, time_ns] : new_ns) time_ns = std::min(time_ns, lacking_ns[site]);
  return new_ns;
}

}  // namespace

// A leg, held against the usual step's.
struct StepJudge::Held {
  const StepLeg* leg = nullptr;
  UsualStep::Part usual;
  std::vector<CauseSum> causes;

  // Beyond as many runs at the usual pace.
  [[nodiscard]] Nanos excess_ns() const {
    const auto share = static_cast<double>(leg->runs) /
                       static_cast<double>(std::max<std::uint64_t>(usual.runs, 1));
    return leg->duration_ns - static_cast<Nanos>(share * static_cast<double>(usual.duration_ns));
  }
  [[nodiscard]] std::int64_t extra_runs() const {
    return static_cast<std::int64_t>(leg->runs - usual.runs);
  }
  [[nodiscard]] Nanos sat_out_ns(Nanos part_ns, const Facts& step) const;
};

// Whether the other ranks had a share in a part of the leg's excess is one question, be that part a
// new op, a longer one or further turns. This is how much of it they only waited, by what their
// waits have grown and nothing else can have made them. It is zero unless that is most of the part:
// a mean also grows where all ranks work and some are slower, which is no one rank's doing.
Nanos StepJudge::Held::sat_out_ns(Nanos part_ns, const Facts& step) const {
  const std::optional<Nanos> wait_ns = leg->longest->mean_wait_ns;
  const std::optional<Nanos> usual_ns = wait_ns ? usual_wait_ns(*leg, step.usual) : std::nullopt;
  if (!usual_ns) return 0;
  // Where the path waits, its own rank does too, which can count that time twice.
  Nanos grown_ns = *wait_ns - *usual_ns - unexplained_waits_ns(*leg, causes, step);
  for (const CauseSum& known : causes) {
    const Cause& cause = known.cause;
    const bool is_wait =
        cause.kind != CauseKind::op || is_in_call(cause.op) || is_outsider(cause.node, step);
    grown_ns -= is_wait ? 2 * cause.excess_ns() : fault_ns(cause);
  }
  const Nanos anyway_ns = usual.runs == 0 ? *usual_ns : 0;
  grown_ns -= std::max<Nanos>(excess_ns() - anyway_ns - sum_of_excess_ns(causes) - part_ns, 0);
  return 2 * grown_ns > part_ns ? std::min(grown_ns, part_ns) : 0;
}

// A phase that took longer than the usual step's.
struct StepJudge::Grown {
  const StepPhase* phase = nullptr;
  UsualStep::Part usual;
  std::vector<Held*> legs;
  Nanos left_ns = 0;  // Of its excess, what is neither explained nor made up for by other phases.

  [[nodiscard]] Nanos least_ns() const {
    return (phase->duration_ns - usual.duration_ns) / kNegligiblePart;
  }
};

void StepJudge::add_seldom(StepLeg& leg, Nanos duration_ns, NodeId last, Nanos margin_ns,
                           Nanos op_ns, const Record* walked) {
  if (margin_ns > 0) leg.waited_for_ns[last] += margin_ns;
  if (margin_ns > kBareCollectiveNs && 5 * margin_ns > 4 * duration_ns) ++leg.lone_runs;
  leg.alike_ns += std::max<Nanos>(op_ns - margin_ns, 0);
  if (walked == nullptr || walked->chains.empty()) return;
  if (const auto node = busiest_of(walked->chains.front())) leg.busiest.add(*node);
}

// An op that outlasts the whole usual leg cannot have run like that in the usual step. Nor has one
// that the usual path lacks.
void StepJudge::charge_long_ops(Grown& grown, Held& held, const Facts& step) {
  const UsualStep& usual = step.usual;
  const Record& record = *held.leg->longest;
  const Nanos usual_ns = held.usual.runs > 0 ? held.usual.duration_ns : grown.usual.duration_ns;
  const AddedOps added = added_ops(*held.leg, step);
  for (CauseSum& runs : ops_on(record.chains.front())) {
    Cause& op = runs.cause;
    if (op.duration_ns <= usual_ns && added.times_ns.empty()) break;
    Nanos part_ns = op.duration_ns;
    Nanos margin_ns = record.margin_ns.value_or(0);
    record.each_cause([&](const Cause& known) {
      if (known.op != op.op) return;
      part_ns -= known.excess_ns();
      if (known.scope == CauseScope::node && known.node == record.ready_last)
        margin_ns -= known.excess_ns();
    });
    std::optional<Nanos> lead_ns = others_lead_ns(record, runs, margin_ns);
    const bool is_long = part_ns > usual_ns;
    if (!is_long) {
      const auto added_ns = added.times_ns.find(op.op.hash());
      if (added_ns == added.times_ns.end() || (!record.mean_wait_ns && op.link != 0U)) continue;
      part_ns = std::min(part_ns, added_ns->second);
      if (record.mean_wait_ns) lead_ns = lead_in_added_op_ns(record, op, added);
    }
    Nanos room_ns = held.excess_ns() - sum_of_excess_ns(held.causes);
    if (!is_in_call(op.op) && !is_outsider(op.node, step))
      room_ns -= unexplained_waits_ns(*held.leg, held.causes, step);
    part_ns = std::min({part_ns, grown.left_ns, room_ns});
    // A call that splits a phase has the step's usual work before it too.
    if (part_ns <= grown.least_ns() || (held.usual.runs == 0 && usual.has_on_path(op.op))) continue;

    if (is_in_call(op.op)) {
      grown.left_ns -= part_ns;
      op.duration_ns = part_ns;
      op.kind = CauseKind::unknown;
      add_cause(held.causes, {op});
      continue;
    }
    const Nanos idle_ns = held.sat_out_ns(part_ns, step);
    if (!lead_ns && idle_ns == 0) continue;
    grown.left_ns -= part_ns;
    // Of a usual loop's brief turns, no link tells what the other ranks needed.
    const bool brief_turns = op.runs > 1 && usual.has_on_path(op.op) &&
                             !record.chains.front().links[op.link.value_or(0)].activity;
    const bool timed = (op.runs >= kManyRuns || brief_turns) && grown.usual.runs > 0;
    Lateness late{part_ns};
    if (idle_ns > 0) {
      const Nanos seen_ns = timed ? 0 : std::max(lead_ns.value_or(0), lead_on_peers_ns(record, op));
      late.peers = PeerExcess::of({part_ns - std::max(idle_ns, seen_ns)});
    } else if (!timed || (!is_long && record.mean_wait_ns)) {
      late.peers = PeerExcess::of({part_ns - lead_ns.value_or(0)});
    } else if (op.node == record.ready_last && 2 * margin_ns > part_ns) {
      late.peers = PeerExcess::of({part_ns - margin_ns});
    } else {
      late.peers = peers_on(record.chains.front(), op, part_ns);
    }
    const Blamed parts = split_for_causes(late, grown.least_ns());
    op.typical_ns = timed ? op.duration_ns - part_ns : 0;
    const auto add = [&](CauseKind kind, CauseScope scope, Nanos time_ns) {
      op.kind = kind;
      op.scope = scope;
      op.duration_ns = op.typical_ns + time_ns;
      if (time_ns <= 0) return;
      add_cause(held.causes, {op});
      if (!usual.has_on_path(op.op)) count_seldom_runs_once(held.causes, op, record);
    };
    add(CauseKind::op, CauseScope::node, parts.own_ns);
    add(CauseKind::op, CauseScope::all, parts.common_ns);
    add(CauseKind::unknown, CauseScope::node, parts.unknown_ns);
  }
}

// Of a loop between two of the barrier's collectives, such as a sub-cycle or a library's solver.
void StepJudge::charge_extra_turns(Grown& grown, Held& held, const Facts& step) {
  const Record& record = *held.leg->longest;
  const Nanos room_ns = std::min(grown.left_ns, held.excess_ns() - sum_of_excess_ns(held.causes));
  if (room_ns <= grown.least_ns()) return;
  const std::vector<const Record*> paths = step.usual.paths_like(*held.leg);
  if (paths.size() < kLeastUsualPaths) return;
  const Chain& usual_chain = paths[(paths.size() - 1) / 2]->chains.front();
  if (std::optional<Cause> own = one_ranks_new_loop(record.chains.front(), usual_chain, room_ns)) {
    lower_excess(*own, std::min(own->excess_ns(), room_ns));
    grown.left_ns -= own->excess_ns();
    return void(add_cause(held.causes, {std::move(*own)}));
  }
  const std::optional<LongerLoop> loop = longer_loop(record.chains.front(), usual_chain);
  if (!loop) return;
  const Nanos extra_ns = std::min(room_ns, loop->extra_ns);
  if (extra_ns <= grown.least_ns()) return;
  grown.left_ns -= extra_ns;
  const NodeId node = record.chains.front().links[loop->link].node;
  const Turned turned = held.sat_out_ns(extra_ns, step) > 0
                            ? Turned::one_rank
                            : who_turned(record, *loop, extra_ns, paths);
  add_shared(held.causes, loop->ops,
             {.kind = turned == Turned::cannot_tell ? CauseKind::unknown : CauseKind::op,
              .node = node,
              .peer = node,
              .duration_ns = loop->usual_ns + extra_ns,
              .typical_ns = loop->usual_ns,
              .scope = turned == Turned::all ? CauseScope::all : CauseScope::node,
              .runs = loop->turns});
}

// At this step's own pace, less the delays that are known, even if every step has them.
void StepJudge::charge_extra_runs(Grown& grown, const Facts& step) {
  Held& held = **std::ranges::max_element(grown.legs, {}, &Held::extra_runs);
  const StepLeg& leg = *held.leg;
  const Nanos pace_ns =
      (leg.duration_ns - sum_of_excess_ns(leg.causes)) / static_cast<Nanos>(leg.runs);
  const Nanos extra_ns = std::min(grown.left_ns, pace_ns * held.extra_runs());
  if (extra_ns <= grown.least_ns()) return;
  add_shared(held.causes, ops_of(leg, step.usual),
             {.node = step.on_path,
              .peer = step.on_path,
              .duration_ns = held.usual.duration_ns + extra_ns,
              .typical_ns = held.usual.duration_ns,
              .scope = CauseScope::all,
              .runs = static_cast<std::uint32_t>(leg.runs)});
}

// A rank is charged what the others are known to have waited for it.
void StepJudge::charge_new_phase(Grown& grown, const Facts& step) {
  Held& held = **std::ranges::max_element(grown.legs, {}, &Held::extra_runs);
  const StepLeg& leg = *held.leg;
  // If the phase has the step's usual work too, its fold may hide any other that seldom runs.
  const auto is_usual = [&](const Link& link) { return step.usual.has_on_path(link.op); };
  if (leg.runs == 1 && leg.chain() != nullptr && leg.chain()->fold &&
      std::ranges::any_of(walked_links(*leg.chain()), is_usual)) {
    return;
  }
  Label op = ops_of(leg, step.usual).front().op;
  Nanos new_ns = grown.phase->duration_ns;
  for (const Held* one : grown.legs)
    new_ns -= next_steps_work_ns(*one->leg, step) + sum_of_excess_ns(one->causes);
  if (leg.longest && leg.longest->mean_wait_ns) grown.left_ns = std::min(grown.left_ns, new_ns);
  if (grown.left_ns <= grown.least_ns()) return;
  const auto add = [&](CauseKind kind, CauseScope scope, NodeId node, Nanos time_ns) {
    grown.left_ns -= time_ns;
    add_cause(held.causes, {{.kind = kind,
                             .node = node,
                             .peer = node,
                             .op = op,
                             .duration_ns = time_ns,
                             .scope = scope,
                             .runs = static_cast<std::uint32_t>(grown.phase->runs)}});
  };
  std::map<NodeId, Nanos> waited_for_ns;
  Nanos alike_ns = 0;
  std::uint64_t lone_runs = 0;
  NodeSet busiest;
  for (const Held* one : grown.legs) {
    for (const auto& [node, time_ns] : one->leg->waited_for_ns) waited_for_ns[node] += time_ns;
    for (const CauseSum& known : one->causes) {
      if (known.cause.scope == CauseScope::node)
        waited_for_ns[known.cause.node] -= known.cause.excess_ns();
    }
    alike_ns += one->leg->alike_ns;
    lone_runs += one->leg->lone_runs;
    busiest.add(one->leg->busiest);
  }
  for (const auto& [node, time_ns] : waited_for_ns) {
    const Lateness late{.excess_ns = grown.left_ns,
                        .peers = PeerExcess::of({grown.left_ns - time_ns})};
    const Nanos own_ns = split_for_causes(late, grown.least_ns()).own_ns;
    if (own_ns > 0) add(CauseKind::op, CauseScope::node, node, own_ns);
  }
  if (grown.left_ns <= grown.least_ns()) return;

  const Chain* chain = leg.longest_ns >= kMilli ? leg.chain() : nullptr;
  std::optional<NodeId> node;
  if (chain != nullptr && chain->fold && passes_through_others(*chain)) node = busiest_of(*chain);
  if (node) return add(CauseKind::op, CauseScope::node, *node, grown.left_ns);
  // Ranks that wait for one in a halo exchange arrive together with it. A walk sees through that
  // for ops of a millisecond, and so do paths that lie on different ranks.
  const auto runs = static_cast<Nanos>(grown.phase->runs);
  const bool looks_alike = 2 * (alike_ns + runs * kBareCollectiveNs) >= grown.left_ns ||
                           busiest.size() > 1 ||
                           (chain != nullptr && grown.left_ns >= runs * kMilli / 2);
  // But lone runs show that the others have no work here. One that shares the worker's core leaves
  // the call only after that work, and then arrives with no margin, and with a path of its own.
  const bool one_works = lone_runs >= std::max(kLeastLoneRuns, grown.phase->runs / kOneLoneRunIn);
  const bool alike = one_works ? 2 * alike_ns >= grown.left_ns : looks_alike;
  add(alike ? CauseKind::op : CauseKind::unknown, alike ? CauseScope::all : CauseScope::node,
      step.on_path, grown.left_ns);
}

void StepJudge::add_new_causes(Grown& grown, const Facts& step) {
  std::ranges::stable_sort(grown.legs, std::greater(), &Held::excess_ns);
  for (const Held* held : grown.legs) grown.left_ns -= sum_of_excess_ns(held->causes);
  for (Held* held : grown.legs) {
    if (grown.left_ns <= 0 || held->leg->chain() == nullptr) continue;
    charge_extra_turns(grown, *held, step);
    charge_long_ops(grown, *held, step);
  }
  if (grown.phase->runs <= grown.usual.runs || grown.left_ns <= grown.least_ns()) return;
  grown.usual.runs > 0 ? charge_extra_runs(grown, step) : charge_new_phase(grown, step);
}

StepJudge::Verdict StepJudge::judge(const Facts& step) {
  const std::optional<Nanos> usual_ns = step.usual.duration_ns();
  const Nanos excess_ns = step.duration_ns - usual_ns.value_or(0);
  if (usual_ns && excess_ns <= std::max(*usual_ns / kUsualLengthPart, kLeastStepExcessNs))
    return {};

  std::vector<Held> legs;
  legs.reserve(step.legs.size());
  std::map<std::size_t, Grown> by_site;
  std::vector<std::vector<CauseSum>*> lists;
  std::map<std::size_t, Nanos> moved_ns = moved_to_new_legs(step);
  for (const StepLeg& leg : step.legs) {
    Held& held = legs.emplace_back(Held{&leg, step.usual.part_like(leg), leg.causes});
    const Nanos away_ns = held.extra_runs() < 0 ? moved_ns[leg.site] : 0;
    for (CauseSum& known : held.causes) {
      const Nanos always_ns =
          std::max<Nanos>(usual_part_ns(leg, known.cause, step.usual) - away_ns, 0);
      lower_excess(known.cause, known.cause.excess_ns() - always_ns);
      describe_rest(known.cause, always_ns, leg.longest.get());
    }
    const Nanos lost_ns = held.excess_ns() + (held.usual.runs == 0 ? -moved_ns[leg.site] : away_ns);
    if (leg.longest && leg.longest->duration_ns - leg.longest_ns >= kLeastStepExcessNs)
      keep_own_side(held.causes, lost_ns);
    add_like_causes(held.causes, leg, step.usual, lost_ns);
    fit_causes({&lists.emplace_back(&held.causes), 1}, lost_ns);
    by_site[leg.site].legs.push_back(&held);
  }
  Nanos growth_ns = 0;
  for (const StepPhase& phase : step.phases)
    growth_ns += std::max<Nanos>(phase.duration_ns - step.usual.part(phase.site).duration_ns, 0);
  for (const StepPhase& phase : step.phases) {
    Grown& grown = by_site[phase.site];
    grown.phase = &phase;
    grown.usual = step.usual.part(phase.site);
    const Nanos more_ns = phase.duration_ns - grown.usual.duration_ns;
    std::vector<std::vector<CauseSum>*> own;
    for (Held* held : grown.legs) own.push_back(&held->causes);
    // Fewer iterations may hide a delay in this phase, while another makes the step slow.
    if (phase.runs >= grown.usual.runs) fit_causes(own, more_ns);
    if (!usual_ns || !grew(step.duration_ns, *usual_ns) || more_ns <= 0 || own.empty()) continue;
    // Other phases may have made up for some of it, as when a new call splits one.
    grown.left_ns = static_cast<Nanos>(static_cast<double>(more_ns) *
                                       static_cast<double>(std::min(excess_ns, growth_ns)) /
                                       static_cast<double>(growth_ns));
    add_new_causes(grown, step);
  }
  fit_causes(lists, excess_ns);

  Verdict verdict;
  Nanos worst_ns = 0;
  for (const Held& held : legs) {
    for (const CauseSum& known : held.causes) {
      if (known.cause.excess_ns() <= worst_ns) continue;
      worst_ns = known.cause.excess_ns();
      verdict.lead = held.leg;
    }
  }
  for (Held& held : legs) {
    for (CauseSum& known : held.causes) {
      if (held.leg != verdict.lead) known.cause.link.reset();
      add_cause(verdict.causes, {std::move(known.cause)});
    }
  }
  rank_causes(verdict.causes);
  Nanos unexamined_ns = 0;
  for (const Held& held : legs) {
    unexamined_ns += std::clamp<Nanos>(held.excess_ns() - sum_of_excess_ns(held.causes), 0,
                                       held.leg->unexamined_ns);
  }
  verdict.unexamined =
      unexamined_ns > std::max(excess_ns / kLeastRemainderPart, kLeastStepExcessNs);
  return verdict;
}

}  // namespace lastin
