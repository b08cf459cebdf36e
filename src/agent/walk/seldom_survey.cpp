#include "agent/walk/seldom_survey.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace lastin::agent {
namespace {

// In a coupled job most may run another program, so this many that did the work too are enough.
constexpr std::uint64_t kEnoughPeers = 4;
// Sums stay far from overflowing, whatever a timeline or a message holds.
constexpr Nanos kMostSeldomNs = Nanos{1} << 46;

Nanos read_seldom_ns(ByteReader& in) { return std::clamp<Nanos>(in.span_ns(), 0, kMostSeldomNs); }

std::optional<ThreadState> read_seldom_state(ByteReader& in) {
  const std::uint64_t code = in.at_most(raw(ThreadState::stopped) + 1);
  return code > 0 ? std::optional(static_cast<ThreadState>(code - 1)) : std::nullopt;
}

// Looks at one rank after another.
class SeldomTally {
 public:
  SeldomTally(const SeldomQuestion& question, const RunClock& clock)
      : question_(question), clock_(clock) {
    for (const auto& [hash, op] : question.ops) sums_.emplace(hash, Sum{op});
  }

  // Without the ops that the rank runs all the time, if it is no member. Those go to `regular`.
  SeldomAnswer::Work work_of(Rank& rank, RunTime from, RunTime to,
                             std::set<std::uint64_t>& regular);
  // Whether that rank has run it, but not all the time.
  [[nodiscard]] bool ran_main_op() const { return ran_main_op_; }

 private:
  // Of one label, on the rank that is being looked at.
  struct Sum {
    SeldomQuestion::Op on_path;
    double runs = 0;
    double work_ns = 0;
    Nanos long_ns = 0;  // In the long runs that it made in this generation.
  };
  // Which of those an op's work and call are. Ranks mostly number their ops alike, so one rank's
  // serve the next.
  struct Match {
    const OpKind* kind = nullptr;
    Sum* work = nullptr;
    Sum* call = nullptr;
  };

  void add_totals(Rank& rank);
  void add_long_runs(const LaneHistory& lane, RunTime from, RunTime to);

  const SeldomQuestion& question_;
  const RunClock& clock_;
  std::map<std::uint64_t, Sum> sums_;
  std::vector<Match> matches_;
  bool ran_main_op_ = false;
};

void SeldomTally::add_totals(Rank& rank) {
  const auto find = [&](const Label& label) {
    const auto found = sums_.find(label.hash());
    return found != sums_.end() ? &found->second : nullptr;
  };
  std::vector<std::pair<Match, const timeline::OpTotals*>> found;
  each_op_of(rank, [&](timeline::OpIndex index, const OpKind& kind) {
    if (index >= matches_.size()) matches_.resize(index + 1);
    Match& match = matches_[index];
    if (match.kind != &kind) match = {&kind, find(kind.work), find(kind.call)};
    if (match.work == nullptr && match.call == nullptr) return;
    __builtin_prefetch(found.emplace_back(match, &rank.reader().segment().ops[index]).second);
  });
  for (const auto& [match, totals] : found) {
    const std::uint64_t runs = totals->runs.load(std::memory_order_acquire);
    if (match.call != nullptr) match.call->runs += static_cast<double>(runs);
    if (match.work == nullptr) continue;
    match.work->runs += static_cast<double>(runs);
    match.work->work_ns +=
        static_cast<double>(runs) *
        static_cast<double>(clock_.length_ns(recent_median_ticks(*totals, runs)));
  }
}

// Long runs are known one by one, so what the rank took in earlier generations does not count.
void SeldomTally::add_long_runs(const LaneHistory& lane, RunTime from, RunTime to) {
  for (const Stretch& run : lane.kept_times(from, to)) {
    if (run.call || run.op >= matches_.size() || matches_[run.op].work == nullptr) continue;
    const LostTime lost = lane.lost(run.from, run.to);
    matches_[run.op].work->long_ns += run.to - run.from - lost.ours_ns - lost.runnable_ns;
  }
}

SeldomAnswer::Work SeldomTally::work_of(Rank& rank, RunTime from, RunTime to,
                                        std::set<std::uint64_t>& regular) {
  add_totals(rank);
  for (const LaneHistory& lane : rank.lanes()) add_long_runs(lane, from, to);
  const bool member = question_.members.contains(rank.id());
  SeldomAnswer::Work work{rank.id()};
  ran_main_op_ = false;
  for (auto& [hash, kept] : sums_) {
    const Sum sum = std::exchange(kept, {kept.on_path});
    if (sum.runs == 0) continue;
    const auto path_runs = static_cast<double>(std::max<std::uint64_t>(sum.on_path.runs, 1));
    if (!member && 2 * sum.runs >= path_runs * static_cast<double>(question_.generations)) {
      if (question_.on_path.contains(rank.id())) regular.insert(hash);
      continue;
    }
    if (hash == question_.main_op) ran_main_op_ = true;
    double time_ns = path_runs * sum.work_ns / sum.runs;
    if (std::max(time_ns, static_cast<double>(sum.on_path.path_ns)) >= path_runs * kLeastSeldomNs) {
      const auto charged = question_.charged_ns.find({rank.id(), hash});
      time_ns = static_cast<double>(sum.long_ns -
                                    (charged != question_.charged_ns.end() ? charged->second : 0));
    }
    work.add(hash, static_cast<Nanos>(std::clamp<double>(time_ns, 0, kMostSeldomNs)),
             sum.on_path.runs);
  }
  return work;
}

// Short runs are not kept, but what the rank lost in the whole generation bounds what they did.
std::optional<ThreadState> state_of_short_runs(Rank& rank, Nanos work_ns, RunTime from,
                                               RunTime to) {
  if (rank.lanes().empty()) return std::nullopt;
  const LostTime lost = rank.lanes()[rank.main_lane()].lost(from, to);
  // Of sleeps that are usual for short runs, the probe notes only a small part.
  if (2 * lost.total_ns() < work_ns && lost.blocked_ns == 0) return ThreadState::running;
  const Nanos elsewhere_ns = std::max<Nanos>(to - from - work_ns, 0);
  if (!lost.stopped && 2 * (lost.blocked_ns - elsewhere_ns) > work_ns) return ThreadState::blocked;
  return std::nullopt;
}

// It is the same for ranks that keep making the same collectives, from the same places.
std::uint64_t code_of(Rank& rank) {
  constexpr std::uint64_t kRunsOfALoop = 8;
  std::set<std::uint64_t> sites;
  each_op_of(rank, [&](timeline::OpIndex index, const OpKind& kind) {
    if (rank.op(index).ends_in_generation &&
        rank.reader().segment().ops[index].runs.load(std::memory_order_acquire) >= kRunsOfALoop)
      sites.insert(kind.site);
  });
  return std::reduce(sites.begin(), sites.end());
}

// Of some ranks but their busiest. `sums` are of those that are not `idle`.
PeerExcess seldom_votes(const LogHistogram& sums, std::uint64_t idle) {
  const std::uint64_t working = std::max<std::uint64_t>(sums.runs(), 1) - 1;
  PeerVotes votes;
  votes.add(PeerVote::on_time(), working >= kEnoughPeers ? 0 : idle);
  // A damaged message can hold any count.
  const std::uint64_t listed = std::min<std::uint64_t>(working, kMaxNodes);
  for (std::uint64_t place = 0; place < listed; ++place)
    votes.add(PeerVote::lost(sums.nth_ns(place)));
  return votes.excess();
}

}  // namespace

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

