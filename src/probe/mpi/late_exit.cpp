#include "probe/mpi/late_exit.h"

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/start.h"
#include "probe/mpi/preload/last_exit_handler.h"
#include "probe/watch/own_threads.h"

namespace lastin::mpi {
namespace {

// The C library keeps this one for setuid, so no thread can block it, and sigaction refuses it.
constexpr int kUnblockableSignal = __SIGRTMIN + 1;

[[noreturn]] void halt(int /*signal*/) {
  while (true) syscall(SYS_ppoll, nullptr, 0, nullptr, nullptr, 0);
}

}  // namespace

bool halt_other_threads() {
  static constinit std::atomic<long> survivor = 0;
  const long own = syscall(SYS_gettid);
  if (long first = 0; !survivor.compare_exchange_strong(first, own)) {
    if (first != own) halt(0);
    return false;
  }
  constexpr unsigned long kHasRestorer = 0x0400'0000;  // x86-64 needs one, though it is never run.
  const struct {
    void (*handler)(int) = halt;
    unsigned long flags = kHasRestorer | SA_ONSTACK;
    void (*restorer)(int) = halt;
    std::uint64_t mask = ~std::uint64_t{0};
  } action;
  if (syscall(SYS_rt_sigaction, kUnblockableSignal, &action, nullptr, sizeof action.mask) != 0)
    return true;
  watch::KeptFile folder;
  // The list leaves out others if a thread ends while it is read, as the watchdog does just now.
  for (std::uint64_t seen = 0, before = 1; seen != before;) {
    before = std::exchange(seen, 0);
    watch::each_own_thread(folder, [&](pid_t thread) {
      seen = 31 * seen + thread;
      if (thread != own) syscall(SYS_tgkill, getpid(), thread, kUnblockableSignal);
    });
  }
  return true;
}

void wait_at_end_of_exit(void (*wait)(int status)) {
  lastin_run_last_at_exit(
      [](int status, void* given) {
        fcloseall();  // As exit() would next.
        const SignalsBlocked for_good;
        halt_other_threads();  // They would go on with objects that have been destroyed.
        reinterpret_cast<void (*)(int)>(given)(status);
        _exit(status);
      },
      reinterpret_cast<void*>(wait));
}

}  // namespace lastin::mpi
