#include "probe/watch/sampler.h"

#include <dirent.h>
#include <link.h>
#include <pthread.h>
#include <sched.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/utsname.h>
#include <ucontext.h>

#include <cerrno>
#include <csignal>
#include <span>

#include "timeline/libraries.h"
#include "timeline/thread_peek.h"

namespace lastin::watch {
namespace {

using timeline::Sample;
using timeline::ThreadPeek;

// Few programs use it, and one that puts its default back, or calls exec, is not killed by it.
constexpr int kSignal = SIGURG;
constexpr std::size_t kMostTimers = 512;
// While more are at work, the overdue thread is waiting for no one in particular.
constexpr int kMostWorkersInALook = 4;
constexpr int kWorkerFlag = 1 << 16;
// The program's handlers run on a lent stack too, if they ask for a signal stack and it has set
// none. So it is as large as the thread's own, within these, since `ulimit -v` counts it.
constexpr std::size_t kLeastLentBytes = std::size_t{1} << 20;
constexpr std::size_t kMostLentBytes = std::size_t{8} << 20;
constexpr std::size_t kGuardBytes = std::size_t{64} << 10;
constexpr unsigned long kSignalFrameKey = 51;  // AT_MINSIGSTKSZ, which older headers lack.

struct Timer {
  int id;
  pid_t thread;
  std::uint16_t lane;
};

struct LaneSignal {
  std::atomic<int> timer = 0;  // Its id plus 1, while the thread has one.
  // Only the thread knows: during a call such as ppoll, /proc shows that call's mask.
  std::atomic<bool> held = false;
  void* stack = nullptr;  // It serves the lane's threads in turn.
  std::size_t stack_bytes = 0;
};

struct Sampler {
  const Setup* setup = nullptr;
  pid_t process = 0;
  bool signals_are_safe = false;
  std::atomic<bool> any_small_stack = false;
  std::uintptr_t openmp_begin = 0;  // The runtime's code, if there is one.
  std::uintptr_t openmp_size = 0;
  std::atomic<int> workers_left = 0;
  std::atomic<bool> wants_one_in_runtime = false;
  std::array<Timer, kMostTimers> timers{};
  std::size_t timers_used = 0;
  std::array<LaneSignal, timeline::Watched::kThreads> lanes{};
};
constinit Sampler sampler;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

Sample::Header header_now(Sample::Kind kind, std::uint16_t lane, bool worker) {
  return {sampler.setup->ticks(), 0, lane, worker, kind};
}

// A worker that is in the runtime itself mostly has nothing to do, so those must not crowd out the
// others. But it may be in a function such as omp_get_wtime, which the agent can tell.
bool wants_worker_at(std::uintptr_t code) {
  constexpr std::uintptr_t kYieldBytes = 32;
  if (code - reinterpret_cast<std::uintptr_t>(&sched_yield) < kYieldBytes) return false;
  if (code - sampler.openmp_begin < sampler.openmp_size) {
    return sampler.wants_one_in_runtime.exchange(false);
  }
  return sampler.workers_left.fetch_sub(1) > 0;
}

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

void on_signal(int /*signal*/, siginfo_t* info, void* context) {
  const auto registers = registers_of(static_cast<const ucontext_t*>(context)->uc_mcontext);
  const bool worker = (info->si_value.sival_int & kWorkerFlag) != 0;
  if (info->si_code != SI_TIMER) return;
  if (worker && !wants_worker_at(registers[Sample::kProgramCounter])) return;
  const int saved = errno;
  sampler.setup->shared->samples.add([&](Sample& sample) {
    sample.header = header_now(Sample::Kind::running,
                               static_cast<std::uint16_t>(info->si_value.sival_int), worker);
    sample.registers = registers;
    timeline::copy_stack(sampler.process, sample);
  });
  if (!worker && sampler.setup->on_signal != nullptr) sampler.setup->on_signal();
  errno = saved;
}

// The program may take the signal for itself at any time, and then keeps it.
bool own_the_signal() {
  struct sigaction action {};
  if (!sampler.signals_are_safe || sigaction(kSignal, nullptr, &action) != 0) return false;
  if (action.sa_handler != SIG_DFL && action.sa_sigaction != on_signal) return false;
  const int stack = sampler.any_small_stack ? 0 : SA_ONSTACK;
  if (action.sa_handler != SIG_DFL && (action.sa_flags & SA_ONSTACK) == stack) return true;
  action.sa_sigaction = on_signal;
  // A look often comes at the same tick as a sample, and must not find the signal blocked by us.
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_NODEFER | stack;
  sigfillset(&action.sa_mask);
  sigdelset(&action.sa_mask, kSignal);
  return sigaction(kSignal, &action, nullptr) == 0;
}

void delete_timers(auto unwanted) {
  for (std::size_t i = sampler.timers_used; i-- > 0;) {
    if (!unwanted(sampler.timers[i])) continue;
    syscall(SYS_timer_delete, sampler.timers[i].id);
    sampler.timers[i] = sampler.timers[--sampler.timers_used];
  }
}

bool is_spent(const Timer& timer) {
  itimerspec left{};
  syscall(SYS_timer_gettime, timer.id, &left);
  return left.it_value.tv_sec == 0 && left.it_value.tv_nsec == 0;
}

// A timer that is still waiting for its tick stays, since a new one could just miss that.
void signal_when_running(pid_t thread, std::uint16_t lane, bool worker) {
  const std::span<const Timer> timers(sampler.timers.data(), sampler.timers_used);
  if (timers.size() == kMostTimers || std::ranges::count(timers, thread, &Timer::thread) > 0)
    return;
  sigevent event{};
  event.sigev_value.sival_int = lane | (worker ? kWorkerFlag : 0);
  event.sigev_signo = kSignal;
  event.sigev_notify = SIGEV_THREAD_ID;
  event._sigev_un._tid = thread;
  // What pthread_getcpuclockid gives, for a thread that is known only by its number.
  const auto clock = static_cast<clockid_t>(~static_cast<unsigned>(thread) << 3 | 6);
  int id = 0;
  if (syscall(SYS_timer_create, clock, &event, &id) != 0) return;
  sampler.timers[sampler.timers_used++] = {id, thread, lane};
  if (!worker) sampler.lanes[lane].timer = id + 1;
  const itimerspec soon{{}, {0, 1}};
  syscall(SYS_timer_settime, id, 0, &soon, nullptr);
}

// How runtimes and libraries' own threads wait for something to do.
bool is_idling(long call) {
#ifdef __aarch64__
  if (call == SYS_ppoll) return true;
#else
  if (call == SYS_poll || call == SYS_epoll_wait) return true;
#endif
  return call == SYS_futex || call == SYS_epoll_pwait;
}

void sample_thread(pid_t thread, std::uint16_t lane, bool worker, bool may_signal) {
  const ThreadPeek peek(sampler.process, thread);
  const auto halt = peek.halt();
  if (!halt && may_signal) {
    // A signal that is held back would be found by sigwait, or end a later sigsuspend.
    const ThreadPeek::Status status = peek.status();
    if (status.state != 0 && (status.blocked_signals >> (kSignal - 1) & 1) == 0) {
      return signal_when_running(thread, lane, worker);
    }
    if (!worker) sampler.lanes[lane].held = true;
  }
  delete_timers([&](const Timer& timer) { return timer.thread == thread; });
  if (!halt || (worker && (is_idling(halt->call) || !wants_worker_at(halt->code)))) return;
  peek.sample(*halt, header_now(Sample::Kind::blocked, lane, worker),
              sampler.setup->shared->samples);
}

// Not with opendir, since the overdue thread may hold the allocator's lock.
void sample_workers(pid_t overdue, std::uint16_t lane, bool may_signal) {
  sampler.workers_left = kMostWorkersInALook;
  sampler.wants_one_in_runtime = true;
  const int folder = open("/proc/self/task", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) return;
  const long own = syscall(SYS_gettid);
  alignas(dirent64) std::array<char, 4'096> entries{};
  for (long size = 0; (size = syscall(SYS_getdents64, folder, &entries, sizeof entries)) > 0;) {
    for (long place = 0; place < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[place]);
      const auto thread = static_cast<pid_t>(std::strtol(entry->d_name, nullptr, 10));
      if (thread > 0 && thread != overdue && thread != own) {
        sample_thread(thread, lane, true, may_signal);
      }
      place += entry->d_reclen;
    }
  }
  close(folder);
}

std::size_t bytes_to_lend() {
  std::size_t own = 0;
  if (pthread_attr_t thread; pthread_getattr_np(pthread_self(), &thread) == 0) {
    pthread_attr_getstacksize(&thread, &own);
    pthread_attr_destroy(&thread);
  }
  return std::clamp(own, kLeastLentBytes, kMostLentBytes);
}

int find_openmp(dl_phdr_info* object, std::size_t /*size*/, void* /*unused*/) {
  if (!timeline::is_openmp_runtime(object->dlpi_name)) return 0;
  for (const ElfW(Phdr) & part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (part.p_type != PT_LOAD || (part.p_flags & PF_X) == 0) continue;
    sampler.openmp_begin = object->dlpi_addr + part.p_vaddr;
    sampler.openmp_size = part.p_memsz;
  }
  return 1;
}

}  // namespace

