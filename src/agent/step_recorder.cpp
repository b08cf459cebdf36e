#include "agent/step_recorder.h"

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
constexpr std::size_t kMostCandidates = 256;
constexpr std::size_t kMostMarks = std::size_t{1} << 18;
constexpr std::uint64_t kMarkedStepsToChoose = 8;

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

RecordColumns as_columns(const Record& record) {
  RecordColumns columns{.first = record.generation, .walked = {record}};
  columns.resize(1);
  return columns;
}

StepBuilder::Cut cut_at(const MainLoop& loop) {
  struct Role {
    bool once = false;
    bool begins = false;
  };
  return [loop, roles = std::vector<std::optional<Role>>(), armed = true, next = Generation{1},
          due = std::optional<Generation>(), calls = std::uint64_t{0}, once_ns = Nanos{0}](
             std::size_t site, const Label& call, Generation /*generation*/, Nanos end_ns) mutable {
    if (site >= roles.size()) roles.resize(site + 1);
    std::optional<Role>& role = roles[site];
    if (!role) role = {call == loop.once, call == loop.begins};
    // A step that skips its first call, as one with no iteration does, begins at `once`.
    std::optional<Generation> step;
    const bool in_solve = calls > 0 && loop.least_calls > 0 &&
                          (calls < loop.least_calls || end_ns - once_ns < loop.least_gap_ns);
    if (armed && !in_solve && (role->begins || (role->once && !loop.repeats)))
      step = std::exchange(next, next + 1);
    if (role->once) {
      calls = step ? 1 : calls + 1;
      once_ns = end_ns;
    }
    armed = role->once || (armed && !step);
    if (loop.at_top) std::swap(due, step);
    return step ? std::optional(StepBuilder::Begin{*step}) : std::nullopt;
  };
}

}  // namespace

void StepRecorder::add_marks(const StepMarks& marks, const NodeSet& ranks) {
  if (!std::exchange(marked_, true)) next_look_ns_ = 0;
  markers_.add(ranks);
  merge_marks(marks, marks_);
  while (marks_.size() > kMostMarks) marks_.erase(marks_.begin());
}

// Null for a barrier that steps will never be cut from.
StepRecorder::Background* StepRecorder::background_of(BarrierId barrier) {
  const bool wanted = by_marks_
                          ? barrier == loops_.back().barrier
                          : candidates_.size() < kMostCandidates || candidates_.contains(barrier);
  return wanted ? &backgrounds_[barrier] : nullptr;
}

void StepRecorder::add_entry_mark(BarrierId barrier, Generation generation, const EntryMark& mark) {
  Background* background = background_of(barrier);
  if (background == nullptr) return;
  EntryMarks& marks = background->marks;
  marks.emplace_hint(marks.end(), generation, mark);
  if (marks.size() > kMostMarks) marks.erase(marks.begin());
}

void StepRecorder::made(BarrierId barrier, Label call) {
  if (Background* background = background_of(barrier)) background->making.call = std::move(call);
}

void StepRecorder::made_again(BarrierId barrier) {
  const auto found = backgrounds_.find(barrier);
  if (found != backgrounds_.end()) found->second.making.again = true;
}

void StepRecorder::open(BarrierId barrier, const BarrierInfo& info) {
  sink_().open(barrier, info);
  if (info.root == NodeId{0} && candidates_.size() < kMostCandidates) {
    candidates_[barrier].info = info;
  }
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
  if (found == candidates_.end()) return;
  if (!found->second.held.empty()) found->second.held.back().dropped_after = reason;
  for (Loop& loop : loops_) {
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
  const auto found = candidates_.find(barrier);
  if (found == candidates_.end()) return;
  found->second.closed = true;
  if (searching_since_ns_ &&
      std::ranges::all_of(candidates_, [](const auto& one) { return one.second.closed; })) {
    choose(true);
  }
  for (Loop& loop : loops_) {
    if (!candidates_.at(loop.barrier).closed) continue;
    loop.end();
    if (const auto log = std::exchange(loop.open_log, {})) sink_().close(*log, failure);
  }
}

void StepRecorder::observe(BarrierId barrier, const RecordColumns& columns) {
  const auto found = candidates_.find(barrier);
  if (found == candidates_.end() || columns.size() == 0) return;
  for (Loop& loop : loops_) {
    if (loop.barrier == barrier) loop.add(columns);
  }
  if (by_marks_ || logs_ == kMostStepsLogs) return;
  watch_calls(barrier, columns);
  for (const Record& record : columns.walked)
    latest_ns_ = std::max(latest_ns_, record.triggered_ns);
  latest_ns_ = std::max(latest_ns_, columns.triggered_ns.back());
  if (!loops_.empty()) {
    // Marks in a loop that has its numbers come too late.
    const Nanos numbered_ns = searching_since_ns_ ? last_turn_ns_ : latest_ns_;
    for (; !marks_.empty() && marks_.begin()->second.ns <= numbered_ns;
         marks_.erase(marks_.begin()))
      too_late_ = marks_.begin()->first;
    marked_ = !marks_.empty();
    EntryMarks& entered = backgrounds_[barrier].marks;
    while (!entered.empty() && entered.begin()->second.step <= too_late_)
      entered.erase(entered.begin());
  }
  if (searching_since_ns_) hold(found->second, columns);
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
           std::ranges::find(loops_.begin(), watched_end, call, &Loop::once) != watched_end;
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
      loops_, [&](const Loop& loop) { return loop.barrier == barrier && loop.once == call; });
  if (turned == loops_.end()) return;
  last_turn_ns_ = std::max(last_turn_ns_, end_ns);
  // Those were inside one of its steps, as a long output is.
  std::for_each(turned + 1, loops_.end(), std::mem_fn(&Loop::end));
}

