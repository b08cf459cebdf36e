#include "agent/step_recorder.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lastin::agent {
namespace {

// Long enough to be past most loops that read the input, and short enough to watch a run live.
constexpr Nanos kLeastLoopNs = 5 * kSecond;
// A loop that has turned for this long is taken, settled or not.
constexpr Nanos kLongestDoubtNs = 60 * kSecond;
// A short loop at the end is taken if it has one part in this many of the run.
constexpr Nanos kLastLoopPart = 32;
// A loop that turns this fast for this long is a solver's, and a second log of it would double what
// recording costs.
constexpr Nanos kFastTurnNs = 100 * kMicro;
constexpr std::uint64_t kMostFastSteps = 20'000;
// At this rate the agent has no time to spare, so such a loop is looked for early.
constexpr Nanos kBareTurnNs = 10 * kMicro;
constexpr std::size_t kFirstLookBytes = std::size_t{2} << 20;
constexpr std::size_t kMostHeldBytes = std::size_t{24} << 20;
constexpr std::size_t kHeldRowBytes = 40;
// About a tenth of a millisecond's work. A walked generation's link counts as many rows.
constexpr std::size_t kRowsInSlice = 4'000;
constexpr std::size_t kRowsForLink = 16;
constexpr std::size_t kCandidateBytes = 2'000;
// More than a search can hold. Only the last before each step is needed.
constexpr std::size_t kMostTailCalls = std::size_t{1} << 20;
// One barrier's records come no later than this after another's of the same time.
constexpr Nanos kLatestRecordNs = 2 * kSecond;
constexpr std::size_t kMostMarks = std::size_t{1} << 18;
// Of the loops on barriers of one size, so many are held against each other.
constexpr std::size_t kMostRivals = 32;
constexpr std::uint64_t kLeastOuterTurns = 8;
constexpr std::uint64_t kMarkedStepsToChoose = 8;
// Fewer may be marks after the loop's end.
constexpr std::uint64_t kMarkedStepsToMove = 3;
constexpr std::string_view kMovedTooOften =
    "the steps changed their communicator too often to be followed";
constexpr BarrierId kNoBarrier{};

Nanos turn_ns(const MainLoop& loop) { return loop.covers_ns / static_cast<Nanos>(loop.steps); }

void each_call(const RecordColumns& columns, auto take) {
  columns.visit(
      0, columns.size(),
      [&](std::size_t row, std::size_t end) {
        for (; row < end; ++row)
          take(columns.places[columns.place[row]].call, columns.triggered_ns[row]);
      },
      [&](const Record& record) { take(record.call, record.triggered_ns); });
}

std::optional<Nanos> first_ns_of(const Label& wanted, const RecordColumns& columns) {
  std::optional<Nanos> first_ns;
  if (std::ranges::count(columns.places, wanted, &Place::call) == 0 &&
      std::ranges::count(columns.walked, wanted, &Record::call) == 0) {
    return first_ns;
  }
  each_call(columns, [&](const Label& call, Nanos end_ns) {
    if (!first_ns && call == wanted) first_ns = end_ns;
  });
  return first_ns;
}

Nanos end_ns_of(const RecordColumns& columns) {
  return std::max(columns.triggered_ns.back(),
                  columns.walked.empty() ? 0 : columns.walked.back().triggered_ns);
}

std::size_t held_bytes_of(const RecordColumns& columns) {
  std::size_t bytes =
      sizeof columns + columns.size() * kHeldRowBytes + columns.places.size() * sizeof(Place);
  for (const Record& record : columns.walked) {
    bytes += sizeof record;
    for (const Chain& chain : record.chains) bytes += chain.links.size() * sizeof(Link);
  }
  return bytes;
}

RecordColumns as_columns(const Record& record) {
  RecordColumns columns{.first = record.generation, .walked = {record}};
  columns.resize(1);
  return columns;
}

}  // namespace

void StepRecorder::add_marks(const StepMarks& marks, const NodeSet& ranks) {
  if (!std::exchange(marked_, true)) next_look_ns_ = 0;
  markers_.add(ranks);
  pending_.add(marks);
  steady_.add(marks);
  for (const auto& [step, time] : marks) latest_mark_ns_ = std::max(latest_mark_ns_, time.ns);
  while (pending_.marks.size() > kMostMarks) pending_.marks.erase(pending_.marks.begin());
}