void prepare_sampler(const Setup& setup) {
  sampler.setup = &setup;
  sampler.process = getpid();
  utsname system{};
  uname(&system);
  char* minor = nullptr;
  const long major = std::strtol(system.release, &minor, 10);
  sampler.signals_are_safe =
      std::pair(major, std::strtol(minor + 1, nullptr, 10)) >= std::pair(5L, 10L);
  dl_iterate_phdr(find_openmp, nullptr);
}

void note_signal_stack(const stack_t& stack) {
  // Two of the kernel's frames, since signals nest, and the handler's own.
  const std::size_t needed = 2 * std::max(getauxval(kSignalFrameKey), 4'096UL) + 8'192;
  if ((stack.ss_flags & SS_DISABLE) != 0 || stack.ss_size >= needed) return;
  sampler.any_small_stack = true;
  struct sigaction action {};
  if (sigaction(kSignal, nullptr, &action) == 0 && action.sa_sigaction == on_signal)
    own_the_signal();
}

void lend_signal_stack(std::uint16_t lane) {
  stack_t stack{};
  if (sigaltstack(nullptr, &stack) != 0) return;
  if ((stack.ss_flags & SS_DISABLE) == 0) return note_signal_stack(stack);
  LaneSignal& own = sampler.lanes[lane];
  if (const std::size_t bytes = bytes_to_lend(); bytes > own.stack_bytes) {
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
  stack_t stack{};
  if (sigaltstack(nullptr, &stack) != 0 || stack.ss_sp != sampler.lanes[lane].stack) return;
  stack.ss_flags = SS_DISABLE;
  sigaltstack(&stack, nullptr);
}

void on_progress(std::uint16_t lane) {
  LaneSignal& own = sampler.lanes[lane];
  const itimerspec never{};
  if (const int timer = own.timer.exchange(0))
    syscall(SYS_timer_settime, timer - 1, 0, &never, nullptr);
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  own.held = sigismember(&blocked, kSignal) != 0;
}

void cancel_samples(std::uint16_t lane) {
  sampler.lanes[lane].timer = 0;
  delete_timers([&](const Timer& timer) { return timer.lane == lane; });
}

void sample_if_blocked(std::uint16_t lane) {
  sample_thread(sampler.setup->shared->threads[lane], lane, false, false);
}

void sample_overdue(std::uint16_t lane, const Progress& progress) {
  const pid_t thread = sampler.setup->shared->threads[lane];
  if (thread == sampler.process && sampler.setup->on_look != nullptr) {
    sampler.setup->on_look(header_now(Sample::Kind::python, lane, false), progress);
  }
  delete_timers(is_spent);
  const bool may_signal = !sampler.lanes[lane].held && own_the_signal();
  sample_thread(thread, lane, false, may_signal);
  if (sampler.openmp_size > 0) sample_workers(thread, lane, may_signal);
}

}  // namespace lastin::watch
