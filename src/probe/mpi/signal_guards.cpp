#include "probe/mpi/signal_guards.h"

#include <array>
#include <utility>

#include "probe/mpi/fatal_signals.h"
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

// The library's calls of its own sigaction cannot be replaced, so each way to it is named.
constexpr std::array kActionCalls{"sigaction",     "signal", "bsd_signal", "sysv_signal",
                                  "__sysv_signal", "sigset", "ssignal"};
template <std::size_t Which>
struct SetAction {
  static constexpr const char* kName = kActionCalls[Which];
  static long call(int signal, long second, long third) {
    const bool is_ours = watch::may_use_signal() && watch::before_signal_action(signal);
    uncover_default_action(signal);
    const long result = ReplacedFunction<SetAction>::original()(signal, second, third);
    cover_default_action(signal);
    if (is_ours) watch::after_signal_action();
    return result;
  }
};

constexpr std::array kJumps{"siglongjmp", "longjmp", "_longjmp", "__longjmp_chk"};
template <std::size_t Which>
struct Jump {
  static constexpr const char* kName = kJumps[Which];
  static void call(void* place, int value) {
    watch::before_jump();
    ReplacedFunction<Jump>::original()(place, value);
  }
};

template <template <std::size_t> class StandIn, std::size_t... Each>
void replace_each(std::index_sequence<Each...> /*unused*/) {
  (ReplacedFunction<StandIn<Each>>::replace(), ...);
}

}  // namespace

void watch_signal_actions() {
  if (ReplacedFunction<SetAction<0>>::original() == nullptr)
    replace_each<SetAction>(std::make_index_sequence<kActionCalls.size()>());
}

void guard_signal() {
  if (!watch::may_use_signal()) return;
  lastin_watch_signal_stacks(watch::note_signal_stack);
  ReplacedFunction<SetMask<true>>::replace();
  ReplacedFunction<SetMask<false>>::replace();
  watch_signal_actions();
  replace_each<Jump>(std::make_index_sequence<kJumps.size()>());
  watch_sleeping_calls();
}

}  // namespace lastin::mpi
