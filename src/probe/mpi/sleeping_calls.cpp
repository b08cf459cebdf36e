#include "probe/mpi/sleeping_calls.h"

#include <sys/syscall.h>
#include <unwind.h>

#include "probe/mpi/preload/replaced_function.h"
#include "probe/watch/timer_signal.h"

// Other calls are restarted after a handler, as read is, or are ended by the stop itself, as
// epoll_wait is. The library's calls of its own functions cannot be replaced, so each is named.
// clang-format off
#define LASTIN_EACH_SLEEPING_CALL(DO) \
  DO(poll) DO(__poll_chk) DO(ppoll) DO(__ppoll_chk) DO(select) DO(pselect) \
  DO(sleep) DO(usleep) DO(nanosleep) DO(clock_nanosleep) DO(thrd_sleep) \
  DO(pause) DO(sigsuspend) DO(__xpg_sigpause) DO(msgrcv) DO(msgsnd) \
  DO(sem_timedwait) DO(sem_clockwait) DO(aio_suspend) DO(aio_suspend64) DO(gai_suspend)
// clang-format on

namespace lastin::mpi {
namespace {

// All of them take and return only integers and pointers, in registers.
using SleepingCall = long(long, long, long, long, long, long);

bool may_sleep(long system_call) {
  switch (system_call) {
#ifdef SYS_poll
    case SYS_poll:
    case SYS_select:
    case SYS_pause:
#endif
    case SYS_ppoll:
    case SYS_pselect6:
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
    case SYS_rt_sigsuspend:
    case SYS_msgrcv:
    case SYS_msgsnd:
      return true;
    default:
      return false;
  }
}

// A handler may throw out of such a call, or its thread be cancelled. A destructor would need the
// program's own unwinder, but any unwinder calls a frame's personality routine.
[[gnu::used]] _Unwind_Reason_Code on_unwinding(int /*version*/,
                                               _Unwind_Action actions) asm("lastin_on_unwinding");
_Unwind_Reason_Code on_unwinding(int /*version*/, _Unwind_Action actions) {
  if ((actions & _UA_CLEANUP_PHASE) != 0) watch::before_jump();
  return _URC_CONTINUE_UNWIND;
}

template <class StandIn>
long call_without_signal(auto... arguments) {
  const bool outermost = watch::before_sleeping_call();
  asm(".cfi_personality 0x1b, lastin_on_unwinding");  // By its distance, in four bytes.
  const long result = ReplacedFunction<StandIn>::original()(arguments...);
  if (outermost) watch::after_sleeping_call();
  return result;
}

}  // namespace
}  // namespace lastin::mpi

// A stack shows the function that the program called, so a stand-in is an overload of that name.
#define LASTIN_DEFINE_STAND_IN(name)                                             \
  static lastin::mpi::SleepingCall name;                                         \
  namespace {                                                                    \
  struct StandInFor##name {                                                      \
    static constexpr const char* kName = #name;                                  \
    static constexpr lastin::mpi::SleepingCall& call = name;                     \
  };                                                                             \
  }                                                                              \
  static long name(long a, long b, long c, long d, long e, long f) {             \
    return lastin::mpi::call_without_signal<StandInFor##name>(a, b, c, d, e, f); \
  }
LASTIN_EACH_SLEEPING_CALL(LASTIN_DEFINE_STAND_IN)

// The probe itself makes raw calls to get past all stand-ins.
static lastin::watch::RawCall syscall;
namespace {
struct StandInForRawCalls {
  static constexpr const char* kName = "syscall";
  static constexpr bool kSparesOwnCalls = true;
  static constexpr lastin::watch::RawCall& call = syscall;
};
}  // namespace
static long syscall(long number, long a, long b, long c, long d, long e, long f) {
  using namespace lastin::mpi;
  const auto original = ReplacedFunction<StandInForRawCalls>::original();
  if (number == SYS_rt_sigprocmask)
    return lastin::watch::change_mask_raw(original, static_cast<int>(a), b, c, d);
  return may_sleep(number) ? call_without_signal<StandInForRawCalls>(number, a, b, c, d, e, f)
                           : original(number, a, b, c, d, e, f);
}

void lastin::mpi::watch_sleeping_calls() {
  ReplacedFunction<StandInForRawCalls>::replace();
#define LASTIN_REPLACE(name) ReplacedFunction<StandInFor##name>::replace();
  LASTIN_EACH_SLEEPING_CALL(LASTIN_REPLACE)
}