void StepRecorder::hold(Candidate& candidate, const RecordColumns& columns) {
  const bool was_small = held_bytes_ < kFirstLookBytes;
  candidate.held.push_back({columns});
  candidate.calls.add(columns);
  held_bytes_ +=
      sizeof columns + columns.size() * kHeldRowBytes + columns.places.size() * sizeof(Place);
  for (const Record& record : columns.walked) {
    held_bytes_ += sizeof record;
    for (const Chain& chain : record.chains) held_bytes_ += chain.links.size() * sizeof(Link);
  }
  if (held_bytes_ > kMostHeldBytes || (was_small && held_bytes_ >= kFirstLookBytes) ||
      latest_ns_ >= next_look_ns_) {
    const Nanos since_ns = searching_since_ns_.value();
    next_look_ns_ = marked_ ? latest_ns_ + 100 * kMilli
                            : std::max(latest_ns_ + (latest_ns_ - since_ns) / 4,
                                       since_ns + kLeastLoopNs + kSecond);
    choose(held_bytes_ > kMostHeldBytes);
  }
}

void StepRecorder::forget_held() {
  for (auto& [barrier, candidate] : candidates_) {
    if (!candidate.held.empty()) candidate = {candidate.info, {}, {}, candidate.closed};
  }
  held_bytes_ = 0;
}

std::uint64_t StepRecorder::marked_steps_in(const Candidate& candidate) const {
  std::uint64_t steps = 0;
  auto mark = marks_.begin();
  const auto pass = [&](const Label& /*call*/, Nanos end_ns) {
    const auto before = mark;
    while (mark != marks_.end() && mark->second.ns <= end_ns) ++mark;
    steps += mark != before ? 1 : 0;
  };
  for (const Held& held : candidate.held) each_call(held.columns, pass);
  return steps;
}

std::optional<MainLoop> StepRecorder::loop_of(BarrierId barrier) const {
  const CallHistory& calls = candidates_.at(barrier).calls;
  const auto found = backgrounds_.find(barrier);
  if (found == backgrounds_.end() || found->second.making.call.name().empty())
    return calls.main_loop();
  Making making = found->second.making;
  const Nanos made_ns = calls.start_ns();
  Nanos before_ns = std::max(last_turn_ns_ <= made_ns ? last_turn_ns_ : 0, began_ns_);
  for (const auto& [other, candidate] : candidates_)
    before_ns = std::max(before_ns, candidate.calls.last_end_until(made_ns));
  making.lead_in_ns = made_ns - before_ns;
  return calls.main_loop(making);
}

