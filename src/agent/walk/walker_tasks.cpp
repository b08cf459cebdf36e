// How a walk crosses a task runtime's waits (timeline/handover.h). They say where the path goes on,
// so only a transfer needs a survey.
//
// A task that queued has two pasts: the tasks that held its worker, and what made it ready. A walk
// stays with the worker unless the queue was brief. If that explains too little, a second one stays
// only for a task that was late.
#include "agent/walk/sole_pause.h"
#include "agent/walk/walker.h"
#include "timeline/handover.h"

namespace lastin::agent {
namespace {

using timeline::Handover;

// Without a baseline, only so much is worth a word.
constexpr Nanos kFirstTaskWaitLimitNs = 5 * kMilli;
// A time that has been turned into ticks may come out a little early.
constexpr std::uint64_t kRoundingTicks = 32;

// Whether most of a run's unusual excess came after that time.
bool was_late_after(Rank& rank, const Stretch& run, RunTime time) {
  const std::optional<Baseline>& usual = rank.baseline(run.op);
  const Nanos length_ns = run.to - run.from;
  return !run.call && length_ns > (usual ? usual->limit_ns() : kFirstExcessNs) &&
         2 * (run.to - time) >= length_ns - (usual ? usual->median_ns : 0);
}

// For a task that has been ready since then.
bool stays_with_worker(Walk& walk, Rank& rank, const Stretch& call, RunTime ready) {
  LaneHistory& lane = rank.lanes()[walk.lane];
  if (walk.stays) {
    return std::ranges::any_of(lane.kept_times(ready, call.from), [&](const Stretch& run) {
      return was_late_after(rank, run, ready) && run.to - run.from >= walk.origin.slow_ns / 4;
    });
  }
  Cursor cursor = walk.cursor;
  const Stretch* const holder = lane.step_back(cursor);
  if (holder == nullptr || was_late_after(rank, *holder, ready)) return true;
  if (4 * (holder->to - ready) < 3 * (holder->to - holder->from)) return false;
  if (const Nanos left_ns = walk.unexplained_ns(); left_ns > 0 && walk.owed_ns == 0)
    walk.owed_ns = walk.path.named_ns() + left_ns / 2;
  return true;
}

// For how long, from the cursor back to `since`, the worker always had a task queued.
Nanos busy_ns(LaneHistory& lane, Cursor cursor, RunTime since) {
  const RunTime until = cursor.time;
  while (cursor.time > since) {
    const Stretch* const stretch = lane.step_back(cursor);
    if (stretch == nullptr) break;
    if (stretch->call && !(is_task_wait(*stretch) && Handover::in(stretch->awaited[0]).queued))
      return until - std::max(stretch->to, since);
  }
  return until - std::max(cursor.time, since);
}

// Its time is that of the links that follow, so the chain does not count it again.
void charge_share_of_queue(Walk& walk, Rank& rank, std::uint16_t lane, const Stretch& run,
                           Nanos share_ns) {
  const Link link{walk.rank, rank.op(run.op).kind->work, op_id_of(run, lane), 0};
  walk.path.released_by(DelayedBy::worker);
  walk.path.add(link);
  walk.path.spend(PathKind::op, walk.rank, link.op, 0);
  const Nanos length_ns = run.to - run.from;
  const LostTime lost = rank.lanes()[lane].lost(run.from, run.to);
  Cause cause = cause_of(CauseKind::op, link, share_ns, length_ns - share_ns);
  if (2 * lost.kept_off_ns() > length_ns - rank.baseline(run.op)->median_ns) {
    cause = cause_of(is_ours(lost) ? CauseKind::profiler : CauseKind::relay, link, share_ns);
    if (!is_ours(lost)) cause.state = lost.stopped ? ThreadState::stopped : ThreadState::runnable;
  }
  walk.charge(cause);
}

// A late task on another worker is on no path, but makes the queue move more slowly. The walk's
// cursor is at the start of `call`.
void charge_held_workers(Walk& walk, Rank& rank, const Stretch& call) {
  if (walk.ordinary && walk.triggered - walk.since < kFirstTaskWaitLimitNs) return;
  Cursor cursor = walk.cursor;
  const Stretch* const holder = rank.lanes()[walk.lane].step_back(cursor);
  if (holder == nullptr) return;
  const RunTime from = std::max(holder->from, walk.since);
  for (const std::uint16_t lane : std::vector(rank.workers())) {
    if (lane == walk.lane || lane >= rank.lanes().size()) continue;
    for (const Stretch& run : rank.lanes()[lane].notable(from, call.from)) {
      if (run.call || !rank.baseline(run.op)) continue;
      const Baseline usual = *rank.baseline(run.op);
      const RunTime due = std::max(run.from + usual.median_ns, walk.since);
      const std::pair id(walk.rank, op_id_of(run, lane));
      // One that is no later than the task on the path is not missed by the queue.
      const Nanos least_ns = std::max({usual.limit_ns(), kFirstExcessNs, 2 * (call.from - from)});
      if (run.to - run.from <= least_ns || due >= call.from ||
          std::ranges::count(walk.holders, id) > 0)
        continue;
      walk.holders.push_back(id);
      const Nanos held_ns = busy_ns(rank.lanes()[walk.lane], walk.cursor, due) -
                            std::max<Nanos>(call.from - run.to, 0);
      const Nanos share_ns = held_ns / std::max<Nanos>(std::ssize(rank.workers()), 2);
      if (share_ns >= kFirstExcessNs / 2) charge_share_of_queue(walk, rank, lane, run, share_ns);
    }
  }
}

// How long in a window a thread that carries transfers did not attend to them, and what that is
// called.
std::pair<Nanos, Label> absences_in(Rank& rank, const LaneHistory& lane, RunTime from, RunTime to,
                                    const RunClock& clock) {
  std::pair<Nanos, Label> away;
  for (const Stretch& call : lane.kept(from, to)) {
    if (!is_task_wait(call)) continue;
    const Handover handover = Handover::in(call.awaited.front());
    const OpKind& kind = *rank.op(handover.op).kind;
    if (kind.to == nullptr || kind.to->call != timeline::kCarrierAway) continue;
    away = {away.first + std::min(clock.length_ns(handover.age_ticks), call.to - from), kind.call};
  }
  return away;
}

}  // namespace

bool is_task_wait(const Stretch& call) {
  return call.call && !call.awaited.empty() && Handover::is_in(call.awaited.front());
}

bool Walker::begin_task_wait(Wait& wait, Rank& rank) {
  Walk& walk = wait.walk;
  const Stretch& call = wait.call;
  const Handover handover = Handover::in(call.awaited.front());
  wait.op = rank.op(handover.op).kind;
  wait.released = std::max(call.from, walk.since);
  wait.lead.reset();
  wait.slow_link.reset();
  wait.forgotten = false;
  if (handover.lane >= rank.lanes().size()) return end_task_wait(wait), true;

  const std::uint64_t end_ticks = clock_.ticks_at(call.to) + kRoundingTicks;
  const RunTime place =
      std::min(call.to, clock_.at(end_ticks - std::min(handover.age_ticks, end_ticks)));
  if (handover.queued && stays_with_worker(walk, rank, call, place))
    return end_task_wait(wait), true;
  wait.lead = {walk.rank, handover.lane, rank.lanes()[handover.lane].seek(place)};
  if (handover.queued) {
    const Nanos queued_ns = wait.released - std::clamp(place, walk.since, wait.released);
    walk.path.add_wait(queued_ns);
    walk.path.spend(PathKind::scheduling, walk.rank, wait.op->call, queued_ns);
    return end_task_wait(wait), true;
  }
  wait.released = std::max(place, walk.since);
  const timeline::Post& message = call.awaited.back();
  if (Handover::is_in(message) || timeline::peer_of(message.key) >= placement_.ranks())
    return end_task_wait(wait), true;
  // The other end may have posted before the generation began, and this end long before that.
  wait.question = {.waiter = walk.rank,
                   .from = place,
                   .to = call.to,
                   .aim = call.to,
                   .awaited = {{message.action, message.key}},
                   .followed = walk.followed};
  if (surveys_.is_local(wait.question))
    return on_transfer(wait, surveys_.answer(wait.question)), true;
  if (!walk.may_ask_about(call.to - wait.released)) {
    wait.forgotten = true;
    return end_task_wait(wait), true;
  }
  wait.question.error_ns = clock_.error_ns(end_ticks);
  return ask_others(wait);
}

void Walker::on_transfer(Wait& wait, const Answer& answer) {
  if (answer.lead) wait.lead = answer.lead;
  wait.forgotten = answer.forgotten && !answer.lead;
  wait.released = std::clamp(wait.lead->cursor.time, wait.released, wait.call.to);
  end_task_wait(wait);
}

// For the time from a wait's release to its end.
Cause Walker::cause_of_task_wait(const Wait& wait, const Link& link) {
  const Nanos typical_ns = link.typical_ns.value_or(0);
  const Nanos excess_ns = link.duration_ns - typical_ns;
  Rank& rank = ranks_.find(link.node);
  const LaneHistory& lane = rank.lanes()[wait.walk.lane];
  const LostTime lost = lane.lost(wait.released, wait.call.to);
  const auto [away_ns, absence] = absences_in(rank, lane, wait.released, wait.call.to, clock_);
  const bool was_away = 2 * away_ns >= excess_ns;
  // An idle thread may sleep, so only a lost core or a stop tells against its rank.
  // The program's own sleeps at one go, and so queues for a core only when it is woken.
  const bool dozes = wait.op != rank.op(wait.call.op).kind;
  const bool kept_off =
      2 * std::min(lost.kept_off_ns(), dozes ? lost.sure_ns : excess_ns) >= excess_ns;
  if (wait.forgotten) return cause_of(CauseKind::unknown, link, excess_ns, typical_ns);
  if (kept_off && is_ours(lost)) return cause_of(CauseKind::profiler, link, excess_ns);
  if (kept_off || was_away) {
    Cause cause = cause_of(CauseKind::relay, link, excess_ns);
    if (was_away) cause.op = absence;
    cause.state = lost.stopped                          ? ThreadState::stopped
                  : 2 * lost.kept_off_ns() >= excess_ns ? ThreadState::runnable
                  : 2 * lost.blocked_ns >= excess_ns    ? ThreadState::blocked
                                                        : ThreadState::running;
    return cause;
  }
  Cause cause = cause_of(CauseKind::unknown, link, excess_ns, typical_ns);
  if (wait.lead && !placement_.is_local(wait.lead->rank) &&
      excess_ns > 4 * clock_.error_ns(clock_.ticks_at(wait.call.to))) {
    cause.kind = CauseKind::message;
    cause.scope = CauseScope::link;
    cause.node = wait.lead->rank;
  }
  return cause;
}

void Walker::end_task_wait(Wait& wait) {
  Walk& walk = wait.walk;
  const Stretch& call = wait.call;
  const Nanos rest_ns = call.to - wait.released;
  const std::optional<Baseline>& baseline = wait.op->call_series->baseline();
  if (walk.ordinary && wait.released > walk.since) typicals_.add(*wait.op->call_series, rest_ns);
  Link link{walk.rank, wait.op->call, op_id_of(call, walk.lane), rest_ns};
  if (baseline) link.typical_ns = std::min(rest_ns, baseline->median_ns);
  const Nanos limit_ns = baseline ? baseline->limit_ns(std::max(kCallFloorNs, *link.typical_ns / 2))
                                  : kFirstTaskWaitLimitNs;
  rest_ns > limit_ns ? walk.path.add(link) : walk.path.add_wait(rest_ns);
  const bool transfer = !Handover::is_in(call.awaited.back());
  walk.path.spend(transfer ? PathKind::message : PathKind::scheduling, walk.rank, link.op, rest_ns);
  if (rest_ns > limit_ns) walk.charge(cause_of_task_wait(wait, link));

  walk.hopped = false;
  if (!wait.lead) {
    charge_held_workers(walk, ranks_.find(walk.rank), call);
    return walk.path.released_by(DelayedBy::worker);
  }
  const bool remote = wait.lead->rank != walk.rank;
  // A message may be handed on by several of its sender's threads.
  if (remote || walk.path.latest().delayed_by != DelayedBy::message)
    walk.path.released_by(remote ? DelayedBy::message : DelayedBy::event);
  if (remote) walk.waited_for_ns = std::max(walk.waited_for_ns, wait.released - call.from);
  walk.followed.add(walk.rank, walk.lane, call.from);
  walk.rank = wait.lead->rank;
  walk.lane = wait.lead->lane;
  walk.cursor = wait.lead->cursor;
}

}  // namespace lastin::agent