void SeldomQuestion::encode(ByteWriter& out) const {
  out.varint(ops.size());
  for (const auto& [hash, op] : ops) {
    out.fixed(hash);
    out.varint(op.runs);
    out.zigzag(op.path_ns);
  }
  out.varint(charged_ns.size());
  for (const auto& [whose, time_ns] : charged_ns) {
    out.id(whose.first);
    out.fixed(whose.second);
    out.zigzag(time_ns);
  }
  members.encode(out);
  on_path.encode(out);
  outsider.encode(out);
  out.fixed(main_op);
  out.varint(generations);
}

SeldomQuestion SeldomQuestion::decode(ByteReader& in) {
  SeldomQuestion question;
  for (std::size_t left = in.count(); left > 0; --left)
    question.ops.insert({in.fixed<std::uint64_t>(), {in.varint(), read_seldom_ns(in)}});
  for (std::size_t left = in.count(); left > 0; --left)
    question.charged_ns.insert({{in.node(), in.fixed<std::uint64_t>()}, read_seldom_ns(in)});
  question.members = NodeSet::decode(in);
  question.on_path = NodeSet::decode(in);
  question.outsider = NodeSet::decode(in);
  question.main_op = in.fixed<std::uint64_t>();
  question.generations = in.varint();
  return question;
}

void SeldomAnswer::Work::add(std::uint64_t of, Nanos time_ns, std::uint64_t runs) {
  sum_ns = std::min(sum_ns + time_ns, kMostSeldomNs);
  if (time_ns <= op_ns) return;
  op = of;
  op_ns = time_ns;
  run_ns = static_cast<Nanos>(time_ns / std::max<std::uint64_t>(runs, 1));
}

