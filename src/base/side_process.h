// Does work that may hang, such as a call into a file system, for one of the user's threads, which
// can then give it up. The MPI probe uses it too, so it is all in this header.
//
// A thread would not do: one in a frozen file system keeps its process from ending. A side process
// shares the caller's memory but has files of its own, and sends no SIGCHLD, so the user's program
// never hears of it. It may be stopped or killed at any point, so its work must take no lock and
// must not allocate. It opens and closes files by syscall(), since tools that wrap those calls
// would take its descriptors for the program's. It waits by syscall() too: killed inside a
// sanitizer's wrapper, it would leave the caller's thread marked as being there.
#pragma once

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <new>

#include "base/folder_names.h"
#include "base/start.h"

// The C library's clone(), past the sanitizers, which take any clone for a fork.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __clone(int (*body)(void*), void* stack, int flags, void* argument, ...);

namespace lastin {

// For a side process, so that no launcher waits for it to close the job's output.
inline void close_files_from(int first) {
  const auto folder =
      static_cast<int>(syscall(SYS_openat, AT_FDCWD, "/proc/self/fd", O_RDONLY | O_DIRECTORY));
  for_each_name(folder, [&](const char* name) {
    const long file = std::strtol(name, nullptr, 10);
    if (file >= first && file != folder) syscall(SYS_close, file);
  });
  syscall(SYS_close, folder);
}

class SideProcess {
 public:
  // The kernel would give orphans to a caller that is a subreaper or a container's first process.
  // With `adopt`, the side process stays for them instead, as long as the calling thread lives.
  enum class Orphans : std::uint8_t { leave, adopt };

  // After this, run() reads no variable, so the program may change them on another thread.
  static void prepare() { clone_flags(); }

  // Returns 0 once `work(result)` has, or else an errno. That is ETIMEDOUT if it was late, and was
  // killed with its process group. The time in which the caller is suspended does not count.
  // `result` is as the work left it in any case. What else it writes may be lost.
  template <class Result, class Work>
  static int run(Result& result, Work work, int limit_ms, Orphans orphans = Orphans::leave) {
    struct Shared {
      Order order;
      Work* work;
      Result result;
    };
    void* const page = map(sizeof(Shared), MAP_SHARED);
    if (page == MAP_FAILED) return errno;
    const auto call = [](void* given) {
      Shared& own = *static_cast<Shared*>(given);
      (*own.work)(own.result);
    };
    auto* const shared = new (page) Shared{{call, page, getpid(), orphans}, &work, result};
    void* const stack = map(kStackBytes, MAP_PRIVATE | MAP_STACK);
    bool reaped = false;
    const int error = stack == MAP_FAILED
                          ? errno
                          : clone_and_await(shared->order, static_cast<char*>(stack) + kStackBytes,
                                            clone_flags(), outside_signals(), limit_ms, reaped);
    result = shared->result;
    // Or it, or its child, may still be using them.
    if (reaped && error == 0) munmap(stack, kStackBytes), munmap(page, sizeof(Shared));
    return error;
  }

 private:
  static constexpr std::size_t kStackBytes = std::size_t{256} << 10;

  struct Order {
    void (*work)(void*);
    void* state;
    long caller;
    Orphans orphans;
    int busy = 1;  // The kernel clears it too, when the process ends.
    int done = 0;
  };

  static void* map(std::size_t bytes, int flags) {
    return mmap(nullptr, bytes, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0);
  }

  // Valgrind ends a program that shares its memory with anything but a thread.
  static int clone_flags() {
    static constinit std::atomic<int> known = -1;
    if (known >= 0) return known;
    const char* const preloaded = std::getenv("LD_PRELOAD");
    const bool emulated =
        preloaded != nullptr && std::strstr(preloaded, "vgpreload_core") != nullptr;
    return known = emulated ? 0 : CLONE_VM | CLONE_CHILD_CLEARTID;
  }

  // The two processes have one set of thread-local variables, and so one state of a sanitizer's.
  // Only the work may use that, so these two functions call nothing but the kernel.
  __attribute__((no_sanitize("address", "thread"))) static int clone_and_await(
      Order& order, void* stack, int flags, const sigset_t& outside, int limit_ms, bool& reaped) {
    constexpr long kMaskBytes = 8;
    constexpr timespec kLook{0, 100'000'000};
    constexpr timespec kLookAtEnd{0, 100'000};
    constexpr int kLooksAtEnd = 1'000;
    std::uint64_t mask = 0;
    syscall(SYS_rt_sigprocmask, SIG_BLOCK, &outside, &mask, kMaskBytes);  // It must run no handler.
    const long child = __clone(serve, stack, flags, &order, nullptr, nullptr, &order.busy);
    const int refusal = errno;
    // Signals come in between the looks, so that none cuts one short.
    for (int looks = 0;
         child > 0 && __atomic_load_n(&order.busy, __ATOMIC_ACQUIRE) != 0 && looks < limit_ms / 100;
         ++looks) {
      syscall(SYS_futex, &order.busy, FUTEX_WAIT, 1, &kLook);
      syscall(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, kMaskBytes);
      syscall(SYS_rt_sigprocmask, SIG_BLOCK, &outside, nullptr, kMaskBytes);
    }
    const bool late = __atomic_load_n(&order.busy, __ATOMIC_ACQUIRE) != 0;
    const bool done = !late && __atomic_load_n(&order.done, __ATOMIC_ACQUIRE) != 0;
    if (child > 0 && !(done && order.orphans == Orphans::adopt)) {
      if (late) syscall(SYS_kill, child, SIGKILL), syscall(SYS_kill, -child, SIGKILL);
      for (int looks = 0; !reaped && looks < kLooksAtEnd; ++looks) {
        reaped = syscall(SYS_wait4, child, nullptr, WNOHANG | __WALL, nullptr) != 0;
        if (!reaped) syscall(SYS_nanosleep, &kLookAtEnd, nullptr);
      }
    }
    syscall(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, kMaskBytes);
    return child < 0 ? refusal : late ? ETIMEDOUT : done ? 0 : EINTR;
  }

  __attribute__((no_sanitize("address", "thread"))) static int serve(void* given) {
    Order& order = *static_cast<Order*>(given);
    const bool stays = order.orphans == Orphans::adopt;
    syscall(SYS_setpgid, 0, 0);
    syscall(SYS_prctl, PR_SET_NAME, "lastin-side");
    syscall(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    syscall(SYS_prctl, PR_SET_CHILD_SUBREAPER, stays ? 1 : 0);
    if (syscall(SYS_getppid) != order.caller) return 0;
    order.work(order.state);
    close_files_from(0);
    __atomic_store_n(&order.done, 1, __ATOMIC_RELEASE);
    __atomic_store_n(&order.busy, 0, __ATOMIC_RELEASE);
    syscall(SYS_futex, &order.busy, FUTEX_WAKE, 1);
    if (!stays) return 0;
    while (true) syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0);
  }
};

}  // namespace lastin
