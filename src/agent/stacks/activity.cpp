#include "agent/stacks/activity.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "agent/stacks/delay_place.h"
#include "agent/stacks/grown_calls.h"
#include "agent/stacks/like_runs.h"
#include "agent/timelines/stops.h"
#include "blame/cause_sum.h"

namespace lastin::agent {
namespace {

using timeline::Sample;
using timeline::SourcePlace;

// Sampling such delays is not held against a watchdog's budget.
constexpr Nanos kWantedExcessNs = 8 * kMilli;
constexpr std::size_t kEarlierRuns = 3;
// A run that was not expected to be long has its first sample by then.
constexpr Nanos kFirstSampleNs = 10 * kMilli;
constexpr std::size_t kLeastSamplesOfARun = 3;

// Of the wanted traces, one in the function that has most of their time. Null if none is. It is the
// first past the op's usual length, where a long delay is under way wherever it began. But a later
// sleep is mostly delay too if it is twice as long as all up to there, and then the greater part.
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
  for (const Trace& trace : traces) {
    if (wanted(trace) && trace.function() == best->function() && best->past_usual &&
        trace.sampled_ns > 2 * best->into_run_ns)
      best = &trace;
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

Nanos kept_off_ns(const LostTime& lost) { return lost.ours_ns + lost.runnable_ns; }

// What a run of a cause's typical time sleeps, and such runs, if any are known.
struct UsualSleep {
  Nanos slept_ns = 0;
  std::vector<OpRun> runs;
};

UsualSleep usual_sleep(const OpRun& run, const Cause& cause, const Beside& beside = {}) {
  if (cause.typical_ns == 0 || run.lost().blocked_ns == 0) return {};
  const auto least_ns = [&](std::span<const OpRun> runs) {
    Nanos slept_ns = runs.empty() ? 0 : cause.typical_ns;
    for (const OpRun& one : runs) slept_ns = std::min(slept_ns, one.lost().blocked_ns);
    return slept_ns;
  };
  const Likeness typical{cause.typical_ns, cause.excess_ns() / 2};
  const bool has_common = beside.were_late && cause.scope == CauseScope::node;
  if (!has_common || !beside.slept_ns) {
    std::vector<OpRun> own = own_runs_like(run, run.work->from, typical, kEarlierRuns);
    if (!own.empty()) return {least_ns(own), std::move(own)};
  }
  if (beside.slept_ns && cause.scope == CauseScope::node) {
    return {std::min(*beside.slept_ns, cause.typical_ns),
            peers_runs_like(run, *beside.host, typical)};
  }
  // The thread has never been on time, and no peer is known.
  return {least_ns(own_runs_like(run, run.work->from, {0, run.length_ns() * 4}, kEarlierRuns))};
}

// In the time that is charged. A wait for a core is left in.
LostTime lost_in(const Cause& cause, const OpRun& run, const UsualSleep& usual,
                 const Beside& beside = {}) {
  LostTime lost = run.lost();
  // The rest of its sleep is the rank's own.
  if (cause.scope == CauseScope::all && beside.slept_ns &&
      2 * (run.own_ns() - cause.duration_ns) >= cause.excess_ns()) {
    lost.blocked_ns = std::min(lost.blocked_ns, *beside.slept_ns);
  }
  lost.blocked_ns -= std::min(usual.slept_ns, lost.blocked_ns);
  return lost;
}

// Gives a cause that was spent asleep its stack and file: those that a usual run does not have.
void describe_sleep(Cause& cause, const OpRun& run, Samples& samples, const UsualSleep& usual,
                    HostView& host, const RunClock& clock) {
  const Nanos slept_ns = run.lost().blocked_ns;
  const Nanos usual_ns = std::min(usual.slept_ns, slept_ns);
  const std::vector<Trace> traces = samples.sleeps();
  std::vector<Trace> usual_traces;
  std::vector<FileSample> usual_files;
  BlockedRun usual_run;
  for (const OpRun& like : usual.runs) {
    if (4 * usual_ns < cause.excess_ns()) break;
    Samples theirs(*like.rank, like.lane, *like.work, 0, host, clock);
    if (!theirs.any(Sample::Kind::blocked)) continue;
    usual_traces = theirs.sleeps();
    usual_files = theirs.files();
    usual_run = {usual_files, like.length_ns()};
    break;
  }
  const auto is_new = [&](const Trace& trace) {
    return std::ranges::none_of(usual_traces,
                                [&](const Trace& one) { return one.calls() == trace.calls(); });
  };
  const Trace* trace = commonest(traces, is_new);
  // A usual run's samples miss brief sleeps, so a new one must be able to hold the delay.
  Nanos seen_ns = 0;
  for (const Trace& one : traces)
    seen_ns += trace != nullptr && one.calls() == trace->calls() ? one.sampled_ns + kMilli : 0;
  if (3 * seen_ns < cause.excess_ns()) trace = trace_in_state(traces, ThreadState::blocked);
  cause.stack = stack_of(trace);
  const auto is_elsewhere = [&](const Trace& one) { return one.calls() != trace->calls(); };
  if (usual_traces.empty() && usual_ns > cause.excess_ns() &&
      std::ranges::any_of(traces, is_elsewhere)) {
    cause.sampled_ns = std::max<Nanos>(run.length_ns() - traces.front().into_run_ns, 1);
  }
  cause.file = slow_file({.samples = samples.files(),
                          .length_ns = run.length_ns(),
                          .delay_ns = std::max(cause.excess_ns(), slept_ns - usual_ns),
                          .usually_blocked_ns = usual_ns,
                          .usual = &usual_run});
}

// Of the other threads, only those that were at work while this one waited for its team.
void keep_awaited(std::vector<Trace>& workers, const std::vector<Trace>& own) {
  std::erase_if(workers, [&](const Trace& worker) {
    const auto nearest = std::ranges::min_element(
        own, {}, [&](const Trace& one) { return std::abs(one.into_run_ns - worker.into_run_ns); });
    return worker.waits_for_team || worker.team_frames == 0 ||
           (nearest != own.end() && !nearest->waits_for_team);
  });
}

// Whether a thread that is in no team slept until another's call ended. A call that only happened
// to end meanwhile, as a listener's does, leaves it asleep, or is not as late as it is.
bool slept_until(const OpRun& run, const std::vector<Trace>& traces, const TeamCall& other,
                 Nanos typical_ns) {
  const Stretch& call = *other.call;
  const Nanos excess_ns = run.length_ns() - typical_ns;
  const Nanos woken_ns =
      call.to - run.work->from + std::max(kMilli, excess_ns / 16) + kept_off_ns(other.lost_since);
  if (!other.explains_all || run.length_ns() > woken_ns + typical_ns) return false;
  if (traces.empty()) {
    const Nanos late_ns = call.to - call.from - run.rank->lanes()[other.lane].mean_ns(call);
    // Slack can hide some of the call's lateness, but waiting for it cannot cost more than that.
    const Nanos unexplained_ns = excess_ns - late_ns - kept_off_ns(other.lost_since);
    return 4 * run.lost().blocked_ns >= 3 * excess_ns && 4 * (late_ns - excess_ns) < excess_ns &&
           8 * unexplained_ns < excess_ns;
  }
  Nanos lead_ns = 0;
  for (const Trace& trace : traces) {
    if (trace.waits_for_thread && trace.into_run_ns > woken_ns) return false;
    if (trace.into_run_ns <= woken_ns)
      lead_ns += trace.waits_for_thread ? trace.weight_ns : -trace.weight_ns;
  }
  return lead_ns > 0;
}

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
      const std::optional<Baseline>& baseline = rank.baseline(other.op);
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
      const OpRun run{&rank, static_cast<std::uint16_t>(&lane - rank.lanes().data()), &other};
      cause.state = state_of(lost_in(cause, run, usual_sleep(run, cause)), excess_ns);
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
                   HostView& host, const RunClock& clock, const Beside& beside) {
  const LaneHistory& lane = rank.lanes()[lane_index];
  const OpRun run{&rank, lane_index, &work};
  const UsualSleep usual = usual_sleep(run, cause, beside);
  if (!cause.state) {
    LostTime lost = lost_in(cause, run, usual, beside);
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

  if (cause.scope == CauseScope::node && cause.excess_ns() >= kWantedExcessNs)
    ++rank.reader().segment().watched.wanted;
  // A thread that shares its core takes several times as long over its usual work.
  const std::optional<Baseline>& baseline = rank.baseline(work.op);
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
    if (cause.state != ThreadState::blocked)
      return void(cause.stack = stack_of(trace_in_state(own, *cause.state)));
    // What all did is best seen on a rank that did no more.
    if (cause.scope == CauseScope::all && beside.host != nullptr &&
        2 * (run.own_ns() - cause.duration_ns) >= cause.excess_ns()) {
      for (const OpRun& peer :
           peers_runs_like(run, *beside.host, {cause.duration_ns, cause.excess_ns() / 4})) {
        Samples theirs(*peer.rank, peer.lane, *peer.work, usual_ns, host, clock);
        if (theirs.any(Sample::Kind::blocked))
          return describe_sleep(cause, peer, theirs, usual, host, clock);
      }
      // The rank's own part may have been a sleep too.
      return describe_sleep(cause, run, samples,
                            {std::max<Nanos>(run.lost().blocked_ns - cause.excess_ns(), 0)}, host,
                            clock);
    }
    return describe_sleep(cause, run, samples, usual, host, clock);
  }

  std::vector<Trace> workers = samples.traces(true);
  keep_awaited(workers, own);
  const auto is_region = [&](timeline::OpIndex op) {
    return rank.reader().segment().ops[op % timeline::kMaxIndexes].ends.load().region != 0;
  };
  if (blame_other_thread(cause, rank, lane, work, is_region)) {
    cause.stack = stack_of(trace_in_state(workers, *cause.state));
  } else if (const Trace* worker = commonest(workers, [](const Trace&) { return true; })) {
    cause.kind = CauseKind::op;
    // Only the op's end is sampled, where it may wait for healthy work that the delay has put off.
    if (cause.excess_ns() > cause.typical_ns) {
      cause.op = worker_label(*worker);
    } else {
      cause.sampled_ns = cause.excess_ns();
    }
    cause.state =
        worker->kind == Sample::Kind::blocked ? ThreadState::blocked : ThreadState::running;
    cause.stack = stack_of(worker);
  } else if (!blame_other_thread(cause, rank, lane, work, ends_in_this_team)) {
    cause.stack = stack_of(trace_in_state(own, *cause.state));
  }
}

std::optional<TeamCall> awaited_team_call(Rank& rank, std::uint16_t lane_index, const Stretch& work,
                                          HostView& host, const RunClock& clock) {
  // A task runtime's threads are always in calls, and say themselves whom they waited for.
  if (!rank.workers().empty()) return std::nullopt;
  if (rank.lanes().size() == 1) return std::nullopt;
  const std::optional<Baseline>& baseline = rank.baseline(work.op);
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
        latest = {lane, &call, lost, true, explains_all};
    }
  }
  if (!latest) return std::nullopt;
  Samples samples(rank, lane_index, work, typical_ns, host, clock);
  std::vector<Trace> traces = samples.traces(false);
  const bool slept = slept_until({&rank, lane_index, &work}, traces, *latest, typical_ns);
  // Serial code that runs after the call does not show what the thread did during it.
  std::erase_if(traces, [&](const Trace& trace) {
    return trace.into_run_ns > latest->call->to - work.from && !trace.waits_for_team &&
           trace.team_frames == 0;
  });
  // A short wait has no sample. But a parallel region cannot end before a call that is made in it.
  const SiteName* const site = rank.op(latest->call->op).kind->to;
  const bool waited =
      traces.empty() ? is_in_team(site) && lane_index == 0 : lead_of_waiting_ns(traces) > 0;
  latest->in_team = waited;
  return waited || slept ? latest : std::nullopt;
}

std::optional<Activity> activity_beyond_own_usual(const Cause& cause, Ranks& host,
                                                  std::uint16_t lane_index, const Stretch& work,
                                                  const RunClock& clock) {
  if (cause.excess_ns() < kLeastDescribedNs) return std::nullopt;
  Rank& rank = host.find(cause.node);
  const std::optional<Nanos> usual_ns = own_usual_ns({&rank, lane_index, &work});
  // With room to spare, since a step has its own figure for the usual part.
  if (!usual_ns || !may_outweigh_rest(2 * (*usual_ns - cause.typical_ns), cause.excess_ns()))
    return std::nullopt;
  Cause rest{.node = cause.node,
             .op = rank.op(work.op).kind->work,
             .duration_ns = cause.duration_ns,
             .typical_ns = std::min(*usual_ns, cause.duration_ns)};
  describe_work(rest, rank, lane_index, work, host.host(), clock);
  find_grown_calls(rest, host, lane_index, work, clock);
  if (rest.sampled_ns) rest.stack.clear();  // An activity has no way to say that it is unsure.
  return Activity{rest.state.value(), std::move(rest.stack), {}, rest.file};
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