SeldomAnswer SeldomAnswer::of(const SeldomQuestion& question, std::span<const NodeId> ranks,
                              Ranks& host, const RunClock& clock, RunTime from, RunTime to) {
  SeldomAnswer answer;
  SeldomTally tally(question, clock);
  for (const NodeId rank : ranks) {
    const Work work = tally.work_of(host.find(rank), from, to, answer.regular);
    if (work.sum_ns > answer.busiest.sum_ns) answer.busiest = work;
    const bool member = question.members.contains(rank);
    const Group* component = member ? nullptr : host.find(rank).meetings().component();
    const auto has_any = [&](const NodeSet& of) { return of.without(component->members) != of; };
    const bool fellow =
        !member && (tally.ran_main_op() || (component != nullptr && has_any(question.outsider)));
    if (fellow) {
      Code& code = answer.fellows_by_code[code_of(host.find(rank))];
      code.ranks.add(rank);
      code.ran_main_op |= tally.ran_main_op();
      if (work.sum_ns > 0) code.sums.add(work.sum_ns);
    }
    if (work.sum_ns > 0) {
      answer.sums.add(work.sum_ns);
      if (member || tally.ran_main_op()) answer.members_sums.add(work.sum_ns);
      if (!member) answer.others_sums.add(work.sum_ns);
    } else if (member) {
      ++answer.idle_members;
    } else {
      ++answer.idle_others;
      if (component != nullptr && !has_any(question.on_path)) ++answer.idle_apart;
    }
  }
  if (Work& work = answer.busiest; work.sum_ns > 0)
    work.state = state_of_short_runs(host.find(work.rank), work.sum_ns, from, to);
  return answer;
}

void SeldomAnswer::Code::add(const Code& others) {
  ranks.add(others.ranks);
  sums.merge(others.sums);
  ran_main_op |= others.ran_main_op;
}

void SeldomAnswer::add(const SeldomAnswer& others) {
  if (others.busiest.sum_ns > busiest.sum_ns) busiest = others.busiest;
  sums.merge(others.sums);
  members_sums.merge(others.members_sums);
  others_sums.merge(others.others_sums);
  for (const auto& [hash, code] : others.fellows_by_code) fellows_by_code[hash].add(code);
  idle_apart += others.idle_apart;
  idle_members += others.idle_members;
  idle_others += others.idle_others;
  regular.insert(others.regular.begin(), others.regular.end());
}

PeerExcess SeldomAnswer::peers(bool of_a_member) const {
  // What the members did after they had waited for another model is not that model's work.
  return of_a_member ? seldom_votes(sums, idle_members)
                     : seldom_votes(others_sums, idle_others - std::min(idle_apart, idle_others));
}

PeerExcess SeldomAnswer::peers_of(NodeId rank, const NodeSet& members) const {
  const bool member = members.contains(rank);
  PeerExcess nearest;
  if (member) {
    nearest = seldom_votes(members_sums, idle_members);
  } else {
    Code fellows;
    for (const auto& [hash, code] : fellows_by_code) {
      if (code.ran_main_op || code.ranks.contains(rank)) fellows.add(code);
    }
    const std::uint64_t all = fellows.ranks.size();
    if (fellows.ranks.contains(rank))
      nearest = seldom_votes(fellows.sums, all - std::min(fellows.sums.runs(), all));
  }
  const PeerExcess widest = peers(member);
  return nearest.common_ns() > widest.common_ns() ? nearest : widest;
}

void SeldomAnswer::encode(ByteWriter& out) const {
  out.id(busiest.rank);
  out.zigzag(busiest.sum_ns);
  out.fixed(busiest.op);
  out.zigzag(busiest.op_ns);
  out.zigzag(busiest.run_ns);
  out.u8(busiest.state ? raw(*busiest.state) + 1 : 0);
  sums.encode(out);
  members_sums.encode(out);
  others_sums.encode(out);
  out.varint(idle_members);
  out.varint(idle_others);
  out.varint(idle_apart);
  out.varint(regular.size());
  for (const std::uint64_t op : regular) out.fixed(op);
  out.varint(fellows_by_code.size());
  for (const auto& [hash, code] : fellows_by_code) {
    out.fixed(hash);
    code.ranks.encode(out);
    code.sums.encode(out);
    out.u8(code.ran_main_op ? 1 : 0);
  }
}

SeldomAnswer SeldomAnswer::decode(ByteReader& in, const Placement& placement) {
  SeldomAnswer answer{{placement.read_rank(in), read_seldom_ns(in), in.fixed<std::uint64_t>(),
                       read_seldom_ns(in), read_seldom_ns(in), read_seldom_state(in)},
                      LogHistogram::decode(in),
                      LogHistogram::decode(in),
                      LogHistogram::decode(in),
                      {},
                      in.at_most(kMaxNodes),
                      in.at_most(kMaxNodes),
                      in.at_most(kMaxNodes)};
  for (std::size_t left = in.count(); left > 0; --left)
    answer.regular.insert(in.fixed<std::uint64_t>());
  for (std::size_t left = in.count(); left > 0; --left)
    answer.fellows_by_code.insert(
        {in.fixed<std::uint64_t>(), {NodeSet::decode(in), LogHistogram::decode(in), in.u8() != 0}});
  return answer;
}

}  // namespace lastin::agent
