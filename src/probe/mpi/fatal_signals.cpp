#include "probe/mpi/fatal_signals.h"

#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>

#include "probe/mpi/late_exit.h"
#include "probe/mpi/preload/loaded_object.h"
#include "timeline/libraries.h"

// The C library's sigaction(), past the probe's own stand-in and the sanitizers'.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __sigaction(int signal, const struct sigaction* wanted, struct sigaction* before);

namespace lastin::mpi {
namespace {

// Without those that debuggers, profilers and sandboxes use.
constexpr std::array kFatalSignals{SIGHUP,  SIGINT,  SIGQUIT, SIGILL,  SIGABRT,
                                   SIGBUS,  SIGFPE,  SIGUSR1, SIGSEGV, SIGUSR2,
                                   SIGPIPE, SIGALRM, SIGTERM, SIGXCPU, SIGXFSZ};

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit std::atomic<pid_t> waiting_process = 0;
void (*last_wait)(int) = nullptr;
// With the flags and masks that the program would have seen.
std::array<struct sigaction, SIGXFSZ + 1> default_actions{};
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

void wait_and_die(int signal, siginfo_t* info, void* context);

bool is_default(const struct sigaction& action) { return action.sa_handler == SIG_DFL; }
bool is_cover(const struct sigaction& action) { return action.sa_sigaction == wait_and_die; }

void wait_and_die(int signal, siginfo_t* info, void* context) {
  // A handler that found this one by a raw call may pass its signal on, and would not to a default.
  struct sigaction present {};
  if (__sigaction(signal, nullptr, &present) != 0 || !(is_cover(present) || is_default(present)))
    return;
  if (getpid() == waiting_process && halt_other_threads()) last_wait(signal);
  // It comes again as this returns, so a core file has the program's own registers and cause.
  __sigaction(signal, &default_actions[signal], nullptr);
  sigset_t& mask = static_cast<ucontext_t*>(context)->uc_sigmask;
  for (const int other : kFatalSignals) sigaddset(&mask, other);
  sigdelset(&mask, signal);
  if (syscall(SYS_rt_tgsigqueueinfo, getpid(), syscall(SYS_gettid), signal, info) != 0)
    raise(signal);
}

// Gives whether the action was one that `fits`. It is then in `before`.
bool replace_action(int signal, auto fits, const struct sigaction& wanted,
                    struct sigaction& before) {
  const int saved = errno;
  bool replaced = __sigaction(signal, nullptr, &before) == 0 && fits(before) &&
                  __sigaction(signal, &wanted, &before) == 0;
  if (replaced && !fits(before)) {  // Another thread has just set its own.
    __sigaction(signal, &before, nullptr);
    replaced = false;
  }
  errno = saved;
  return replaced;
}

// A wrapper, such as a sanitizer's, calls the C library past the stand-in and would show the cover.
bool is_wrapped(const char* name) {
  const auto first = LoadedObject::find([&](const LoadedObject& one) { return one.defines(name); });
  return first && !timeline::file_starts_with(first->path(), {"libc.", "libc-", "libpthread"});
}

bool is_watched(int signal) {
  return waiting_process != 0 && std::ranges::count(kFatalSignals, signal) > 0;
}

}  // namespace

void wait_at_fatal_signals(void (*wait)(int signal)) {
  // A container's first process ignores them by default.
  if (getpid() == 1 || is_wrapped("sigaction") || is_wrapped("signal")) return;
  last_wait = wait;
  waiting_process = getpid();
  std::ranges::for_each(kFatalSignals, cover_default_action);
}

void uncover_default_action(int signal) {
  struct sigaction before {};
  if (is_watched(signal)) replace_action(signal, is_cover, default_actions[signal], before);
}

void cover_default_action(int signal) {
  if (!is_watched(signal) || getpid() != waiting_process) return;
  struct sigaction cover {};
  cover.sa_sigaction = wait_and_die;
  cover.sa_flags = SA_SIGINFO | SA_RESTART;
  sigfillset(&cover.sa_mask);
  if (struct sigaction before{}; replace_action(signal, is_default, cover, before))
    default_actions[signal] = before;
}

}  // namespace lastin::mpi