void StepRecorder::add_entry_mark(BarrierId barrier, const NodeSet& members, Generation generation,
                                  const EntryMark& mark) {
  steady_.add(barrier, members, generation, mark.step);
  EntryMarks& marks = backgrounds_[barrier].marks;
  if (by_marks_ && barrier != loops_.back().barrier) {
    while (!marks.empty() && marks.begin()->second.time.ns < followed_ns_)
      marks.erase(marks.begin());
  }
  marks.emplace_hint(marks.end(), generation, mark);
  if (marks.size() > kMostMarks) marks.erase(marks.begin());
}

void StepRecorder::made(BarrierId barrier, Label call) {
  backgrounds_[barrier].making.call = std::move(call);
}

void StepRecorder::made_again(BarrierId barrier) {
  const auto found = backgrounds_.find(barrier);
  if (found != backgrounds_.end()) found->second.making.again = true;
}

void StepRecorder::open(BarrierId barrier, const BarrierInfo& info) {
  sink_().open(barrier, info);
  if (info.root == NodeId{0} && rooted_.emplace(barrier, info).second) ++open_;
}

void StepRecorder::append(BarrierId barrier, Record record) {
  observe(barrier, as_columns(record));
  sink_().append(barrier, std::move(record));
}

void StepRecorder::append(BarrierId barrier, RecordColumns columns) {
  observe(barrier, columns);
  sink_().append(barrier, std::move(columns));
}

void StepRecorder::drop(BarrierId barrier, Generation generation, const std::string& reason) {
  drop_range(barrier, generation, 1, reason);
}

void StepRecorder::drop_range(BarrierId barrier, Generation first, std::uint64_t count,
                              const std::string& reason) {
  sink_().drop_range(barrier, first, count, reason);
  const auto found = candidates_.find(barrier);
  if (found != candidates_.end()) found->second.held.back().dropped_after = reason;
  for (Loop& loop : loops_) {
    if (const auto heir = loop.heirs.find(barrier); heir != loop.heirs.end())
      heir->second.held.back().dropped_after = reason;
    if (loop.barrier != barrier || !loop.builder) continue;
    if (loop.backlog.empty()) {
      loop.builder->add_dropped(reason);
    } else {
      loop.backlog.back().dropped_after = reason;
    }
  }
}

// Its call may begin a step, which must be counted.
void StepRecorder::drop_unfinished(BarrierId barrier, const Record& record,
                                   const std::string& reason) {
  observe(barrier, as_columns(record));
  drop(barrier, record.generation, reason);
}

// Barriers are closed together, but each hands over its last generations just before.
void StepRecorder::close(BarrierId barrier, const std::string& failure) {
  sink_().close(barrier, failure);
  if (!rooted_.contains(barrier)) return;
  if (open_ == 1 || (by_marks_ && barrier == loops_.back().barrier)) pending_.settle();
  if (--open_ == 0) {
    if (searching_since_ns_) choose(true);
    for (std::size_t logs = 0; by_marks_ && logs < logs_ && logs_ < kMostStepsLogs;) {
      logs = logs_;
      choose(true);
    }
  }
  for (Loop& loop : loops_) {
    if (by_marks_ && loop.barrier == barrier) loop.end();
    // The steps may turn out to go on with a barrier that is still open.
    if (open_ > 0) continue;
    hand_on(loop, true);
    loop.end();
    for (const BarrierId older : std::exchange(loop.older_logs, {})) sink_().close(older, failure);
    const auto log = std::exchange(loop.open_log, {});
    if (!log) continue;
    const bool last = by_marks_ && logs_ == kMostStepsLogs && &loop == &loops_.back();
    if (last && failure.empty() && pending_.marks.size() >= kMarkedStepsToMove &&
        pending_.marks.rbegin()->first >= loop.log_end) {
      sink_().drop_range(*log, loop.log_end, pending_.marks.rbegin()->first - loop.log_end + 1,
                         std::string(kMovedTooOften));
    }
    sink_().close(*log, failure);
  }
}

