#include "agent/stacks/activity.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "agent/stacks/delay_place.h"
#include "agent/timelines/stops.h"

namespace lastin::agent {
namespace {

using timeline::Sample;
using timeline::SourcePlace;

// Sampling such delays is not held against a watchdog's budget.
constexpr Nanos kWantedExcessNs = 8 * kMilli;
constexpr Nanos kEarlierRunsWithinNs = 60 * kSecond;
constexpr std::size_t kEarlierRuns = 3;
// A run that was not expected to be long has its first sample by then.
constexpr Nanos kFirstSampleNs = 10 * kMilli;
constexpr std::size_t kLeastSamplesOfARun = 3;

// Of the wanted traces, one in the function that has most of their time. Null if none is. It is the
// first past the op's usual length, where a long delay is under way wherever it began.
const Trace* commonest(const std::vector<Trace>& traces, auto wanted) {
  std::map<std::string_view, Nanos> weights_ns;
  for (const Trace& trace : traces) {
    if (wanted(trace)) weights_ns[trace.function()] += trace.weight_ns;
  }
  const auto merit = [&](const Trace& trace) {
    return std::pair(weights_ns[trace.function()], trace.past_usual);
  };
  const Trace* best = nullptr;
  for (const Trace& trace : traces) {
    if (wanted(trace) && (best == nullptr || merit(trace) > merit(*best))) best = &trace;
  }
  return best;
}

// By how much waiting for the team outweighs all else.
Nanos lead_of_waiting_ns(const std::vector<Trace>& traces) {
  Nanos lead_ns = 0;
  for (const Trace& trace : traces)
    lead_ns += trace.waits_for_team ? trace.weight_ns : -trace.weight_ns;
  return lead_ns;
}

// A sleep is nowhere near the code that ran. A thread goes on where it was stopped or preempted.
const Trace* trace_in_state(const std::vector<Trace>& traces, ThreadState state) {
  const auto of_kind = [&](Sample::Kind kind) {
    return commonest(traces, [&](const Trace& trace) { return trace.kind == kind; });
  };
  if (state == ThreadState::blocked) return of_kind(Sample::Kind::blocked);
  const Trace* stopped = state == ThreadState::stopped ? of_kind(Sample::Kind::stopped) : nullptr;
  return stopped != nullptr ? stopped : of_kind(Sample::Kind::running);
}

// The function that the parallel region's body called, or else that body.
Label worker_label(const Trace& trace) {
  std::size_t body = trace.first_own + trace.team_frames - 1;
  // LLVM wraps a body in another.
  while (body > trace.first_own &&
         trace.places[body - 1].function.find("omp_outlined") != std::string::npos)
    --body;
  const SourcePlace& named = trace.places[body > trace.first_own ? body - 1 : body];
  return Label(fmt::format("{:.200} (OpenMP thread)", named.function),
               source_of(trace.places[body]));
}

ThreadState state_of(const LostTime& lost, Nanos excess_ns) {
  if (2 * (lost.blocked_ns + lost.runnable_ns) < excess_ns) return ThreadState::running;
  if (lost.runnable_ns > lost.blocked_ns) return ThreadState::runnable;
  return lost.stopped ? ThreadState::stopped : ThreadState::blocked;
}

// Without the sleep that the op's runs usually have.
LostTime unusually_lost(const LaneHistory& lane, const Stretch& work, Nanos typical_ns) {
  LostTime lost = lane.lost(work.from, work.to);
  if (lost.blocked_ns == 0) return lost;
  // Only long runs are kept, and of a short op those are earlier delays.
  Nanos usual_ns = typical_ns;
  std::size_t runs = 0;
  const std::span<const Stretch> kept = lane.kept(work.from - kEarlierRunsWithinNs, work.from);
  for (std::size_t i = kept.size(); i-- > 0;) {
    const Stretch& earlier = kept[i];
    if (earlier.call || earlier.op != work.op) continue;
    usual_ns = std::min(usual_ns, lane.lost(earlier.from, earlier.to).blocked_ns);
    if (++runs == kEarlierRuns) break;
  }
  lost.blocked_ns -= runs > 0 ? std::min(usual_ns, lost.blocked_ns) : 0;
  return lost;
}

SlowFile file_of(const Cause& cause, const Samples& samples, const LaneHistory& lane,
                 const Stretch& work) {
  const Nanos unusual_ns = unusually_lost(lane, work, cause.typical_ns).blocked_ns;
  return slow_file({.samples = samples.files(),
                    .length_ns = work.to - work.from,
                    .delay_ns = std::max(cause.excess_ns(), unusual_ns),
                    .usually_blocked_ns = lane.lost(work.from, work.to).blocked_ns - unusual_ns});
}

Nanos kept_off_ns(const LostTime& lost) { return lost.ours_ns + lost.runnable_ns; }

bool is_in_team(const SiteName* site) { return site != nullptr && site->in_team; }

// Makes the cause the wanted op on another thread that ended within `work`, and was late by the
// most, if that explains half of it.
bool blame_other_thread(Cause& cause, Rank& rank, const LaneHistory& own, const Stretch& work,
                        auto wanted) {
  const Nanos excess_ns = cause.excess_ns();
  const RunTime usual_end = work.from + cause.typical_ns;
  Nanos most_ns = excess_ns / 2;
  for (const LaneHistory& lane : rank.lanes()) {
    if (&lane == &own) continue;
    for (const Stretch& other : lane.kept(work.from, work.to)) {
      if (other.call || other.to > work.to || !wanted(other.op)) continue;
      const OpKind& kind = *rank.op(other.op).kind;
      const std::optional<Baseline>& baseline = kind.work_series->baseline();
      const Nanos typical_ns = baseline ? baseline->median_ns : lane.mean_ns(other);
      // An op outside any region takes in its thread's idling, so its usual length says little.
      RunTime due = other.from + typical_ns;
      if (kind.from != nullptr && other.from < work.from) due = std::min(due, usual_end);
      const Nanos late_ns = other.to - std::max(due, work.from);
      if (late_ns <= most_ns) continue;
      most_ns = late_ns;
      cause.kind = CauseKind::op;
      cause.op = kind.work;
      cause.typical_ns = typical_ns;
      cause.duration_ns = typical_ns + excess_ns;
      cause.state = state_of(unusually_lost(lane, other, typical_ns), excess_ns);
    }
  }
  return most_ns > excess_ns / 2;
}

}  // namespace

void describe_call(Cause& cause, const OpKind& op, const LostTime& lost) {
  cause.state = state_of(lost, cause.excess_ns());
  if (op.to == nullptr || cause.excess_ns() < kLeastDescribedNs) return;
  Trace trace{{{op.to->call}}};
  for (const SiteName::Frame& frame : op.to->frames) trace.places.push_back(frame.place);
  cause.stack = stack_of(&trace);
}

void describe_work(Cause& cause, Rank& rank, std::uint16_t lane_index, const Stretch& work,
                   HostView& host, const RunClock& clock) {
  const LaneHistory& lane = rank.lanes()[lane_index];
  if (!cause.state) {
    LostTime lost = unusually_lost(lane, work, cause.typical_ns);
    lost.runnable_ns = 0;  // That is a cause of its own.
    cause.state = state_of(lost, cause.excess_ns());
  }
  // A short delay has no sample. But a parallel region cannot end before a call that is made in it.
  const auto ends_in_this_team = [&](timeline::OpIndex op) {
    return cause.kind == CauseKind::op && lane_index == 0 &&
           is_in_team(rank.op(work.op).kind->from) && !is_in_team(rank.op(work.op).kind->to) &&
           is_in_team(rank.op(op).kind->to);
  };
  if (cause.excess_ns() < kLeastDescribedNs)
    return void(blame_other_thread(cause, rank, lane, work, ends_in_this_team));

  if (cause.scope == CauseScope::node &&
      cause.excess_ns() >= std::max(kWantedExcessNs, (work.to - work.from) / 2)) {
    ++rank.reader().segment().watched.wanted;
  }
  // A thread that shares its core takes several times as long over its usual work.
  const std::optional<Baseline>& baseline = rank.op(work.op).kind->work_series->baseline();
  const Nanos usual_ns =
      cause.state == ThreadState::runnable && baseline ? 4 * baseline->median_ns : cause.typical_ns;
  Samples samples(rank, lane_index, work, usual_ns, host, clock);
  if (cause.state == ThreadState::blocked && samples.any(Sample::Kind::stopped) &&
      2 * most_stopped_ns(rank.reader().segment().watched, clock, work.from, work.to) >=
          cause.excess_ns()) {
    cause.state = ThreadState::stopped;
  }
  const std::vector<Trace> own = samples.traces(false);
  if (cause.state == ThreadState::stopped || lead_of_waiting_ns(own) < 0) {
    cause.stack = stack_of(trace_in_state(own, *cause.state));
    if (cause.state == ThreadState::blocked) cause.file = file_of(cause, samples, lane, work);
    return;
  }

  std::vector<Trace> workers = samples.traces(true);
  std::erase_if(workers,
                [](const Trace& trace) { return trace.waits_for_team || trace.team_frames == 0; });
  const auto is_region = [&](timeline::OpIndex op) {
    return rank.reader().segment().ops[op % timeline::kMaxIndexes].ends.load().region != 0;
  };
  if (blame_other_thread(cause, rank, lane, work, is_region)) {
    cause.stack = stack_of(trace_in_state(workers, *cause.state));
  } else if (const Trace* worker = commonest(workers, [](const Trace&) { return true; })) {
    cause.kind = CauseKind::op;
    cause.op = worker_label(*worker);
    cause.state =
        worker->kind == Sample::Kind::blocked ? ThreadState::blocked : ThreadState::running;
    cause.stack = stack_of(worker);
  } else if (!blame_other_thread(cause, rank, lane, work, ends_in_this_team)) {
    cause.stack = stack_of(trace_in_state(own, *cause.state));
  }
}

std::optional<TeamCall> awaited_team_call(Rank& rank, std::uint16_t lane_index, const Stretch& work,
                                          HostView& host, const RunClock& clock) {
  if (rank.lanes().size() == 1) return std::nullopt;
  const std::optional<Baseline>& baseline = rank.op(work.op).kind->work_series->baseline();
  const Nanos typical_ns = baseline ? baseline->median_ns : rank.lanes()[lane_index].mean_ns(work);
  const Nanos excess_ns = work.to - work.from - typical_ns;
  if (excess_ns <= 0) return std::nullopt;
  std::optional<TeamCall> latest;
  const auto lanes = static_cast<std::uint16_t>(rank.lanes().size());
  for (std::uint16_t lane = 0; lane < lanes; ++lane) {
    if (lane == lane_index) continue;
    for (const Stretch& call : rank.lanes()[lane].kept(work.from, work.to)) {
      if (!call.call || call.to > work.to || (latest && call.to <= latest->call->to)) continue;
      const LostTime lost =
          std::ranges::max(rank.lanes()[lane].lost(call.to, work.to),
                           rank.lanes()[lane_index].lost(call.to, work.to), {}, kept_off_ns);
      const Nanos off_ns = std::min(kept_off_ns(lost), work.to - call.to);
      const Nanos in_call_ns = call.to - std::max(call.from, work.from);
      const bool explains_all = work.to - call.to - off_ns < typical_ns + excess_ns / 4 &&
                                2 * in_call_ns > std::max(excess_ns - off_ns, excess_ns / 2);
      if (explains_all || in_call_ns - typical_ns >= std::max(kMilli / 2, excess_ns / 4))
        latest = {lane, &call, lost, explains_all};
    }
  }
  if (!latest) return std::nullopt;
  Samples samples(rank, lane_index, work, typical_ns, host, clock);
  std::vector<Trace> traces = samples.traces(false);
  // Serial code that runs after the call does not show what the thread did during it.
  std::erase_if(traces, [&](const Trace& trace) {
    return trace.into_run_ns > latest->call->to - work.from && !trace.waits_for_team &&
           trace.team_frames == 0;
  });
  // A short wait has no sample. But a parallel region cannot end before a call that is made in it.
  const SiteName* const site = rank.op(latest->call->op).kind->to;
  const bool waited =
      traces.empty() ? is_in_team(site) && lane_index == 0 : lead_of_waiting_ns(traces) > 0;
  return waited ? latest : std::nullopt;
}

std::shared_ptr<const Activity> activity_in(Rank& rank, std::uint16_t lane_index,
                                            const Stretch& work, HostView& host,
                                            const RunClock& clock) {
  Cause whole{.duration_ns = work.to - work.from, .scope = CauseScope::all};
  describe_work(whole, rank, lane_index, work, host, clock);
  // A run that is always long is overdue only at its end, if at all.
  if (whole.state == ThreadState::running && whole.duration_ns > kFirstSampleNs) {
    Samples samples(rank, lane_index, work, 0, host, clock);
    if (!samples.overdue_by(std::max(whole.duration_ns / 2, kFirstSampleNs))) {
      const std::vector<Trace> traces = samples.on_time_traces(kLeastSamplesOfARun);
      whole.stack = stack_of(place_delay({traces, 0, whole.duration_ns}, {}).trace);
    }
  }
  return std::make_shared<const Activity>(
      Activity{whole.state.value(), std::move(whole.stack), {}, whole.file});
}

}  // namespace lastin::agent
