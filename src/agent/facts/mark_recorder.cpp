#include "agent/facts/mark_recorder.h"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "clock/beat.h"

namespace lastin::agent {
namespace {

// Nobody knows beforehand which ranks mark. So the first step waits for other hosts' reports, and
// so do the last ones, which some ranks may not have taken.
constexpr Nanos kFirstReportsNs = 8 * kBeatNs;
constexpr Nanos kLastReportsNs = 3 * kBeatNs;
// A rank has ceased to mark once the others have gone on for so long, and for more steps than a
// delay can take to reach them all.
constexpr Nanos kLongestUnmarkedNs = 2 * kSecond;
constexpr Nanos kBetweenMarkPiecesNs = 5 * kBeatNs;
constexpr std::size_t kMostUnsealedPieces = 6;
// So many wait for a host that is in an outage, in about 20 MB.
constexpr std::size_t kMostOpenSteps = 65'536;

// Whether the marks of both, in the order of time, have ever higher numbers.
bool rise_together(const auto& times, const auto& others) {
  return std::ranges::all_of(others, [&](const auto& mark) {
    const auto next = times.lower_bound(mark.first);
    return (next == times.end() || (next->first > mark.first && next->second > mark.second)) &&
           (next == times.begin() || std::prev(next)->second < mark.second);
  });
}

}  // namespace

MarkRecorder::MarkRecorder(Post& post, FactRecorder& sink, const RunClock& clock, OpKinds& kinds,
                           Placement& placement, Barriers& barriers, Walker& walker,
                           const Inheritance& inheritance)
    : post_(post),
      roll_call_(post, placement, Topic::marks_roll),
      clock_(clock),
      kinds_(kinds),
      sink_(sink),
      placement_(placement),
      barriers_(barriers),
      walker_(walker),
      epoch_reason_(inheritance.epoch.reason()),
      walked_(*inheritance.marks) {
  for (ByteReader in(walked_.state()); !in.done();) {
    Counter& counter = counters_.emplace_back(
        Counter{{in.fixed<std::uint64_t>(), NodeSet::decode(in), in.fixed<std::uint64_t>()}});
    counter.told = {NodeSet::decode(in), counter.key.among};
    counter.ranks = NodeSet::decode(in);
    counter.awaited = NodeSet::decode(in);
    counter.latest = MarkReport{.step = {.number = in.id<Generation>(), .end_ns = in.zigzag()},
                                .next = in.id<Generation>()};
    if (const std::string_view unsent = in.text(); !unsent.empty())
      counter.unsent = decode_marked_steps(unsent);

    tell(counter, {});
    const auto sealed = inheritance.log_ends.find(id_of_pieces(counter.told->log()));
    if (sealed != inheritance.log_ends.end()) counter.pieces = raw(sealed->second.generation);
    const std::uint64_t sent = in.varint();
    const std::uint64_t unsealed = sent - std::min(sent, counter.pieces);
    for (std::size_t left = in.count(); left > 0; --left) {
      const std::string& piece = counter.latest_pieces.emplace_back(in.text());
      if (left > unsealed) continue;
      sink_.add_facts(counter.told->log(), piece);
      ++counter.pieces;
    }
  }
}

void MarkRecorder::restore() {
  for (const SentLog::Piece& piece : walked_.pieces()) {
    ByteReader in(piece.bytes);
    for (auto& [key, steps] : decode_reports(in, placement_, kinds_)) {
      for (auto& [number, report] : steps) {
        ColumnRecorder* const recorder = barriers_.find(report.step.barrier.name());
        if (recorder == nullptr || raw(report.step.first) < recorder->next()) continue;
        recorder->drop_before(raw(report.step.first), epoch_reason_);
        walk(report, *recorder);
      }
    }
  }
}

void MarkRecorder::report(HostMarks marks) {
  if (placement_.self() == NodeId{0}) {
    add(std::move(marks.reports), clock_.horizon());
  } else if (!marks.reports.empty()) {
    ByteWriter& out = compose(post_, Topic::marks);
    encode_reports(marks.reports, out);
    post_.route(NodeId{0}, out.view());
  }
  roll_call_.on_told(marks.until);
}

void MarkRecorder::on_reports(ByteReader& in) {
  if (placement_.self() != NodeId{0}) throw Malformed("marks are for the first agent");
  add(decode_reports(in, placement_, kinds_), clock_.horizon());
}

void MarkRecorder::write_ahead() {
  ByteWriter state;
  for (const Counter& counter : counters_) {
    if (!counter.latest) continue;
    state.fixed(counter.key.build);
    counter.key.among.encode(state);
    state.fixed(counter.key.numbering);
    for (const NodeSet* ranks : {&counter.told.value().ranks, &counter.ranks, &counter.awaited}) {
      ranks->encode(state);
    }
    state.id(counter.latest->step.number);
    state.zigzag(counter.latest->step.end_ns);
    state.id(counter.latest->next);
    state.text(counter.unsent.empty() ? "" : encode_marked_steps(counter.unsent));
    state.varint(counter.pieces);
    state.varint(counter.latest_pieces.size());
    for (const std::string& piece : counter.latest_pieces) state.text(piece);
  }
  std::vector<std::string> pieces;
  if (!unkept_.empty()) {
    ByteWriter out;
    encode_reports(std::exchange(unkept_, {}), out);
    pieces.push_back(out.str());
  }
  barriers_.commit();
  const Nanos now_ns = clock_.has_advanced() ? clock_.horizon().ns : 0;
  walked_.write(state.str(), pieces, now_ns, now_ns - kSealedWithinNs);
  for (const ColumnRecorder* recorder : std::exchange(uncounted_, {}))
    barriers_.keep_count(*recorder);
  barriers_.commit();
}

MarkRecorder::Counter& MarkRecorder::counter_of(const MarkersKey& key, const NodeSet& ranks,
                                                RunTime now) {
  auto found = std::ranges::find_if(counters_, [&](const Counter& counter) {
    return counter.ranks.contains(NodeId{ranks.ranges().front().first});
  });
  if (found == counters_.end()) {
    found = std::ranges::find_if(
        counters_, [&](const Counter& counter) { return counter.key.counts_with(key); });
  }
  if (found == counters_.end()) {
    newest_heard_ = std::max(newest_heard_, now);
    return counters_.emplace_back(Counter{key});
  }
  if (found->key.numbering == 0) found->key.numbering = key.numbering;
  return *found;
}

void MarkRecorder::Counter::take_in(Counter& other) {
  key.among.add(other.key.among);
  awaited.add(other.awaited);
  ranks.add(std::exchange(other.ranks, {}));
  last_heard = std::max(last_heard, other.last_heard);
  for (auto& [number, report] : std::exchange(other.open, {})) {
    if (!latest || number > latest->step.number) add_report(open, std::move(report));
  }
}

MarkRecorder::MarkTimes MarkRecorder::Counter::times() const {
  MarkTimes times;
  if (latest) times[latest->next] = latest->step.end_ns;
  for (const auto& [number, report] : open) {
    times[number] = report.step.start_ns;
    times[report.next] = report.step.end_ns;
  }
  times.erase(MarkReport::kNoNext);
  return times;
}

// Ranks that take turns to mark have no number in common, but their marks make up one count.
void MarkRecorder::join_those_in_turn(Counter& counter) {
  // A grid's row is no component, so it may go on with another row's count.
  const MarkReport& opening = counter.open.begin()->second;
  const bool is_row = !opening.halos.empty() || opening.communicator == 0;
  MarkTimes own = counter.times();
  for (bool grew = own.size() >= 2; std::exchange(grew, false);) {
    for (Counter& other : counters_) {
      if (&other == &counter || other.key.build != counter.key.build) continue;
      const bool meet = is_row || other.key.among == counter.key.among;
      const bool may_alternate = meet || !other.told;
      MarkTimes times = may_alternate || opening.meets_others ? other.times() : MarkTimes();
      if (times.empty() || !rise_together(own, times)) continue;
      const Generation first = own.begin()->first;
      const Generation others_last = times.rbegin()->first;
      const bool alternate = first < others_last && times.begin()->first < own.rbegin()->first;
      const std::uint64_t stride = std::next(own.begin())->first - first;
      // Parts that meet only now and then may be components, so these must take the very next.
      const auto after = times.lower_bound(first);
      const bool takes_next = after != times.begin() && first - std::prev(after)->first == stride;
      const bool goes_on =
          meet ? first - others_last <= stride : opening.meets_others && takes_next;
      if (!(alternate && may_alternate) && !goes_on) continue;
      if (other.told) return other.take_in(counter);
      counter.take_in(other);
      own.merge(times);
      grew = true;
    }
  }
}

// A model that is held together by halos may have split its world into rows, or for output.
void MarkRecorder::join_neighbours(Counter& counter) {
  const auto halos_of = [](const Counter& one) {
    return one.told || one.open.empty() ? std::span<const std::uint64_t>()
                                        : one.open.begin()->second.halos;
  };
  std::unordered_set<std::uint64_t> halos(halos_of(counter).begin(), halos_of(counter).end());
  const auto is_known = [&](std::uint64_t halo) { return halos.contains(halo); };
  for (bool grew = !halos.empty(); std::exchange(grew, false);) {
    for (Counter& other : counters_) {
      if (&other == &counter || std::ranges::none_of(halos_of(other), is_known)) continue;
      grew = true;
      halos.insert(halos_of(other).begin(), halos_of(other).end());
      counter.take_in(other);
    }
  }
}

bool MarkRecorder::is_ready_to_tell(Counter& counter, RunTime now, bool ended) {
  if (counter.ranks.size() == placement_.ranks() || counter.open.size() > kMostOpenSteps)
    return true;
  const RunTime due = newest_heard_ + (ended ? kLastReportsNs : kFirstReportsNs);
  if (now < due) return false;
  // Other ranks may mark the numbers that it has left out, and report them before its third step.
  const MarkReport& first = counter.open.begin()->second;
  if (!ended && first.next != first.step.number + 1 && first.next != MarkReport::kNoNext) {
    const auto second = counter.open.lower_bound(first.next);
    if (second == counter.open.end() || counter.open.rbegin()->first < second->second.next)
      return false;
  }
  return roll_call_.ask(first.halos.empty() ? counter.key.among : placement_.world().members, due)
      .empty();
}

// Of counters that are as wide, readers take the first that they are told of.
void MarkRecorder::tell_of_new(RunTime now, bool ended) {
  if (std::ranges::all_of(counters_, [](const Counter& one) { return one.told.has_value(); }))
    return;
  std::ranges::sort(counters_, std::greater(), [](const Counter& one) {
    return std::pair(one.ranks.size(), one.key.numbering);
  });
  for (Counter& counter : counters_) {
    if (counter.told || counter.ranks.empty() || !is_ready_to_tell(counter, now, ended)) continue;
    join_neighbours(counter);
    join_those_in_turn(counter);
    if (counter.ranks.empty()) continue;
    counter.told = {counter.ranks, counter.key.among};
    tell(counter, now);
  }
  std::erase_if(counters_, [](const Counter& counter) { return counter.ranks.empty(); });
  for (Counter& counter : counters_) {
    if (counter.told && std::exchange(counter.told->among, counter.key.among) != counter.key.among)
      tell(counter, now);
  }
}

void MarkRecorder::add(MarkReports&& reports, RunTime now) {
  for (auto& [key, steps] : reports) {
    if (steps.empty()) continue;
    // By the marks' own time, so that the pace of turns does not decide who counts with whom.
    const MarkReport& first = steps.begin()->second;
    const RunTime marked{first.step.end_ns};
    Counter& counter = counter_of(key, first.ranks, std::min(now, marked + kBeatNs));
    counter.last_heard = now;
    for (auto& [number, report] : steps) {
      if (counter.latest && number <= counter.latest->step.number) continue;
      counter.ranks.add(report.ranks);
      counter.awaited.add(report.ranks);
      if (report.after_gap) counter.gaps.emplace_back(report.ranks, number);
      barriers_.on_mark(report.step.barrier.name(), report.step.first);
      add_report(counter.open, std::move(report));
    }
  }
}

// Those that have ended neither the first open step nor a later one.
NodeSet MarkRecorder::Counter::missing() const {
  NodeSet left = awaited;
  for (auto step = open.begin(); step != open.end() && !left.empty(); ++step)
    left = left.without(step->second.ranks);
  return left;
}

// A rank reports a step at its next mark. So the last of a long turn is known only by the report
// before, and by the first mark of the next turn.
void MarkRecorder::Counter::give_up(const NodeSet& ceased) {
  awaited = awaited.without(ceased);
  if (!latest || latest->ranks.empty() || !latest->ranks.without(ceased).empty() || !gaps.empty())
    return;
  const MarkedStep& before = latest->step;
  const MarkedStep& after = open.begin()->second.step;
  const Generation number = latest->next;
  if (number >= after.number || after.number - number > number - before.number) return;
  MarkReport& last = open[number];
  last.step.number = number;
  last.step.start_ns = before.end_ns;
  last.step.end_ns = after.start_ns;
  last.step.ranks = before.ranks;
  last.next = after.number;
  last.ranks = latest->ranks;
  last.row = {.last = latest->row.last, .op = latest->row.op};
}

bool MarkRecorder::Counter::is_unfinished(const MarkReport& report) {
  if (report.death) deaths.push_back(*report.death);
  // Ranks cannot get so far ahead of one that they need, so it had ceased to mark.
  if (open.size() > key.among.size() + 2) deaths.clear();
  return has_unfinished || std::ranges::any_of(deaths, [&](const MarkReport::Death& death) {
           return report.next == MarkReport::kNoNext ||
                  (report.next >= death.unreached && report.step.end_ns > death.last_call_ns);
         });
}

// It has no barrier, which only a piece's first step can lack. Other ranks may have been further.
void MarkRecorder::tell_of_unfinished(Counter& counter, const MarkedStep& step) {
  if (std::exchange(counter.has_unfinished, true)) return;
  send(counter);
  counter.unsent.push_back(
      {step.number, step.start_ns, step.start_ns, {}, {}, {}, MarkedStep::End::unmarked});
}

void MarkRecorder::walk(MarkReport& report, ColumnRecorder& recorder) {
  report.row.last.time = {report.step.end_ns};
  report.row.call = &mark_site_;
  if (std::ranges::count(uncounted_, &recorder) == 0) uncounted_.push_back(&recorder);
  recorder.add_mark(report.row, {report.step.start_ns}, walker_);
}

void MarkRecorder::complete_first(Counter& counter) {
  MarkReport report = std::move(counter.open.extract(counter.open.begin()).mapped());
  MarkedStep& step = report.step;
  std::erase_if(counter.gaps, [&](const auto& gap) { return gap.second <= step.number; });
  for (const auto& [ranks, end] : counter.gaps) {
    if (!ranks.without(report.ranks).empty()) step.end = MarkedStep::End::lost;
  }
  if (!counter.open.empty() && counter.open.begin()->first < report.next) {
    // Other ranks mark the next one, as when they take turns.
    const MarkedStep& next = counter.open.begin()->second.step;
    if (next.start_ns >= step.start_ns) {
      report.next = next.number;
      step.end_ns = next.start_ns;
      step.barrier = {};
    }
  }
  if (const std::optional<MarkReport>& before = counter.latest) {
    // A stray number from a rank that marks no others.
    if (report.next == MarkReport::kNoNext && step.start_ns < before->step.start_ns) return;
    step.start_ns = before->next >= step.number ? before->step.end_ns
                                                : std::max(step.start_ns, before->step.end_ns);
  }
  step.end_ns = std::max(step.end_ns, step.start_ns);
  if (counter.is_unfinished(report)) return tell_of_unfinished(counter, step);
  if (report.next_unentered) step.barrier = {};
  if (step.barrier.name().empty() && step.end != MarkedStep::End::lost) {
    ColumnRecorder& recorder =
        barriers_.of_marks(counter.told.value().ranks, placement_.group(counter.key.among));
    step.barrier = recorder.name().value();
    step.first = step.last = Generation{recorder.next()};
    step.end = MarkedStep::End::with_last;
    walk(report, recorder);
    unkept_[counter.key].emplace(step.number, report);
  }
  counter.unsent.push_back(step);
  counter.latest = std::move(report);
}

// No more reports of the `last` steps have come for a while.
bool MarkRecorder::can_complete_first(Counter& counter, bool last) {
  MarkedStep& first = counter.open.begin()->second.step;
  if (counter.unheard.without(roll_call_.asked()) != counter.unheard) {
    if (counter.open.size() > kMostOpenSteps) first.end = MarkedStep::End::lost;
    return first.end == MarkedStep::End::lost;
  }
  counter.unheard = {};
  const NodeSet missing = counter.missing();
  if (missing.empty()) return true;
  Nanos until_ns = counter.open.rbegin()->second.step.end_ns;
  if (!last) {
    const auto reach = static_cast<std::ptrdiff_t>(counter.key.among.size() + 2);
    if (until_ns - first.end_ns < kLongestUnmarkedNs || std::ssize(counter.open) <= reach)
      return false;
    until_ns = std::max(first.end_ns + kLongestUnmarkedNs,
                        std::next(counter.open.begin(), reach)->second.step.end_ns);
  }
  counter.unheard = roll_call_.ask(missing, {until_ns});
  if (counter.unheard.empty()) counter.give_up(missing);
  return counter.unheard.empty();
}

// New markers may turn out to have taken over its count, within its first open step.
bool MarkRecorder::awaits_new_markers(const Counter& counter, RunTime now) const {
  const MarkReport& first = counter.open.begin()->second;
  return now - newest_heard_ < kLongestUnmarkedNs &&
         std::ranges::any_of(counters_, [&](const Counter& other) {
           return !other.told && !other.open.empty() &&
                  first.step.number < other.open.begin()->first &&
                  other.open.begin()->first < first.next;
         });
}

void MarkRecorder::advance(RunTime now, bool ended) {
  tell_of_new(now, ended);
  for (Counter& counter : counters_) {
    const bool last = ended && now - counter.last_heard >= kLastReportsNs;
    if (!counter.told) continue;
    while (!counter.open.empty() && !awaits_new_markers(counter, now) &&
           can_complete_first(counter, last))
      complete_first(counter);
    if (counter.unsent.empty() || (now < counter.send_due && !ended)) continue;
    counter.send_due = now + kBetweenMarkPiecesNs;
    send(counter);
  }
  if (!unkept_.empty()) write_ahead();
}

void MarkRecorder::tell(const Counter& counter, RunTime now) {
  sink_.save({.at_ns = now.ns, .markers = {counter.told.value()}});
}

void MarkRecorder::send(Counter& counter) {
  if (counter.unsent.empty()) return;
  if (counter.latest_pieces.size() == kMostUnsealedPieces) counter.latest_pieces.pop_front();
  counter.latest_pieces.push_back(encode_marked_steps(counter.unsent));
  ++counter.pieces;
  counter.unsent.clear();
  write_ahead();
  sink_.add_facts(counter.told.value().log(), counter.latest_pieces.back());
}

void MarkRecorder::flush() {
  for (Counter& counter : counters_) {
    for (; counter.told && !counter.open.empty(); complete_first(counter))
      counter.open.begin()->second.step.end = MarkedStep::End::lost;
    send(counter);
  }
}

bool MarkRecorder::idle() const {
  return std::ranges::all_of(counters_, [](const Counter& counter) {
    return counter.open.empty() && counter.unsent.empty();
  });
}

}  // namespace lastin::agent
