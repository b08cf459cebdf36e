#include "probe/mpi/signal_guards.h"

#include "probe/mpi/preload/replaced_function.h"
#include "probe/mpi/preload/signal_stacks.h"
#include "probe/mpi/sleeping_calls.h"
#include "probe/watch/timer_signal.h"

namespace lastin::mpi {
namespace {

template <bool OfThread>
struct SetMask {
  static constexpr const char* kName = OfThread ? "pthread_sigmask" : "sigprocmask";
  static int call(int how, const sigset_t* signals, sigset_t* before) {
    return watch::change_mask(ReplacedFunction<SetMask>::original(), how, signals, before);
  }
};

}  // namespace

void guard_signal() {
  if (!watch::may_use_signal()) return;
  lastin_watch_signal_stacks(watch::note_signal_stack);
  ReplacedFunction<SetMask<true>>::replace();
  ReplacedFunction<SetMask<false>>::replace();
  watch_sleeping_calls();
}

}  // namespace lastin::mpi
