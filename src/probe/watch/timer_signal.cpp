#include "probe/watch/timer_signal.h"

#include <pthread.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/utsname.h>
#include <ucontext.h>

#include <cerrno>
#include <optional>
#include <span>
#include <utility>

#include "os/own_stack.h"
#include "probe/watch/own_threads.h"

namespace lastin::watch {
namespace {

using timeline::Sample;
using timeline::ThreadPeek;

// Few programs use it, and one that puts its default back, or calls exec, is not killed by it.
constexpr int kSignal = SIGURG;
constexpr std::size_t kMostTimers = 512;
constexpr std::size_t kSleeperCounts = std::size_t{1} << 14;
constexpr int kWorkerFlag = 1 << 16;
// The program's handlers run on a lent stack too, if they ask for a signal stack and it has set
// none. So it is as large as the thread's own, within these.
constexpr std::size_t kLeastLentBytes = std::size_t{1} << 20;
constexpr std::size_t kMostLentBytes = std::size_t{1} << 30;
constexpr std::size_t kMostLentCountedBytes = std::size_t{8} << 20;  // Under `ulimit -v` or `-d`.
#ifdef __aarch64__
constexpr std::pair kFirstSafeLinux(5L, 16L);
#else
constexpr std::pair kFirstSafeLinux(5L, 10L);
#endif
constexpr std::size_t kGuardBytes = std::size_t{64} << 10;
constexpr unsigned long kSignalFrameKey = 51;  // AT_MINSIGSTKSZ, which older headers lack.
constexpr itimerspec kNever{};
// From now that is the thread's next tick, and as a time on its clock it is at once.
constexpr itimerspec kOneNs{{}, {0, 1}};

// Where a thread needs the handler to run. All threads share one choice at a time.
enum class HandlerStack : std::uint8_t { either, signal, ordinary };

enum class Stage : std::uint8_t {
  made,     // The watchdog has yet to ask whether the thread is in a call that may sleep.
  setting,  // It may have found that it is not.
  set,
  owed,  // It was in one, and is to fire the timer as it leaves that.
};

// Its own thread reads the first three.
struct Timer {
  std::atomic<int> id = 0;
  std::atomic<pid_t> thread = 0;  // 0 if this one is free.
  std::atomic<Stage> stage = Stage::made;
  std::uint16_t lane = 0;
  HandlerStack stack = HandlerStack::either;
};

struct Sleeper {
  pid_t thread = 0;
  std::atomic<bool> in_call = false;
  std::optional<int> paused_timer;
  std::optional<int> spent_timer;  // It stays in the table until the watchdog next looks.
  std::atomic<bool> resuming = false;
};

struct LaneSignal {
  std::atomic<int> timer = 0;  // Its id plus 1, while the thread has one.
  // Only the thread knows: during a call such as ppoll, /proc shows that call's mask.
  std::atomic<bool> held = false;
  void* stack = nullptr;  // It serves the lane's threads in turn.
  std::size_t stack_bytes = 0;
};

struct Signaller {
  const Setup* setup = nullptr;  // Null if no signal may be used.
  pid_t process = 0;
  std::array<Timer, kMostTimers> timers{};
  std::atomic<std::size_t> timers_used = 0;
  std::atomic<int> masks_changing = 0;
  // The program's threads that are at the signal's action, and the watchdog. Each side says so
  // before it asks, so one always sees the other.
  std::atomic<int> programs_at_action = 0;
  std::atomic<bool> watchdog_at_action = false;
  bool holds_signal = false;
  std::array<std::atomic<pid_t>, kMostTimers> small_stacks{};  // The threads that have one.
  std::atomic<std::size_t> small_stacks_seen = 0;
  // How many threads with these low bits are in a call that may sleep.
  std::array<std::atomic<std::uint16_t>, kSleeperCounts> sleepers{};
  std::array<LaneSignal, timeline::Watched::kThreads> lanes{};
};
// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit Signaller signaller;
[[gnu::tls_model("initial-exec")]] constinit thread_local LaneSignal* own_lane = nullptr;
[[gnu::tls_model("initial-exec")]] constinit thread_local Sleeper sleeper;
[[gnu::tls_model("initial-exec")]] constinit thread_local bool is_at_action = false;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

Sample::Registers registers_of(const mcontext_t& context) {
  Sample::Registers registers{};
#ifdef __aarch64__
  std::ranges::copy(context.regs, registers.begin());
  registers[Sample::kStackPointer] = context.sp;
  registers[Sample::kProgramCounter] = context.pc;
#else
  static constexpr std::array<int, Sample::kRegisters> kPlaces{
      REG_RAX, REG_RDX, REG_RCX, REG_RBX, REG_RSI, REG_RDI, REG_RBP, REG_RSP, REG_R8,
      REG_R9,  REG_R10, REG_R11, REG_R12, REG_R13, REG_R14, REG_R15, REG_RIP};
  for (std::size_t i = 0; i < kPlaces.size(); ++i) registers[i] = context.gregs[kPlaces[i]];
#endif
  return registers;
}

// Returns whether it was running.
bool set_timer(int id, const itimerspec& setting, int flags = 0) {
  itimerspec left{};
  syscall(SYS_timer_settime, id, flags, &setting, &left);
  return left.it_value.tv_nsec != 0;
}

void add_own_sample(int timers_value, const Sample::Registers& registers) {
  const bool worker = (timers_value & kWorkerFlag) != 0;
  if (worker && !wants_worker_at(registers[Sample::kProgramCounter])) return;
  signaller.setup->shared->samples.add([&](Sample& sample) {
    sample.header = {signaller.setup->ticks(), 0, static_cast<std::uint16_t>(timers_value), worker,
                     Sample::Kind::running};
    sample.registers = registers;
    timeline::copy_stack(signaller.process, sample);
  });
  if (!worker && signaller.setup->on_signal != nullptr) signaller.setup->on_signal();
}

void on_signal(int /*signal*/, siginfo_t* info, void* interrupted) {
  if (info->si_code != SI_TIMER) return;
  const int saved = errno;
  const ucontext_t& context = *static_cast<ucontext_t*>(interrupted);
  // A sample of our own work would make a short call look as long as that.
  if (sleeper.resuming) {
    set_timer(info->si_timerid, kOneNs);
  } else {
    add_own_sample(info->si_value.sival_int, registers_of(context.uc_mcontext));
  }
  errno = saved;
}

// For the watchdog. False if the program is at the action, or else what `change` returns.
bool change_action(auto change) {
  is_at_action = signaller.watchdog_at_action = true;
  const bool changed = signaller.programs_at_action == 0 && change();
  is_at_action = signaller.watchdog_at_action = false;
  return changed;
}

// That also discards a signal that is on its way.
void restore_default_action() {
  struct sigaction action {};
  if (sigaction(kSignal, nullptr, &action) != 0 || action.sa_sigaction != on_signal) return;
  action = {};
  sigaction(kSignal, &action, nullptr);
}

// The program may take the signal for itself at any time, and then keeps it.
bool own_the_signal(HandlerStack needed) {
  struct sigaction action {};
  if (sigaction(kSignal, nullptr, &action) != 0) return false;
  if (action.sa_handler != SIG_DFL && action.sa_sigaction != on_signal) return false;
  signaller.holds_signal = true;
  const int stack = needed == HandlerStack::ordinary ? 0 : SA_ONSTACK;
  if (action.sa_handler != SIG_DFL &&
      (needed == HandlerStack::either || (action.sa_flags & SA_ONSTACK) == stack)) {
    return true;
  }
  action.sa_sigaction = on_signal;
  // A look often comes at the same tick as a sample, and must not find the signal blocked by us.
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_NODEFER | stack;
  sigfillset(&action.sa_mask);
  sigdelset(&action.sa_mask, kSignal);
  return sigaction(kSignal, &action, nullptr) == 0;
}

std::span<Timer> timers() { return {signaller.timers.data(), signaller.timers_used}; }

void delete_timers(auto unwanted) {
  for (Timer& timer : timers()) {
    if (timer.thread == 0 || !unwanted(timer)) continue;
    syscall(SYS_timer_delete, timer.id.load());
    timer.thread = 0;
  }
}

void give_back_unused_signal() {
  if (signaller.holds_signal &&
      std::ranges::all_of(timers(), [](const Timer& one) { return one.thread == 0; })) {
    signaller.holds_signal = !change_action([] { return restore_default_action(), true; });
  }
}

// On any thread. The watchdog then fails to set that timer, or finds it spent.
void withdraw_timer_of(pid_t thread) {
  for (const Timer& timer : timers()) {
    if (timer.thread == thread) syscall(SYS_timer_delete, timer.id.load());
  }
}

// It keeps errno.
void withdraw_own_timer() {
  if (std::ranges::all_of(timers(), [](const Timer& one) { return one.thread == 0; })) return;
  const int saved = errno;
  withdraw_timer_of(static_cast<pid_t>(syscall(SYS_gettid)));
  errno = saved;
}

void note_own_mask() {
  if (own_lane == nullptr) return;
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  own_lane->held = sigismember(&blocked, kSignal) != 0;
}

std::atomic<std::uint16_t>& sleepers_like(pid_t thread) {
  return signaller.sleepers[thread % kSleeperCounts];
}

// Calls `use(id, stage)` if the calling thread has a timer that may yet fire, and keeps errno.
void with_own_timer(auto use) {
  for (const Timer& timer : timers()) {
    const int id = timer.id;
    if (timer.thread != sleeper.thread || id == sleeper.spent_timer) continue;
    const Stage stage = timer.stage;
    if (timer.id != id) continue;  // The place has been reused.
    const int saved = errno;
    use(id, stage);
    errno = saved;
  }
}

// Returns whether the thread was in a call that may sleep.
bool leave_sleepers() {
  if (!sleeper.in_call.exchange(false)) return false;
  --sleepers_like(sleeper.thread);
  return true;
}

bool is_spent(const Timer& timer) {
  itimerspec left{};
  syscall(SYS_timer_gettime, timer.id.load(), &left);
  return left.it_value.tv_sec == 0 && left.it_value.tv_nsec == 0;
}

// Two of the kernel's frames, since signals nest, and the handler's own.
std::size_t handlers_bytes() { return 2 * std::max(getauxval(kSignalFrameKey), 4'096UL) + 8'192; }

std::size_t most_lent_bytes() {
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit{};
    if (getrlimit(resource, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY)
      return kMostLentCountedBytes;
  }
  return kMostLentBytes;
}

bool has_small_stack(pid_t thread) {
  const std::size_t seen = signaller.small_stacks_seen;
  return seen > signaller.small_stacks.size() ||
         std::count(signaller.small_stacks.data(), signaller.small_stacks.data() + seen, thread) >
             0;
}

// Null if there is no room, or the system refuses. It is not set yet.
Timer* add_timer(const Target& target, HandlerStack stack) {
  auto* const timer =
      std::ranges::find_if(signaller.timers, [](const Timer& one) { return one.thread == 0; });
  if (timer == signaller.timers.end()) return nullptr;
  sigevent event{};
  event.sigev_value.sival_int = target.lane | (target.worker ? kWorkerFlag : 0);
  event.sigev_signo = kSignal;
  event.sigev_notify = SIGEV_THREAD_ID;
  event._sigev_un._tid = target.thread;
  int id = 0;
  if (syscall(SYS_timer_create, timeline::cpu_clock_of(target.thread), &event, &id) != 0)
    return nullptr;
  timer->lane = target.lane;
  timer->stage = Stage::made;
  timer->stack = stack;
  timer->id = id;
  timer->thread = target.thread;
  if (timer == timers().data() + timers().size()) ++signaller.timers_used;
  return timer;
}

}  // namespace

void prepare_signal(const Setup& setup) {
  signaller.process = getpid();
  // A child has none of the timers, and may give their numbers to its own.
  pthread_atfork(nullptr, nullptr, [] {
    signaller.timers_used = 0;
    if (signaller.holds_signal) restore_default_action();
  });
  utsname system{};
  uname(&system);
  char* minor = nullptr;
  const long major = std::strtol(system.release, &minor, 10);
  if (std::pair(major, std::strtol(minor + 1, nullptr, 10)) >= kFirstSafeLinux)
    signaller.setup = &setup;
}

bool may_use_signal() { return signaller.setup != nullptr; }

bool signal_when_running(const Target& target) {
  const auto give_up = [&] { return cancel_signal(target.thread), false; };
  if (!may_use_signal() || signaller.lanes[target.lane].held) return give_up();
  delete_timers([&](const Timer& timer) {
    return (timer.thread == target.thread || !target.worker) && is_spent(timer);
  });
  const auto needed_stack = [&] {
    return has_small_stack(target.thread) ? HandlerStack::ordinary
           : target.worker                ? HandlerStack::either
                                          : HandlerStack::signal;
  };
  const HandlerStack stack = needed_stack();
  // Only a thread itself can take a signal stack, so the others need room on their ordinary ones.
  if (stack != HandlerStack::signal && target.thread != signaller.process &&
      !has_kept_clear_of_stacks_end(target.thread, handlers_bytes())) {
    return give_up();
  }
  // A timer that is still waiting for its tick stays, since a new one could just miss that.
  const bool must_wait = std::ranges::any_of(timers(), [&](const Timer& timer) {
    return timer.thread == target.thread ||
           (timer.thread != 0 && timer.stack != stack && timer.stack != HandlerStack::either &&
            stack != HandlerStack::either);
  });
  Timer* const timer = must_wait ? nullptr : add_timer(target, stack);
  if (timer == nullptr) return must_wait;

  // A signal that is held back would be found by sigwait, or end a later sigsuspend. A change of
  // the mask or the stack that these checks miss has begun after the timer was made, and deletes
  // it.
  if (signaller.masks_changing > 0 || needed_stack() != stack)
    return cancel_signal(target.thread), true;
  const ThreadPeek::Status status = peek_at(target.thread).status();
  const bool held = status.state == 0 || (status.blocked_signals >> (kSignal - 1) & 1) != 0;
  if (held && !target.worker) signaller.lanes[target.lane].held = true;
  if (held || !change_action([&] { return own_the_signal(stack); })) return give_up();
  if (!target.worker) signaller.lanes[target.lane].timer = timer->id + 1;
  // A call that this check misses finds the stage changed.
  timer->stage = Stage::setting;
  const bool in_call = sleepers_like(target.thread) > 0;
  if (!in_call) set_timer(timer->id, kOneNs);
  timer->stage = in_call ? Stage::owed : Stage::set;
  return true;
}

void cancel_signal(pid_t thread) {
  delete_timers([&](const Timer& timer) { return timer.thread == thread; });
  give_back_unused_signal();
}

void cancel_signals(std::uint16_t lane) {
  signaller.lanes[lane].timer = 0;
  delete_timers([&](const Timer& timer) { return timer.lane == lane; });
  give_back_unused_signal();
}

bool holds_signal() { return signaller.holds_signal; }

void give_back_signal() {
  if (!signaller.holds_signal) return;
  // That of a thread that is running in a call that may sleep only waits for its return.
  delete_timers([](const Timer& timer) {
    return (sleepers_like(timer.thread) == 0 && is_spent(timer)) ||
           peek_at(timer.thread).status().state != 'R';
  });
  give_back_unused_signal();
}

bool before_signal_action(int signal) {
  if (signal != kSignal || std::exchange(is_at_action, true)) return false;
  const int saved = errno;
  ++signaller.programs_at_action;
  // A child has no watchdog and no timers.
  if (getpid() == signaller.process) {
    constexpr timespec kPause{0, 20'000};
    while (signaller.watchdog_at_action) syscall(SYS_nanosleep, &kPause, nullptr);
    for (const Timer& timer : timers()) {
      if (timer.thread != 0) syscall(SYS_timer_delete, timer.id.load());
    }
  }
  restore_default_action();
  errno = saved;
  return true;
}

void after_signal_action() {
  --signaller.programs_at_action;
  is_at_action = false;
}

void before_jump() { after_sleeping_call(); }

int change_mask(ChangeMask* change, int how, const sigset_t* signals, sigset_t* before) {
  const bool named = signals != nullptr && sigismember(signals, kSignal) == 1;
  if (!named && (signals == nullptr || how != SIG_SETMASK)) return change(how, signals, before);
  const bool blocks = named && how != SIG_UNBLOCK;
  ++signaller.masks_changing;
  if (blocks) withdraw_own_timer();
  const int result = change(how, signals, before);
  if (own_lane != nullptr && result == 0) own_lane->held = blocks;
  --signaller.masks_changing;
  return result;
}

long change_mask_raw(RawCall* call, long how, long signals, long before, long bytes) {
  if (signals == 0) return call(SYS_rt_sigprocmask, how, signals, before, bytes, 0, 0);
  ++signaller.masks_changing;
  if (how == SIG_BLOCK || how == SIG_SETMASK) withdraw_own_timer();
  const long result = call(SYS_rt_sigprocmask, how, signals, before, bytes, 0, 0);
  if (result == 0) note_own_mask();
  --signaller.masks_changing;
  return result;
}

bool before_sleeping_call() {
  if (sleeper.thread == 0) sleeper.thread = static_cast<pid_t>(syscall(SYS_gettid));
  if (sleeper.in_call.exchange(true)) return false;
  ++sleepers_like(sleeper.thread);
  sleeper.paused_timer.reset();
  with_own_timer([](int id, Stage stage) {
    if (stage == Stage::set) {
      (set_timer(id, kNever) ? sleeper.paused_timer : sleeper.spent_timer) = id;
    } else if (stage != Stage::made) {
      syscall(SYS_timer_delete, id);
      sleeper.spent_timer = id;
    }
  });
  // A look that came just now has found our own work, and not the call.
  with_own_timer([](int id, Stage stage) {
    if (stage == Stage::owed) sleeper.paused_timer = id;
  });
  return true;
}

void after_sleeping_call() {
  if (!leave_sleepers()) return;
  with_own_timer([](int id, Stage stage) {
    if (sleeper.paused_timer == id) {
      sleeper.resuming = true;
      set_timer(id, kOneNs);
      sleeper.resuming = false;
    } else if (stage == Stage::owed) {
      set_timer(id, kOneNs, TIMER_ABSTIME);
    }
  });
}

void note_signal_stack(pid_t thread, std::size_t bytes) {
  if (bytes >= handlers_bytes() || has_small_stack(thread)) return;
  if (const std::size_t place = signaller.small_stacks_seen++; place < kMostTimers)
    signaller.small_stacks[place] = thread;
  withdraw_timer_of(thread);
}

void lend_signal_stack(std::uint16_t lane) {
  if (!may_use_signal()) return;
  own_lane = &signaller.lanes[lane];
  stack_t stack{};
  if (sigaltstack(nullptr, &stack) != 0) return;
  if ((stack.ss_flags & SS_DISABLE) == 0)
    return note_signal_stack(static_cast<pid_t>(syscall(SYS_gettid)), stack.ss_size);
  LaneSignal& own = signaller.lanes[lane];
  if (const std::size_t bytes = std::clamp(own_stack().size(), kLeastLentBytes, most_lent_bytes());
      bytes > own.stack_bytes) {
    void* const mapped = mmap(nullptr, kGuardBytes + bytes, PROT_READ | PROT_WRITE,
                              MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK | MAP_NORESERVE, -1, 0);
    if (mapped == MAP_FAILED) return;
    madvise(mapped, kGuardBytes + bytes, MADV_NOHUGEPAGE);
    mprotect(mapped, kGuardBytes, PROT_NONE);
    if (own.stack != nullptr) {
      munmap(static_cast<char*>(own.stack) - kGuardBytes, kGuardBytes + own.stack_bytes);
    }
    own.stack = static_cast<char*>(mapped) + kGuardBytes;
    own.stack_bytes = bytes;
  }
  stack = {.ss_sp = own.stack, .ss_size = own.stack_bytes};
  sigaltstack(&stack, nullptr);
}

void take_back_signal_stack(std::uint16_t lane) {
  if (std::exchange(own_lane, nullptr) == nullptr) return;
  stack_t stack{};
  if (sigaltstack(nullptr, &stack) != 0 || stack.ss_sp != signaller.lanes[lane].stack) return;
  stack.ss_flags = SS_DISABLE;
  sigaltstack(&stack, nullptr);
}

void on_progress(std::uint16_t lane) {
  if (!may_use_signal()) return;
  LaneSignal& own = signaller.lanes[lane];
  if (own.timer != 0) {
    const int saved = errno;
    if (const int timer = own.timer.exchange(0)) set_timer(timer - 1, kNever);
    errno = saved;
  }
  // A handler may have jumped out of a call that sleeps.
  if (sleeper.in_call) leave_sleepers();
  if (sleeper.resuming) sleeper.resuming = false;
  note_own_mask();
}

}  // namespace lastin::watch