void StepRecorder::choose(bool now) {
  struct Option {
    BarrierId barrier{};
    std::optional<MainLoop> loop;
    std::uint64_t reach = 0;  // In marked steps, or else in time.
    std::size_t members = 0;
  };
  std::vector<Option> options;
  std::uint64_t most_reach = 0;
  for (const auto& [barrier, candidate] : candidates_) {
    Option option{.barrier = barrier, .members = candidate.info.members.size()};
    if (!marked_) option.loop = loop_of(barrier);
    // What is held may begin with the last turns of the loop before.
    if (option.loop && first_made_ns_.at(option.loop->once.hash()) <= last_turn_ns_) continue;
    option.reach = option.loop ? option.loop->covers_ns + 1 : marked_steps_in(candidate);
    most_reach = std::max(most_reach, option.reach);
    if (option.reach > 0) options.push_back(std::move(option));
  }
  std::erase_if(options, [&](const Option& option) { return 2 * option.reach <= most_reach; });
  // Of loops on barriers of one size, a solver's own has the short turns.
  const auto best = std::ranges::max_element(options, {}, [](const Option& option) {
    const auto& loop = option.loop;
    const bool long_turns = loop && turn_ns(*loop) >= kShortTurnNs;
    return std::tuple(option.members, long_turns, loop ? loop->steps : option.reach);
  });
  if (best == options.end()) {
    if (now) forget_held();
    return;
  }
  const auto& loop = best->loop;
  const bool trifle = loop && !loops_.empty() && held_bytes_ <= kMostHeldBytes &&
                      loop->covers_ns < std::min(kLeastLoopNs, latest_ns_ / kLastLoopPart);
  if (loop && loop->steps > kMostFastSteps && turn_ns(*loop) < kFastTurnNs) {
    if (!now && turn_ns(*loop) >= kBareTurnNs) return;
    take(best->barrier, loop);
  } else if ((now && !trifle) ||
             (loop ? loop->covers_ns >= (loop->settled ? kLeastLoopNs : kLongestDoubtNs)
                   : best->reach >= kMarkedStepsToChoose)) {
    begin(best->barrier, loop);
  }
}

// Ends the search.
StepRecorder::Loop& StepRecorder::take(BarrierId barrier, const std::optional<MainLoop>& found) {
  if (!found) std::ranges::for_each(loops_, &Loop::end);
  by_marks_ = !found;
  Candidate& candidate = candidates_.at(barrier);
  Loop& loop = loops_.emplace_back();
  loop.barrier = barrier;
  if (found) loop.once = found->once;
  loop.backlog.swap(candidate.held);
  candidate.calls = {};
  searching_since_ns_.reset();
  forget_held();
  return loop;
}

void StepRecorder::begin(BarrierId barrier, const std::optional<MainLoop>& found) {
  Loop& loop = take(barrier, found);
  const BarrierInfo& info = candidates_.at(barrier).info;
  StepBuilder& builder = loop.builder.emplace(Label(info.name), found ? found->begins : Label());
  const bool by_members = info.members.without(markers_) != info.members;
  const auto cut = [&](StepMarks& marks, EntryMarks& entered) {
    return found ? cut_at(*found)
                 : cut_at_marks(marks, by_members ? &entered : nullptr, info.members.size());
  };
  EntryMarks& entered = backgrounds_[barrier].marks;
  std::pair copies(marks_, entered);
  builder.start(cut(copies.first, copies.second), std::nullopt);
  for (const Held& held : loop.backlog) {
    if (!builder.knows_usual()) builder.add(held.columns);
  }

  const auto log_from = [this, &loop, &info,
                         name = loop_name(kStepsLog, logs_++)](Generation first) {
    if (!loop.open_log) {
      loop.open_log = BarrierId{hash_name(name)};
      sink_().open(*loop.open_log, {name, info.members, info.root, first});
    }
    return *loop.open_log;
  };
  const StepBuilder::Output output{
      [this, log_from](RecordColumns steps) {
        const BarrierId log = log_from(steps.first);
        sink_().append(log, std::move(steps));
      },
      [this, log_from](Generation first, std::uint64_t count, const std::string& reason) {
        sink_().drop_range(log_from(first), first, count, reason);
      }};
  builder.start(cut(marks_, entered), output);
  loop.catch_up();
}

void StepRecorder::catch_up() { std::ranges::for_each(loops_, &Loop::catch_up); }

void StepRecorder::Loop::add(const RecordColumns& columns) {
  if (!builder) return;
  if (backlog.empty()) return builder->add(columns);
  backlog.push_back({columns});
  work_off_oldest();
  catch_up();
}

void StepRecorder::Loop::work_off_oldest() {
  const Held& oldest = backlog.front();
  if (builder) builder->add(oldest.columns);
  if (builder && oldest.dropped_after) builder->add_dropped(*oldest.dropped_after);
  backlog.pop_front();
}

void StepRecorder::Loop::catch_up() {
  for (std::size_t rows = 0; rows < kRowsInSlice && !backlog.empty(); work_off_oldest()) {
    const RecordColumns& oldest = backlog.front().columns;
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
}

}  // namespace lastin::agent