void StepRecorder::observe(BarrierId barrier, const RecordColumns& columns) {
  if (!rooted_.contains(barrier) || columns.size() == 0) return;
  if (by_marks_ && barrier == loops_.back().barrier) leave_if_unsteady(columns);
  if (by_marks_ && barrier == loops_.back().barrier) follow_marks(end_ns_of(columns));
  for (Loop& loop : loops_) {
    if (loop.tail == barrier && loop.builder) loop.add_tail(columns);
    if (loop.barrier != barrier) {
      offer(loop, barrier, columns);
      hand_on(loop, false);
      continue;
    }
    reach(loop, end_ns_of(columns));
    if (!pending_.unsure_from_ns()) loop.waiting_bytes = 0;
    if (by_marks_ && loop.waiting_bytes > kMostHeldBytes) pending_.settle();
    loop.tail_until_ns = std::max(loop.tail_until_ns, end_ns_of(columns) - kLatestRecordNs);
    loop.add(columns, unsure_from_ns(loop));
  }
  if (logs_ == kMostStepsLogs) return;
  latest_ns_ = std::max(latest_ns_, end_ns_of(columns));
  if (by_marks_) {
    if (barrier != loops_.back().barrier) hold(barrier, columns);
    return;
  }
  watch_calls(barrier, columns);
  if (!loops_.empty()) {
    // Marks in a loop that has its numbers come too late.
    const Nanos numbered_ns = searching_since_ns_ ? last_turn_ns_ : latest_ns_;
    for (; !pending_.marks.empty() && pending_.marks.begin()->second.ns <= numbered_ns;
         pending_.marks.erase(pending_.marks.begin()))
      too_late_ = pending_.marks.begin()->first;
    marked_ = !pending_.marks.empty();
    EntryMarks& entered = backgrounds_[barrier].marks;
    while (!entered.empty() && entered.begin()->second.step <= too_late_)
      entered.erase(entered.begin());
  }
  if (searching_since_ns_) hold(barrier, columns);
}

// A turn matters if it ends a search or a later loop. Most batches have no such turn and no new
// call, which their places show.
void StepRecorder::watch_calls(BarrierId barrier, const RecordColumns& columns) {
  const auto last = std::find_if(loops_.rbegin(), loops_.rend(),
                                 [](const Loop& loop) { return loop.builder.has_value(); });
  auto watched_end = last == loops_.rend() ? loops_.begin() : last.base() - 1;
  if (searching_since_ns_) watched_end = loops_.end();
  const auto tells = [&](const Label& call) {
    return !first_made_ns_.contains(call.hash()) ||
           std::any_of(loops_.begin(), watched_end,
                       [&](const Loop& loop) { return loop.turns_at(call); });
  };
  if (std::ranges::none_of(columns.places, tells, &Place::call) &&
      std::ranges::none_of(columns.walked, tells, &Record::call)) {
    return;
  }
  each_call(columns, [&](const Label& call, Nanos end_ns) { note_call(barrier, call, end_ns); });
  if (!searching_since_ns_ || last_turn_ns_ < newest_call_ns_) return;
  searching_since_ns_.reset();
  forget_held();
}

void StepRecorder::note_call(BarrierId barrier, const Label& call, Nanos end_ns) {
  if (first_made_ns_.try_emplace(call.hash(), end_ns).second) {
    newest_call_ns_ = std::max(newest_call_ns_, end_ns);
    if (!searching_since_ns_) searching_since_ns_ = next_look_ns_ = end_ns;
  }
  const auto turned = std::ranges::find_if(
      loops_, [&](const Loop& loop) { return loop.barrier == barrier && loop.turns_at(call); });
  if (turned == loops_.end()) return;
  last_turn_ns_ = std::max(last_turn_ns_, end_ns);
  // Those were inside one of its steps, as a long output is.
  std::for_each(turned + 1, loops_.end(), std::mem_fn(&Loop::end));
}

void StepRecorder::hold(BarrierId barrier, const RecordColumns& columns) {
  const bool was_small = held_bytes_ < kFirstLookBytes;
  Candidate& candidate = candidates_[barrier];
  if (candidate.held.empty()) held_bytes_ += kCandidateBytes;
  candidate.held.push_back({columns});
  if (!by_marks_) candidate.calls.add(columns);
  held_bytes_ += held_bytes_of(columns);
  if (held_bytes_ > kMostHeldBytes || (was_small && held_bytes_ >= kFirstLookBytes && !by_marks_) ||
      latest_ns_ >= next_look_ns_) {
    const Nanos since_ns = searching_since_ns_.value_or(0);
    next_look_ns_ = marked_ ? latest_ns_ + 100 * kMilli
                            : std::max(latest_ns_ + (latest_ns_ - since_ns) / 4,
                                       since_ns + kLeastLoopNs + kSecond);
    choose(held_bytes_ > kMostHeldBytes);
  }
}

