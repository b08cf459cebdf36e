#include "inband/own_thread.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <utility>

#include "blame/cause.h"
#include "blame/cause_sum.h"

namespace lastin {
namespace {

constexpr Nanos kLeastLinkNs = 20 * kMicro;
// A call that comes this close to an op's end may be that of a thread which the op woke.
constexpr Nanos kWakingNs = kMilli;

// Unlike a thread's id, it is never used again.
std::uint64_t thread_serial() {
  static std::atomic<std::uint64_t> threads;
  thread_local const std::uint64_t serial = ++threads;
  return serial;
}

bool wakes_a_thread(const Kind& op) { return 4 * op.followed_runs > op.ended_runs(); }

bool is_awaited_by(std::uint64_t serial, const Kind& op) {
  return op.waiter == serial && op.ended_runs() <= op.awaited_until_run;
}

bool is_wait(std::uint64_t subject) { return subject == kWaitCall || subject == kMessageWaitCall; }

bool is_about_a_message(std::uint64_t subject) {
  return subject == kMessageWaitCall || subject == kReceiveCall;
}

std::string waits_text(std::uint64_t waits) {
  if (waits == 0) return "";
  return waits == 1 ? " and a wait" : fmt::format(" and {} waits", waits);
}

}  // namespace

void OwnThread::Waits::add(std::optional<NodeId> sender) {
  all = std::min(all + 1, kMaxWaits);
  if (!sender) {
    row.clear();
    before_row = rounds = std::min(rounds + 1, kMaxWaits);
  } else if (row.size() < kMaxRow) {
    row.push_back(*sender);
    const auto sent = static_cast<std::uint64_t>(std::ranges::count(row, *sender));
    rounds = std::clamp(before_row + sent, rounds, kMaxWaits);
  }
}

bool OwnThread::Thread::works_with(const Thread& other) const {
  if (beside[other.slot] || other.beside[slot]) return false;
  return (subjects.empty() && other.subjects.empty()) || shares[other.slot];
}

bool OwnThread::was_born_long_after(LocalTime time, LocalTime now) const {
  constexpr Nanos kLongNs = 10 * kMilli;
  return age_ns_ != nullptr && now - time > kLongNs && now - time > kLongNs + age_ns_();
}

OwnThread::Thread& OwnThread::caller(std::uint64_t subject, LocalTime now) {
  const std::uint64_t serial = thread_serial();
  if (leader_->serial == 0) leader_->serial = serial;
  const auto known = std::ranges::find(threads_, serial, &Thread::serial);
  const bool is_new = known == threads_.end();
  if (!is_new) {
    threads_.splice(threads_.begin(), threads_, known);
  } else {
    std::size_t slot = threads_.size();
    if (slot == kMaxThreads) {
      const auto oldest = std::prev(threads_.end(), &threads_.back() == leader_ ? 2 : 1);
      slot = oldest->slot;
      forgotten_serial_ = std::max(forgotten_serial_, oldest->serial);
      threads_.erase(oldest);
      blocked_.reset(slot);
      for (Thread& other : threads_) other.beside[slot] = other.shares[slot] = false;
    }
    threads_.push_front({.serial = serial,
                         .slot = slot,
                         .doubtful = serial <= forgotten_serial_,
                         .since = {std::numeric_limits<Nanos>::min()}});
  }
  Thread& thread = threads_.front();
  const bool named = subject != kSendCall && !is_wait(subject) && subject != kReceiveCall;
  if (named && !std::ranges::binary_search(thread.subjects, subject)) {
    thread.subjects.insert(std::ranges::lower_bound(thread.subjects, subject), subject);
    for (Thread& other : threads_) {
      if (std::ranges::binary_search(other.subjects, subject))
        thread.shares[other.slot] = other.shares[thread.slot] = true;
    }
  }
  const Thread* before = thread.waits ? nullptr : leader_;
  for (const Thread& other : threads_) {
    if (&other == &thread || !other.waits || !other.works_with(thread)) continue;
    before = &other;
    break;
  }
  if (is_new && before->since < leader_->since && was_born_long_after(before->since, now))
    before = leader_;
  if (before != nullptr && thread.since < before->since) {
    thread.previous_subject = before->previous_subject;
    thread.waits_since = before->waits_since;
    thread.origin = before->origin;
    thread.since = before->since;
  }
  return thread;
}

std::string_view OwnThread::name_of(std::uint64_t subject) const {
  switch (subject) {
    case 0:
      return "start";
    case kSendCall:
      return "send";
    case kWaitCall:
      return "wait";
    case kMessageWaitCall:
      return "wait for a message";
    case kReceiveCall:
      return "receive";
    default:
      return tracer_.names().defined(subject).name().substr(0, kMaxNameBytes / 3);
  }
}

void OwnThread::Team::come_round(std::size_t slot) {
  if (arrived[slot]) size = std::exchange(arrived, {}).count();
}

// A team's threads may have unequal work, and another order on each node. But the barrier waits
// only for the last of them, whose stretch can be compared with other teams' last.
bool OwnThread::completes_team(const Thread& thread, std::uint64_t subject) {
  if (subject != thread.previous_subject || thread.waits_since.all != 1) return false;
  const auto found = teams_.find(subject);
  if (found == teams_.end()) return false;
  Team& team = found->second;
  team.come_round(thread.slot);
  team.arrived.set(thread.slot);
  return team.size > 1 && team.arrived.count() >= team.size;
}

// The label's source tells the places apart, since totals are held against those of the same label.
Kind& OwnThread::kind_of(Thread& thread, std::uint64_t subject) {
  const std::uint64_t from = thread.previous_subject;
  const std::uint64_t waits =
      is_about_a_message(subject) ? thread.waits_since.all : thread.waits_since.rounds;
  // Between two waits that are counted one by one, a node with few neighbours may be at work where
  // another has yet to wait for more. The calls before them tell such nodes apart.
  const Waits& since = thread.waits_since;
  const bool counted =
      is_about_a_message(subject) ? since.all > 0 : is_wait(subject) && since.before_row > 0;
  const std::uint64_t calls = counted && since.calls_before > 1 ? since.calls_before : 0;
  const bool last = completes_team(thread, subject);
  // Whether a receive ends a stretch is a matter of chance, which must not change the next place.
  if (!is_wait(subject) && subject != kReceiveCall) {
    thread.previous_subject = subject;
    thread.waits_since = {.calls_before =
                              since.all > 0 ? 1 : std::min(since.calls_before + 1, kMaxWaits)};
  }
  const std::uint64_t place =
      std::rotl(from + waits + (calls << 8), 1) ^ (last ? ~subject : subject);
  if (std::exchange(thread.doubtful, false))
    return tracer_.kind(kind_id(kOtherThreads), Label(kOwnThreadOp, kOtherThreads));
  if (const auto found = places_.find(place); found != places_.end()) return *found->second;
  if (places_.size() >= kMaxPlaces)
    return tracer_.kind(kind_id(kOtherPlaces), Label(kOwnThreadOp, kOtherPlaces));
  const Label label(
      kOwnThreadOp,
      fmt::format("after {}{}{}, before {}{}", name_of(from),
                  calls > 0 ? fmt::format(" (the last of {} calls)", calls) : "", waits_text(waits),
                  name_of(subject), last ? ", on the last thread" : ""));
  Kind& kind = tracer_.kind(KindId{hash_name(kOwnThreadOp) ^ place}, label);
  places_.emplace(place, &kind);
  return kind;
}

void OwnThread::waited_for(const Origin& event) {
  Kind* const op = tracer_.kind_ended_by(event);
  if (op == nullptr) return;
  const Thread& thread = threads_.front();
  const auto [earlier_call, wait_call] = thread.calls;
  const Nanos took_ns = tracer_.ring().find(event.release.from.op)->duration_ns;
  // It may have come straight from a wait of its own for the same op.
  if (const LocalTime near_end = event.at - std::min(took_ns, kWakingNs);
      earlier_call < near_end && wait_call >= near_end) {
    return;
  }
  const std::uint64_t run = op->ended_runs();
  const std::uint64_t gap = op->waiter == thread.serial ? run - op->waited_run : 0;
  op->waiter = thread.serial;
  op->waited_run = run;
  op->awaited_until_run = std::max(op->awaited_until_run, run + 2 * gap + 2);
}

void OwnThread::op_ended(Kind& kind, const Origin& end) {
  const bool followed = end.at - called_ < kWakingNs;
  kind.followed_runs += followed ? 1 : 0;
  unfollowed_ = {followed ? nullptr : &kind, end.at};
  notice(end, false);
}

// A thread that an op's last statement wakes can be quicker than the op is to return.
void OwnThread::notice_unended_ops(const Thread& thread, const Kind& kind, LocalTime now) {
  const std::optional<Baseline>& baseline = kind.durations.baseline();
  if (!baseline || now - thread.since < baseline->limit_ns() + kLeastJudgedNs) return;
  for (const auto& [op, ready, began] : running_) {
    if (op == nullptr || is_awaited_by(thread.serial, *op) || !wakes_a_thread(*op)) continue;
    const std::optional<Baseline>& usual = op->durations.baseline();
    if (usual && now - began > usual->median_ns / 2)
      notice(tracer_.record_so_far(*op, *ready, began, now), false);
  }
}

// An unusual stretch that ends soon after an event which was late by about as much was spent
// polling for that event, or blocked on something that it released.
bool OwnThread::only_waited(const Thread& thread, const Kind& kind, LocalTime now) const {
  const std::optional<Baseline>& baseline = kind.durations.baseline();
  const Nanos stretch_ns = now - thread.since;
  if (delayed_.at <= thread.since || !baseline || !baseline->unusual(stretch_ns)) return false;
  const Nanos half_ns = (stretch_ns - baseline->median_ns) / 2;
  if (delayed_.summary.end.excess_ns - thread.origin.summary.end.excess_ns < half_ns) return false;
  const Kind* const op = polled_.at > thread.since ? nullptr : tracer_.kind_ended_by(delayed_);
  // Then it learns of such an op from lastin, and not by means of its own.
  if (op != nullptr && is_awaited_by(thread.serial, *op)) return false;
  const bool may_be_chance = op != nullptr && !wakes_a_thread(*op);
  return now - delayed_.at <= baseline->median_ns + (may_be_chance ? half_ns / 4 : half_ns);
}

// A stretch keeps its place whether or not it had to poll, and its link begins after the last wait.
// Returns its work before that. A delay there has held nothing up, and so is left out.
Nanos OwnThread::skip_polling(Thread& thread, Kind& kind, LocalTime now) {
  const std::optional<PolledWaits> waits = polls_(thread.since);
  if (!waits || waits->until > now) return 0;
  const Nanos work_ns = std::max<Nanos>(waits->until - thread.since - waits->total_ns, 0);
  tracer_.count_work(kind, thread.since, thread.since + work_ns);
  thread.go_on(waits->event, waits->until);
  Nanos& previous_ns = before_polling_ns_.try_emplace(&kind, work_ns).first->second;
  return std::min(std::exchange(previous_ns, work_ns), work_ns);
}

const Origin& OwnThread::call(std::uint64_t subject, bool needs_op, LocalTime now) {
  Thread& thread = caller(subject, now);
  if (Kind* const op = std::exchange(unfollowed_.first, nullptr))
    op->followed_runs += now - unfollowed_.second < kWakingNs ? 1 : 0;
  called_ = now;
  thread.calls = {thread.calls[1], now};
  // Those that it found waiting, and that it now waits with, are not taking turns with it.
  if (is_wait(subject)) {
    thread.waits = true;
    thread.in_this_wait = thread.blocked_at_call | blocked_;
    thread.beside |= thread.in_this_wait;
  }
  thread.blocked_at_call = blocked_;
  Kind& kind = kind_of(thread, subject);
  Nanos earlier_ns =
      polled_.at > thread.since && polls_ != nullptr ? skip_polling(thread, kind, now) : 0;
  note_leader();
  notice_unended_ops(thread, kind, now);
  if (only_waited(thread, kind, now)) {
    thread.go_on(delayed_, delayed_.at);
  } else if (!kind.durations.baseline() && polled_.at > thread.since) {
    // Nothing can be told to be late yet, and other nodes would make this wait look like work.
    earlier_ns += polled_.at - thread.since;
    thread.go_on(polled_, polled_.at);
  }
  Origin& origin = thread.origin;
  if (needs_op || now - origin.at > kLeastLinkNs) {
    origin = tracer_.record(kind, origin, thread.since, now, earlier_ns);
    origin.release.by = DelayedBy::spawn;
  } else {
    tracer_.typicals().add(kind.durations, now - thread.since + earlier_ns);
    origin.put_off(now);
    const Nanos at_ns = origin.summary.end.at_ns + origin.elapsed_ns;
    kind.unlinked_ns = {kind.unlinked_ns ? kind.unlinked_ns->first : at_ns, at_ns};
    kind.has_run = true;
    ++kind.totals.runs;
    kind.totals.work_ns += now - thread.since;
  }
  thread.since = now;
  note_leader();
  return origin;
}

void OwnThread::wait(bool blocks, LocalTime now, std::optional<NodeId> sender) {
  call(sender ? kMessageWaitCall : kWaitCall, false, now);
  threads_.front().waits_since.add(sender);
  const std::size_t slot = threads_.front().slot;
  for (Thread& other : threads_) {
    if (!blocked_[other.slot]) continue;
    other.in_this_wait.set(slot);
    other.beside.set(slot);
  }
  blocked_.set(slot, blocks);
}

void OwnThread::resume(const Origin& event, LocalTime now) {
  leader_ =
      &caller(event.release.by == DelayedBy::barrier ? raw(event.release.barrier) : kWaitCall, now);
  waited_for(event);
  leader_->waits = true;
  blocked_.reset(leader_->slot);
  leader_->blocked_at_call.reset();
  if (event.release.by == DelayedBy::barrier) {
    leader_->beside = leader_->in_this_wait;
    teams_[raw(event.release.barrier)].come_round(leader_->slot);
  }
  leader_->go_on(event, now);
  note_leader();
}

}  // namespace lastin
