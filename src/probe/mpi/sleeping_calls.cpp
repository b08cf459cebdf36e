#include "probe/mpi/sleeping_calls.h"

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

template <class StandIn>
long call_without_signal(auto... arguments) {
  const bool outermost = watch::before_sleeping_call();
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

void lastin::mpi::watch_sleeping_calls() {
#define LASTIN_REPLACE(name) ReplacedFunction<StandInFor##name>::replace();
  LASTIN_EACH_SLEEPING_CALL(LASTIN_REPLACE)
}