// The marked steps' barrier has come so far. The others' generations are held only while it has
// none, and it may only be pausing.
void StepRecorder::follow_marks(Nanos until_ns) {
  followed_ns_ = until_ns;
  next_look_ns_ = followed_ns_ + kLongestDoubtNs;
  for (auto& [other, candidate] : candidates_) {
    std::deque<Held>& held = candidate.held;
    for (; !held.empty() && end_ns_of(held.front().columns) < followed_ns_; held.pop_front())
      held_bytes_ -= held_bytes_of(held.front().columns);
  }
  held_bytes_ -= kCandidateBytes * std::erase_if(candidates_, [](const auto& one) {
                   return one.second.held.empty();
                 });
}

// Steps without a generation would be dropped, so they are cut from a barrier that has them all.
void StepRecorder::leave_if_unsteady(const RecordColumns& columns) {
  Loop& loop = loops_.back();
  const std::optional<Generation> skip =
      steady_.take_skip(loop.barrier, columns.first + columns.size());
  if (!skip || *skip < columns.first || logs_ == kMostStepsLogs || pending_.unsure_from_ns() ||
      !steady_.steadier_than(loop.barrier)) {
    return;
  }
  for (const Record& record : columns.records(0, *skip - columns.first))
    loop.add(as_columns(record), std::nullopt);
  loop.barrier = kNoBarrier;
  next_look_ns_ = 0;
}

bool StepRecorder::share_ranks(BarrierId one, BarrierId other) const {
  const NodeSet& members = rooted_.at(one).members;
  return members.without(rooted_.at(other).members) != members;
}

void StepRecorder::offer(Loop& loop, BarrierId barrier, const RecordColumns& columns) const {
  if (!loop.builder || loop.once.name().empty() || loop.peers.contains(barrier)) return;
  if (!loop.heirs.contains(barrier)) {
    const std::optional<Nanos> from_ns = first_ns_of(loop.once, columns);
    if (!from_ns) return;
    if (*from_ns <= loop.latest_ns || !share_ranks(barrier, loop.barrier))
      return add_peer(loop, barrier);
    loop.heirs[barrier].from_ns = *from_ns;
  }
  Heir& heir = loop.heirs[barrier];
  heir.held.push_back({columns});
  heir.bytes += held_bytes_of(columns);
}

// The loop's own barrier has come so far.
void StepRecorder::reach(Loop& loop, Nanos time_ns) const {
  loop.latest_ns = time_ns;
  for (const auto& [barrier, heir] : loop.heirs) {
    if (heir.from_ns <= time_ns) add_peer(loop, barrier);
  }
  std::erase_if(loop.heirs, [&](const auto& heir) { return loop.peers.contains(heir.first); });
}

// Communicators that replace each other, but overlap, are two barriers which take turns.
void StepRecorder::add_peer(Loop& loop, BarrierId barrier) const {
  loop.peers.insert(barrier);
  const auto own = backgrounds_.find(loop.barrier);
  const auto other = backgrounds_.find(barrier);
  if (own == backgrounds_.end() || other == backgrounds_.end()) return;
  const Making& one = own->second.making;
  const Making& two = other->second.making;
  if (loop.builder && (one.again || two.again) && one.call == two.call &&
      rooted_.at(barrier).members == rooted_.at(loop.barrier).members) {
    loop.builder->doubt(fmt::format("the loop also turns on {}, and those turns are not counted",
                                    rooted_.at(barrier).name));
  }
}

// Until `now`, the loop's own barrier may only be pausing.
void StepRecorder::hand_on(Loop& loop, bool now) {
  while (loop.builder && !loop.heirs.empty()) {
    const auto first = std::ranges::min_element(
        loop.heirs, {}, [](const auto& heir) { return heir.second.from_ns; });
    std::size_t bytes = 0;
    for (const auto& [barrier, heir] : loop.heirs) bytes += heir.bytes;
    if (!now && bytes <= kMostHeldBytes && latest_ns_ - first->second.from_ns < kLongestDoubtNs)
      return;
    while (!loop.backlog.empty()) loop.work_off_oldest();
    loop.peers.insert(std::exchange(loop.barrier, first->first));
    loop.builder->move_to(Label(rooted_.at(loop.barrier).name));
    loop.backlog = std::move(loop.heirs.extract(first).mapped().held);
    reach(loop, end_ns_of(loop.backlog.back().columns));
  }
}

