#include "probe/watch/watchdog.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <cerrno>
#include <csignal>
#include <tuple>
#include <utility>

#include "base/start.h"
#include "os/above_standard.h"
#include "os/direct_call.h"
#include "probe/watch/own_threads.h"
#include "probe/watch/sampler.h"
#include "probe/watch/timer_signal.h"
#include "timeline/short_slices.h"

namespace lastin::watch {
namespace {

using timeline::Watched;

constexpr std::uint64_t kWatchdogSliceNs = 100'000;
constexpr std::uint64_t kLookEveryMs = LookBudget::kLookEveryMs;
constexpr std::uint64_t kWaitToALook = 4;
constexpr std::uint64_t kWakingUs = 60;  // What a look and its sample cost beyond its own time.
// By then the signal of the latest look has come, even at 100 ticks a second.
constexpr int kHoldSignalMs = 12;
constexpr std::uint64_t kSocketClosed = ~std::uint64_t{0};  // No sampler's event has that.

struct Alarm {
  std::atomic<int> timer = 0;  // Its descriptor, plus 1.
  std::atomic<const Progress*> progress = nullptr;
  // Of the stretch that was last looked at while on time, and since when it has waited for files.
  std::uint64_t due_ticks = 0;
  std::uint64_t on_file_ticks = 0;
  std::uint64_t call_due_ticks = 0;  // Of the long call that was last looked at.
  // Of the stretch that was last overdue, and the head of the samples as it became so.
  std::uint32_t overdue_serial = 0;
  std::uint64_t samples_before = 0;
};

struct Watchdog {
  Setup setup;
  int alarms = -1;  // Apart from the other events, since the agent waits for these too.
  int events = -1;
  std::atomic<bool> running = false;
  std::atomic<void (*)()> on_closed = nullptr;
  std::array<Alarm, Watched::kThreads> by_lane{};
  LookBudget budget;
};
constinit Watchdog watchdog;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

// These return in how long to look again, or 0 for never.
std::uint64_t look_at_call(std::uint16_t lane, const Progress& progress) {
  cancel_signals(lane);
  const std::uint64_t ms = watchdog.setup.ticks_per_ms;
  const std::uint64_t now = watchdog.setup.ticks();
  const std::uint64_t due = progress.due_ticks;
  if (now + ms < due + kLongCallMs * ms) return due + kLongCallMs * ms - now;
  const bool is_first = std::exchange(watchdog.by_lane[lane].call_due_ticks, due) != due;
  return sample_long_call(lane, is_first) ? (now - due) / 2 : 0;
}

// Only for a stretch of work that is overdue.
std::uint64_t next_look_in_ticks(std::uint16_t lane, const Progress& progress) {
  const std::uint64_t now = watchdog.setup.ticks();
  return watchdog.budget.next_look_in_ticks(
      now, now - std::min<std::uint64_t>(now, progress.due_ticks),
      watchdog.setup.shared->samples.head() != watchdog.by_lane[lane].samples_before);
}

std::uint64_t look(std::uint16_t lane, const Progress& progress) {
  if (progress.in_call()) return look_at_call(lane, progress);
  const std::uint64_t ms = watchdog.setup.ticks_per_ms;
  const std::uint64_t now = watchdog.setup.ticks();
  const std::uint64_t due = progress.due_ticks;
  // The alarm's clock and the ticks do not quite agree.
  const bool on_time = now + ms < due;
  Alarm& alarm = watchdog.by_lane[lane];
  if (const std::uint32_t serial = progress.serial;
      !on_time && std::exchange(alarm.overdue_serial, serial) != serial) {
    keep_early_samples(lane);
    alarm.samples_before = watchdog.setup.shared->samples.head();
  }
  const Blocked blocked = on_time ? sample_if_blocked(lane) : sample_overdue(lane, progress);
  if (blocked == Blocked::on_file) progress.awaited_file = true;
  if (on_time) {
    // A run that always waits long for its file must not fill the ring of samples.
    if (blocked != Blocked::on_file || alarm.due_ticks != due) alarm.on_file_ticks = now;
    alarm.due_ticks = due;
    const std::uint64_t spacing = (now - alarm.on_file_ticks) / kWaitToALook;
    return std::min(std::max(kLookEveryMs * ms, spacing), due - now);
  }
  // It may have lost the core meanwhile.
  const std::uint64_t spent =
      std::min(watchdog.setup.ticks() - now, ms / 10) + kWakingUs * ms / 1'000;
  watchdog.budget.spend(now, spent);
  return next_look_in_ticks(lane, progress);
}

// Unless the stretch with that serial has ended.
void look_again(std::uint16_t lane, const Progress& progress, std::uint32_t serial,
                std::uint64_t in_ticks) {
  if (in_ticks == 0 || progress.serial != serial) return;
  set_alarm(lane, in_ticks);
  // That may have replaced the thread's own alarm for its next stretch.
  if (progress.serial != serial) set_alarm(lane, kLookEveryMs * watchdog.setup.ticks_per_ms);
}

// The sample that a look has asked for has come, so the next look may be put off.
void on_sampled(std::uint16_t lane) {
  const Alarm& alarm = watchdog.by_lane[lane];
  const Progress* const progress = alarm.progress;
  if (progress == nullptr || progress->in_call()) return;
  const std::uint64_t in_ticks = next_look_in_ticks(lane, *progress);
  if (in_ticks >= 2 * kLookEveryMs * watchdog.setup.ticks_per_ms)
    look_again(lane, *progress, alarm.overdue_serial, in_ticks);
}

void* run_watchdog(void* /*unused*/) {
  pthread_setname_np(pthread_self(), "lastin-watchdog");
  timeline::ask_for_short_slices(kWatchdogSliceNs);
  while (watchdog.running) {
    epoll_event rung{};
    const int rings = epoll_wait(watchdog.events, &rung, 1, holds_signal() ? kHoldSignalMs : -1);
    if (rings == 0) {
      give_back_signal();
      continue;
    }
    if (rings < 0) {
      // With all signals blocked, only a stop interrupts it. Else the program closed the file.
      if (errno != EINTR) break;
      watchdog.setup.shared->continued.push(watchdog.setup.ticks());
      continue;
    }
    if (rung.data.u64 == kSocketClosed) {
      watchdog.on_closed.load()();
      continue;
    }
    if (rung.data.u64 != 0) {
      if (const auto lane = collect_samples(rung.data.u64, (rung.events & EPOLLHUP) != 0))
        on_sampled(*lane);
      continue;
    }
    if (const int count = epoll_wait(watchdog.alarms, &rung, 1, 0); count != 1) {
      if (count < 0) break;
      continue;
    }
    const auto lane = static_cast<std::uint16_t>(rung.data.u32 % Watched::kThreads);
    const Progress* const progress = watchdog.by_lane[lane].progress;
    if (progress == nullptr || !watchdog.running) continue;
    const std::uint32_t serial = progress->serial;
    look_again(lane, *progress, serial, look(lane, *progress));
  }
  stop_sampler();
  close_threads_files();
  watchdog.running = false;
  return nullptr;
}

}  // namespace

void start_watchdog(const Setup& setup) {
  watchdog.setup = setup;
  watchdog.budget.begin(setup.ticks_per_ms, setup.shared->wanted);
  watchdog.alarms = above_standard(epoll_create1(EPOLL_CLOEXEC));
  watchdog.events = above_standard(epoll_create1(EPOLL_CLOEXEC));
  epoll_event any_alarm{EPOLLIN, {.u64 = 0}};
  if (epoll_ctl(watchdog.events, EPOLL_CTL_ADD, watchdog.alarms, &any_alarm) != 0) return;
  prepare_sampler(watchdog.setup, watchdog.events);
  pthread_atfork(nullptr, nullptr, [] { watchdog.running = false; });
  watchdog.running = true;
  if (pthread_t thread{}; start_pthread(thread, kHelperStackBytes, run_watchdog, nullptr) == 0) {
    pthread_detach(thread);
    setup.shared->alarms = watchdog.alarms + 1;
  } else {
    watchdog.running = false;
  }
}

void stop_watchdog() {
  if (watchdog.running.exchange(false)) set_alarm(0, 1);
}

bool when_closed(int socket, void (*react)()) {
  watchdog.on_closed = react;
  epoll_event closing{EPOLLRDHUP | EPOLLONESHOT, {.u64 = kSocketClosed}};
  return watchdog.running && epoll_ctl(watchdog.events, EPOLL_CTL_ADD, socket, &closing) == 0;
}

bool add_thread(std::uint16_t lane, const Progress& progress) {
  if (!watchdog.running || lane >= Watched::kThreads) return false;
  Alarm& alarm = watchdog.by_lane[lane];
  if (alarm.timer == 0) {
    // It is never read, so that no file of the program's is, should that get its number.
    const int timer = above_standard(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC));
    if (timer < 0) return false;
    epoll_event wanted{EPOLLIN | EPOLLET, {.u32 = lane}};
    epoll_ctl(watchdog.alarms, EPOLL_CTL_ADD, timer, &wanted);
    alarm.timer = timer + 1;
  }
  const auto thread = static_cast<pid_t>(syscall(SYS_gettid));
  watchdog.setup.shared->threads[lane] = thread;
  // Its files are opened here, where it cannot be between closing a descriptor and filling it.
  std::ignore = peek_at(thread).halt();
  if (may_use_signal()) std::ignore = peek_at(thread).status();
  lend_signal_stack(lane);
  alarm.progress = &progress;
  return true;
}

void remove_thread(std::uint16_t lane) {
  watchdog.by_lane[lane].progress = nullptr;
  watchdog.setup.shared->threads[lane] = 0;
  take_back_signal_stack(lane);
  leave_samples_to_watchdog(lane);
}

void set_alarm(std::uint16_t lane, std::uint64_t in_ticks) {
  const std::uint64_t ms = watchdog.setup.ticks_per_ms;
  const std::uint64_t in_us = (1'000 * in_ticks + ms - 1) / ms;
  itimerspec setting{
      {}, {static_cast<time_t>(in_us / 1'000'000), static_cast<long>(in_us % 1'000'000 * 1'000)}};
  direct_call(SYS_timerfd_settime, watchdog.by_lane[lane].timer - 1, nullptr, &setting);
}

const LookBudget& look_budget() { return watchdog.budget; }

const timeline::ChoreClock& chore_clock() { return watchdog.setup.shared->chores; }

std::uint64_t ticks_per_ms() { return watchdog.setup.ticks_per_ms; }

}  // namespace lastin::watch
