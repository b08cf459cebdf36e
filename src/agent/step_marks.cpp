#include "agent/step_marks.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

// An entry may be read a turn later than the marks that followed it.
constexpr std::size_t kEarlierMarksKept = 256;
constexpr Nanos kWidestClockErrorNs = 10 * kMilli;

// If only some ranks mark, the last one may be none of them. What it lost is then taken to lie
// after the mark, unless hardly any of their work does.
Nanos cut_ns(const EntryMark& mark, std::size_t members, Nanos start_ns, Nanos end_ns) {
  constexpr Nanos kHardlyAnyPart = 16;
  const Nanos made_ns = stored(mark.time);
  if (mark.ranks >= members || (made_ns - start_ns) / kHardlyAnyPart <= mark.ahead_ns)
    return made_ns;
  return std::max(made_ns, stored(RunTime{end_ns - mark.ahead_ns}));
}

}  // namespace

NewMarks StepMarkReader::read(Ranks& ranks, const RunClock& clock) {
  NewMarks made;
  std::optional<Generation> highest = highest_;
  for (Rank& rank : ranks.all()) {
    const auto& ring = rank.reader().segment().step_marks;
    const std::uint64_t head = ring.head();
    if (head == 0) continue;
    std::deque<timeline::StepMark>& own = rank.marks();
    while (own.size() > kEarlierMarksKept) own.pop_front();
    auto& [position, order] = markers_[rank.id()];
    if (head - position >= ring.kSize) position = head - ring.kSize / 2;
    if (position != head) made.ranks.add(rank.id());
    for (; position != head; ++position) {
      const timeline::StepMark mark = ring.at(position);
      if (ring.lapped(position) || mark.ticks > clock.horizon_ticks()) break;
      if (mark.step > kHighestStep) continue;
      const MarkOrder::Verdict verdict = order.add(mark.step);
      if (!verdict.counts) continue;
      own.push_back(mark);
      if (Generation{mark.step} <= highest_) continue;
      if (!verdict.leaps) highest = std::max(highest, std::optional(Generation{mark.step}));
      RunTime& time = made.marks.try_emplace(Generation{mark.step}, RunTime::never()).first->second;
      // Rounded as triggers are, or the collective that follows at once could seem to precede it.
      time = std::min(time, RunTime{stored(clock.at(mark.ticks))});
    }
  }
  highest_ = highest;
  return made;
}

void encode_marks(const NewMarks& made, ByteWriter& out) {
  made.ranks.encode(out);
  for (const auto& [step, time] : made.marks) {
    out.id(step);
    encode(time, out);
  }
}

NewMarks decode_marks(ByteReader& in) {
  NewMarks made{.ranks = NodeSet::decode(in)};
  while (!in.done()) {
    const Generation step{in.at_most(kHighestStep)};
    made.marks[step] = decode_run_time(in);
  }
  return made;
}

void PendingMarks::add(const StepMarks& more) {
  std::vector<std::pair<Generation, RunTime>> in_order(more.begin(), more.end());
  std::ranges::stable_sort(in_order, {}, [](const auto& mark) { return mark.second; });
  for (const auto& [step, time] : in_order) {
    const MarkOrder::Verdict verdict = order_.add(raw(step));
    if (raw(step) == order_.on_trial()) {
      leapt_ = verdict.leaps ? time : std::min(leapt_, time);
      continue;
    }
    apply(verdict);
    // The count may reach a stray's number in the end.
    strays.erase(strays.begin(), strays.upper_bound(step));
    merge(step, time);
  }
}

std::optional<Nanos> PendingMarks::unsure_from_ns() const {
  if (!order_.on_trial()) return std::nullopt;
  return leapt_.ns - kWidestClockErrorNs;
}

void PendingMarks::apply(const MarkOrder::Verdict& verdict) {
  if (verdict.upheld) {
    strays.erase(Generation{*verdict.upheld});
    merge(Generation{*verdict.upheld}, leapt_);
  }
  if (verdict.stray) strays.insert(Generation{*verdict.stray});
}

void PendingMarks::merge(Generation step, RunTime time) {
  const auto next = marks.lower_bound(step);
  if (next != marks.end() && next->second < time) return;
  const auto added = marks.insert_or_assign(next, step, time);
  while (added != marks.begin() && std::prev(added)->second > time) marks.erase(std::prev(added));
}

StepBuilder::Cut cut_at_marks(PendingMarks& pending, EntryMarks* entered, std::size_t members) {
  return [&pending, entered, members, latest = std::optional<Generation>(),
          previous_ns = Nanos{0}](const StepBuilder::Asked& asked) mutable {
    const auto& [site, call, generation, end_ns, walked] = asked;
    StepMarks& marks = pending.marks;
    bool by_time = entered == nullptr;
    const Nanos start_ns = std::exchange(previous_ns, end_ns);
    std::optional<StepBuilder::Begin> begin;
    for (; entered != nullptr && !entered->empty() && entered->begin()->first <= generation;
         entered->erase(entered->begin())) {
      const EntryMark& mark = entered->begin()->second;
      if (pending.strays.contains(mark.step)) {
        by_time = true;  // It may stand in the place of a true one.
      } else if (mark.step > latest && (!begin || mark.step > begin->number)) {
        begin = {mark.step, cut_ns(mark, members, start_ns, end_ns),
                 mark.ranks < members ? end_ns - stored(mark.time) - mark.ahead_ns : 0};
      }
    }
    for (; !marks.empty(); marks.erase(marks.begin())) {
      const auto [step, time] = *marks.begin();
      if (step <= latest) continue;
      if (by_time ? time.ns > end_ns : !begin || step >= begin->number) break;
      // A step that made no collective leaves its time to the next that does.
      if (!begin) begin = {step, time.ns};
      begin->number = std::max(begin->number, step);
      begin->at_ns = std::min(begin->at_ns.value_or(time.ns), time.ns);
    }
    if (begin) latest = begin->number;
    return begin;
  };
}

}  // namespace lastin::agent