void StepRecorder::forget_held() {
  candidates_.clear();
  held_bytes_ = 0;
}

std::uint64_t StepRecorder::marked_steps_in(const Candidate& candidate) const {
  std::uint64_t steps = 0;
  auto mark = pending_.marks.begin();
  const auto pass = [&](const Label& /*call*/, Nanos end_ns) {
    const auto before = mark;
    while (mark != pending_.marks.end() && mark->second.ns <= end_ns) ++mark;
    steps += mark != before ? 1 : 0;
  };
  for (const Held& held : candidate.held) each_call(held.columns, pass);
  return steps;
}

Making StepRecorder::making_of(BarrierId barrier) const {
  const auto found = backgrounds_.find(barrier);
  Making making = found != backgrounds_.end() ? found->second.making : Making();
  const Nanos made_ns = candidates_.at(barrier).calls.start_ns();
  Nanos before_ns = std::max(last_turn_ns_ <= made_ns ? last_turn_ns_ : 0, began_ns_);
  for (const auto& [other, candidate] : candidates_)
    before_ns = std::max(before_ns, candidate.calls.last_end_until(made_ns));
  making.lead_in_ns = made_ns - before_ns;
  return making;
}

StepRecorder::Option StepRecorder::best_of(std::vector<Option> options) const {
  // Of loops on barriers of one size, a solver's own has the short turns.
  // Those without rank 0 are here only because their lowest member shares its host.
  const auto standing = [&](const Option& option) {
    return std::pair(option.members, rooted_.at(option.barrier).members.contains(NodeId{0}));
  };
  std::ranges::stable_sort(options, std::greater(), [&](const Option& option) {
    const auto& loop = option.loop;
    const bool long_turns = loop && turn_ns(*loop) >= kShortTurnNs;
    return std::tuple(standing(option), long_turns, loop ? loop->steps : option.reach);
  });
  std::erase_if(options, [&, first = options.front().barrier](const Option& option) {
    return !share_ranks(first, option.barrier);
  });
  const Option* best = &options.front();
  if (!best->loop) return *best;
  // Or its turns are long too, and lie inside those of another.
  std::string doubt;
  const auto smaller = std::ranges::partition_point(
      options, [&](const Option& option) { return standing(option) == standing(*best); });
  const auto rivals = std::span(options).first(
      std::min(static_cast<std::size_t>(smaller - options.begin()), kMostRivals));
  for (const Option& other : rivals) {
    const MainLoop& own = best->loop.value();
    const MainLoop& rival = other.loop.value();
    const CallHistory& own_calls = candidates_.at(best->barrier).calls;
    const CallHistory& rival_calls = candidates_.at(other.barrier).calls;
    if (5 * rival.steps <= 4 * own.steps && rival.steps >= kLeastOuterTurns) {
      CallHistory::Nesting nesting = own_calls.nesting(own, rival_calls, rival);
      if (nesting.inside) best = &other;
      if (nesting.inside || doubt.empty()) doubt = std::move(nesting.doubt);
    } else if (5 * own.steps > 4 * rival.steps && 5 * rival.steps > 4 * own.steps) {
      // A call that each step makes once tells more than the pauses between solves.
      if (own.least_calls > 0 && rival.least_calls == 0) best = &other;
    } else if (5 * own.steps <= 4 * rival.steps && doubt.empty() &&
               !rival_calls.nesting(rival, own_calls, own).inside) {
      doubt = doubt_about(rival.once);
    }
  }
  // Or components take their own steps, and all ranks meet only to couple them.
  for (auto other = smaller; other != options.end() && doubt.empty(); ++other) {
    const MainLoop& rival = other->loop.value();
    if (turn_ns(rival) >= kShortTurnNs && 5 * best->loop.value().steps <= 4 * rival.steps)
      doubt = doubt_about(rival.once);
  }
  Option chosen = *best;
  const CallHistory& calls = candidates_.at(best->barrier).calls;
  MainLoop& loop = chosen.loop.emplace(calls.main_loop(making_of(best->barrier)).value());
  if (!doubt.empty()) loop.doubt = std::move(doubt);
  for (const Option& other : rivals) {
    if (&other == best || chosen.tail) continue;
    if (calls.is_followed_by(loop, candidates_.at(other.barrier).calls)) {
      chosen.tail = other.barrier;
      loop.at_top = false;
    }
  }
  return chosen;
}

