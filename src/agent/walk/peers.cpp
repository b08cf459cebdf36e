#include "agent/walk/peers.h"

#include "agent/stacks/activity.h"

namespace lastin::agent {
namespace {

constexpr Nanos kMostSummedNs = Nanos{1} << 60;
// Longer stretches are surely kept.
constexpr Nanos kLongestUnkeptNs = kMilli;

void add_time(Nanos& sum_ns, Nanos more_ns) { sum_ns = std::min(sum_ns + more_ns, kMostSummedNs); }

}  // namespace

void Peers::add(const Question& question, Ranks& host, const RunClock& clock, Rank& rank,
                RunTime from, RunTime to) {
  const Nanos halfway_ns = (question.typical_ns + (to - from)) / 2;
  Nanos longest_ns = 0;
  Nanos off_core_ns = 0;
  Nanos longest_wait_ns = 0;
  const auto take = [&](Nanos length_ns, const LostTime& lost = {}) {
    if (length_ns <= longest_ns) return;
    longest_ns = length_ns;
    off_core_ns = lost.ours_ns + lost.runnable_ns;
  };
  for (const LaneHistory& lane : rank.lanes()) {
    Nanos in_calls_ns = 0;
    // A rank that is waiting already may have done the same work just before.
    const std::span<const Stretch> meanwhile = lane.kept(from, to);
    const bool waiting = !meanwhile.empty() && meanwhile.front().call;
    const RunTime since = waiting ? std::min(from, meanwhile.front().from - 1) : from;
    for (const Stretch& stretch : lane.kept(since, to)) {
      const Nanos length_ns = stretch.to - stretch.from;
      if (stretch.call) {
        in_calls_ns += std::max<Nanos>(std::min(stretch.to, to) - std::max(stretch.from, from), 0);
      } else if (length_ns >= question.late_ns && rank.op(stretch.op).kind->key == question.op) {
        const auto index = static_cast<std::uint16_t>(&lane - rank.lanes().data());
        const auto team = awaited_team_call(rank, index, stretch, host.host(), clock);
        take(length_ns - (team ? team->call->to - std::max(team->call->from, stretch.from) : 0),
             lane.lost(stretch.from, stretch.to));
      }
    }
    longest_wait_ns = std::max(longest_wait_ns, in_calls_ns);
    if (longest_ns < halfway_ns && halfway_ns < kLongestUnkeptNs) {
      take(lane.longest_run_ns(std::min(since, from - (to - from)), to, [&](timeline::OpIndex op) {
        return rank.op(op).kind->key == question.op;
      }));
    }
  }
  ++ranks;
  add_time(waited_ns, longest_wait_ns);
  with_op += rank.has_run(question.op) ? 1 : 0;
  if (longest_ns >= question.late_ns) {
    if (!late) late.emplace();
    late->excess.add(longest_ns - question.typical_ns);
    late->with_core.add(std::max<Nanos>(longest_ns - question.typical_ns - off_core_ns, 0));
  }
  const Nanos halted_ns = rank.lanes().empty() ? 0 : host.halted_ns(rank.lanes()[0], from, to);
  if (4 * halted_ns > to - from) {
    ++stopped;
    add_time(stopped_ns, halted_ns);
  }
}

void Peers::add(const Peers& others) {
  ranks += others.ranks;
  add_time(waited_ns, others.waited_ns);
  with_op += others.with_op;
  stopped += others.stopped;
  add_time(stopped_ns, others.stopped_ns);
  if (!others.late) return;
  if (!late) late.emplace();
  late->excess.merge(others.late->excess);
  late->with_core.merge(others.late->with_core);
}

PeerExcess Peers::excess() const {
  if (!late) return {};
  const auto of = [&](const LogHistogram& excess) {
    const std::uint64_t in_time = with_op - std::min(excess.runs(), with_op);
    return PeerExcess::of(with_op, [&](std::size_t place) {
      return place < in_time ? 0 : excess.nth_ns(place - in_time);
    });
  };
  PeerExcess peers = of(late->excess);
  peers.off_core_ns = peers.common_ns() - of(late->with_core).common_ns();
  return peers;
}

void Peers::encode(ByteWriter& out) const {
  out.varint(ranks);
  out.varint(waited_ns);
  out.varint(with_op);
  out.varint(stopped);
  out.varint(stopped_ns);
  out.u8(late ? 1 : 0);
  if (!late) return;
  late->excess.encode(out);
  late->with_core.encode(out);
}

Peers Peers::decode(ByteReader& in) {
  const auto sum_ns = [&] { return static_cast<Nanos>(in.at_most(kMostSummedNs)); };
  Peers peers{in.at_most(kMaxNodes), sum_ns(), in.at_most(kMaxNodes), in.at_most(kMaxNodes),
              sum_ns()};
  if (in.u8() != 0) peers.late = {LogHistogram::decode(in), LogHistogram::decode(in)};
  return peers;
}

}  // namespace lastin::agent