// The loop may have begun on a barrier that has had no generation since.
StepRecorder::Option StepRecorder::with_first_barrier(Option chosen) const {
  if (!chosen.loop) return chosen;
  MainLoop& loop = *chosen.loop;
  const auto from_ns = [&](const Candidate& candidate) {
    for (const Held& held : candidate.held) {
      if (const std::optional<Nanos> first_ns = first_ns_of(loop.once, held.columns))
        return *first_ns;
    }
    return RunTime::never().ns;
  };
  const BarrierId found_on = chosen.barrier;
  const Nanos found_ns = from_ns(candidates_.at(found_on));
  Nanos earliest_ns = found_ns;
  for (const auto& [barrier, candidate] : candidates_) {
    if (end_ns_of(candidate.held.back().columns) >= found_ns || !share_ranks(barrier, found_on))
      continue;
    if (const Nanos its_ns = from_ns(candidate); its_ns < earliest_ns)
      std::tie(chosen.barrier, earliest_ns) = std::tie(barrier, its_ns);
  }
  if (chosen.barrier == found_on) return chosen;
  // Only the first turn shows on which side of the call the work lies.
  const std::optional<MainLoop> first =
      candidates_.at(chosen.barrier).calls.main_loop(making_of(chosen.barrier));
  if (first && first->once == loop.once && first->begins == loop.begins && !chosen.tail) {
    loop.at_top = first->at_top;
    loop.doubt = first->doubt;
  }
  return chosen;
}

// Keeps those that take up the marks first, and returns their greatest reach.
std::uint64_t StepRecorder::keep_earliest(std::vector<Option>& options) const {
  const auto start_ns = [&](const Option& option) {
    return end_ns_of(candidates_.at(option.barrier).held.front().columns);
  };
  if (options.empty()) return 0;
  const Option first = *std::ranges::min_element(options, {}, start_ns);
  const Nanos until_ns = end_ns_of(candidates_.at(first.barrier).held.back().columns);
  std::erase_if(options, [&](const Option& option) { return start_ns(option) > until_ns; });
  return std::ranges::max_element(options, {}, &Option::reach)->reach;
}

bool StepRecorder::has_marker(BarrierId barrier) const {
  const NodeSet& members = rooted_.at(barrier).members;
  return members.without(markers_) != members;
}

// Another component's marks fall anywhere among a barrier's generations, at times two in one.
std::optional<BarrierId> StepRecorder::better_for_marks(BarrierId barrier) const {
  return has_marker(barrier) ? steady_.steadier_than(barrier, !by_marks_)
                             : steady_.of_markers(rooted_.at(barrier).members.size());
}

void StepRecorder::choose(bool now) {
  if (now) pending_.settle();
  // Until the steps so far are cut, their marks would count as new ones.
  if (by_marks_ && !pending_.unsure_from_ns()) {
    while (!loops_.back().backlog.empty()) loops_.back().work_off_oldest();
  }
  // The first pass over the steps would take a leap that is on trial for good.
  if (marked_ && pending_.unsure_from_ns()) return;
  std::vector<Option> options;
  std::uint64_t most_reach = 0;
  const bool may_be_over = by_marks_ && loops_.back().barrier != kNoBarrier;
  for (const auto& [barrier, candidate] : candidates_) {
    Option option{.barrier = barrier, .members = rooted_.at(barrier).members.size()};
    if (!marked_) option.loop = candidate.calls.main_loop();
    // Its records may be a little later than these.
    const auto steadier = marked_ ? better_for_marks(barrier) : std::nullopt;
    if (steadier && (!now || candidates_.contains(*steadier))) continue;
    // What is held may begin with the last turns of the loop before.
    if (option.loop && first_made_ns_.at(option.loop->once.hash()) <= last_turn_ns_) continue;
    option.reach = option.loop ? option.loop->covers_ns + 1 : marked_steps_in(candidate);
    most_reach = std::max(most_reach, option.reach);
    if (option.reach >= (may_be_over ? kMarkedStepsToMove : 1))
      options.push_back(std::move(option));
  }
  if (by_marks_) most_reach = keep_earliest(options);
  std::erase_if(options, [&](const Option& option) { return 2 * option.reach <= most_reach; });
  if (options.empty()) {
    if (now) forget_held();
    return;
  }
  const Option best = best_of(std::move(options));
  const auto& loop = best.loop;
  const bool trifle = loop && !loops_.empty() && held_bytes_ <= kMostHeldBytes &&
                      loop->covers_ns < std::min(kLeastLoopNs, latest_ns_ / kLastLoopPart);
  if (loop && loop->steps > kMostFastSteps && turn_ns(*loop) < kFastTurnNs) {
    if (!now && turn_ns(*loop) >= kBareTurnNs) return;
    take(best.barrier, loop);
  } else if ((now && !trifle) ||
             (loop ? loop->covers_ns >= (loop->settled ? kLeastLoopNs : kLongestDoubtNs)
                   : best.reach >= kMarkedStepsToChoose)) {
    begin(with_first_barrier(best));
  }
}

// Ends the search.
StepRecorder::Loop& StepRecorder::take(BarrierId barrier, const std::optional<MainLoop>& found) {
  if (!found) std::ranges::for_each(loops_, &Loop::end);
  by_marks_ = !found;
  Loop& loop = loops_.emplace_back();
  loop.barrier = barrier;
  if (found) loop.once = found->once;
  loop.backlog.swap(candidates_.at(barrier).held);
  searching_since_ns_.reset();
  if (found) {
    loop.latest_ns = end_ns_of(loop.backlog.back().columns);
    forget_held();
  } else {
    // The marks may have gone on to a third barrier already.
    for (const Held& held : loop.backlog) held_bytes_ -= held_bytes_of(held.columns);
    for (auto& [other, candidate] : candidates_) candidate.calls = {};
  }
  return loop;
}

void StepRecorder::begin(const Option& chosen) {
  const BarrierId barrier = chosen.barrier;
  const std::optional<MainLoop>& found = chosen.loop;
  const std::deque<Held> tail =
      chosen.tail ? std::move(candidates_.at(*chosen.tail).held) : std::deque<Held>();
  const bool moves = by_marks_;
  std::map<BarrierId, std::deque<Held>> others;
  for (auto& [other, candidate] : candidates_) {
    if (found && other != barrier) others[other].swap(candidate.held);
  }
  Loop& loop = take(barrier, found);
  loop.tail = chosen.tail;
  for (const Held& held : tail) loop.add_tail(held.columns);
  const BarrierInfo& info = rooted_.at(barrier);
  StepBuilder& builder = loop.builder.emplace(
      Label(info.name), found ? Label(found->begins.name(), found->doubt) : Label());
  const bool by_members = has_marker(barrier);
  loop.by_times = !found && !by_members;
  const auto cut = [&](PendingMarks& marks, EntryMarks& entered, TailCalls& calls) {
    return found ? cut_at(*found, calls)
                 : cut_at_marks(marks, by_members ? &entered : nullptr, info.members.size());
  };
  EntryMarks& entered = backgrounds_[barrier].marks;
  if (moves) {
    std::erase_if(entered, [&](const auto& one) {
      return pending_.marks.empty() || one.second.step < pending_.marks.begin()->first;
    });
  }
  if (!found) follow_marks(end_ns_of(loop.backlog.back().columns));
  std::tuple copies(pending_, entered, loop.tail_calls);
  builder.start(std::apply(cut, copies), std::nullopt);
  for (const Held& held : loop.backlog) {
    if (!builder.knows_usual()) builder.add(held.columns);
  }

  builder.start(cut(pending_, entered, loop.tail_calls), output_of(loop, moves));
  for (const auto& [other, batches] : others) {
    for (const Held& held : batches) {
      offer(loop, other, held.columns);
      if (loop.heirs.contains(other))
        loop.heirs[other].held.back().dropped_after = held.dropped_after;
    }
  }
  loop.catch_up(unsure_from_ns(loop));
}

StepBuilder::Output StepRecorder::output_of(Loop& loop, bool moves) {
  loop.log_name = loop_name(kStepsLog, logs_++);
  loop.log_barrier = loop.barrier;
  const auto log_from = [this, &loop, moves](Generation first) {
    if (!loop.open_log) {
      if (moves) skip_marks_until(first);
      const BarrierInfo& info = rooted_.at(loop.log_barrier);
      loop.open_log = BarrierId{hash_name(loop.log_name)};
      sink_().open(*loop.open_log, {loop.log_name, info.members, info.root, first});
    }
    return *loop.open_log;
  };
  const auto dropped = [this, log_from, &loop](Generation first, std::uint64_t count,
                                               const std::string& reason) {
    loop.log_end = first + count;
    sink_().drop_range(log_from(first), first, count, reason);
  };
  const auto saved = [this, log_from, dropped, &loop](RecordColumns steps) {
    if (loop.moved_too_often)
      return dropped(steps.first, steps.size(), std::string(kMovedTooOften));
    loop.log_end = steps.first + steps.size();
    const BarrierId log = log_from(steps.first);
    sink_().append(log, std::move(steps));
  };
  const auto moved = [this, &loop] {
    loop.moved_too_often = loop.open_log && logs_ == kMostStepsLogs;
    if (loop.moved_too_often) return;
    loop.log_barrier = loop.barrier;
    if (!loop.open_log) return;
    loop.older_logs.push_back(*loop.open_log);
    loop.open_log.reset();
    loop.log_name = loop_name(kStepsLog, logs_++);
  };
  return {saved, dropped, moved};
}

// The marked steps' last log then ends where the next begins, so a reader need not wait for more.
void StepRecorder::skip_marks_until(Generation step) {
  const auto last = std::find_if(loops_.rbegin(), loops_.rend(),
                                 [](const Loop& loop) { return loop.open_log.has_value(); });
  if (last == loops_.rend() || !last->once.name().empty() || step <= last->log_end) return;
  sink_().drop_range(last->open_log.value(), last->log_end, step - last->log_end,
                     std::string(kNotMarked));
  last->log_end = step;
}

std::optional<Nanos> StepRecorder::unsure_from_ns(const Loop& loop) const {
  if (loop.tail) return loop.tail_until_ns;
  const std::optional<Nanos> leap_ns = by_marks_ ? pending_.unsure_from_ns() : std::nullopt;
  if (!loop.by_times) return leap_ns;
  // The marks may come from another host, and later than the generations that they precede.
  const Nanos known_ns = std::max(latest_mark_ns_, followed_ns_ - kLatestRecordNs);
  return std::min(known_ns, leap_ns.value_or(known_ns));
}

void StepRecorder::catch_up() {
  for (Loop& loop : loops_) loop.catch_up(unsure_from_ns(loop));
}

void StepRecorder::Loop::add(const RecordColumns& columns, std::optional<Nanos> until_ns) {
  if (!builder) return;
  waiting_bytes = until_ns ? waiting_bytes + held_bytes_of(columns) : 0;
  if (backlog.empty() && !until_ns) return builder->add(columns);
  backlog.push_back({columns});
  if (!until_ns) work_off_oldest();
  catch_up(until_ns);
}

void StepRecorder::Loop::add_tail(const RecordColumns& columns) {
  each_call(columns,
            [&](const Label& call, Nanos end_ns) { tail_calls.emplace_back(call, end_ns); });
  while (tail_calls.size() > kMostTailCalls) tail_calls.pop_front();
  tail_until_ns = std::max(tail_until_ns, end_ns_of(columns));
}

void StepRecorder::Loop::work_off_oldest() {
  const Held& oldest = backlog.front();
  if (builder) builder->add(oldest.columns);
  if (builder && oldest.dropped_after) builder->add_dropped(*oldest.dropped_after);
  backlog.pop_front();
}

void StepRecorder::Loop::catch_up(std::optional<Nanos> until_ns) {
  for (std::size_t rows = 0; rows < kRowsInSlice && !backlog.empty(); work_off_oldest()) {
    const RecordColumns& oldest = backlog.front().columns;
    if (until_ns && end_ns_of(oldest) >= *until_ns) return;
    rows += oldest.size();
    for (const Record& record : oldest.walked) {
      for (const Chain& chain : record.chains) rows += kRowsForLink * chain.links.size();
    }
  }
}

void StepRecorder::Loop::end() {
  if (!builder) return;
  while (!backlog.empty()) work_off_oldest();
  builder->finish(!once.name().empty());
  builder.reset();
  heirs.clear();
}

}  // namespace lastin::agent
