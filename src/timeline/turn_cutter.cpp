#include "timeline/turn_cutter.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "timeline/turn_log.h"

namespace lastin {

TurnCutter::TurnCutter() {
  constexpr timespec kLongestTurn{0, kMilli};
  std::signal(SIGVTALRM, [](int /*signal*/) { TurnLog::cut_turn(); });
  sigset_t only{};
  sigaddset(&only, SIGVTALRM);
  pthread_sigmask(SIG_UNBLOCK, &only, nullptr);
  sigevent event{};
  event.sigev_signo = SIGVTALRM;
  event.sigev_notify = SIGEV_THREAD_ID;
  event._sigev_un._tid = static_cast<pid_t>(syscall(SYS_gettid));
  if (syscall(SYS_timer_create, CLOCK_THREAD_CPUTIME_ID, &event, &timer_) != 0) return;
  const itimerspec setting{kLongestTurn, kLongestTurn};
  syscall(SYS_timer_settime, timer_, 0, &setting, nullptr);
}

TurnCutter::~TurnCutter() {
  if (timer_ >= 0) syscall(SYS_timer_delete, timer_);
}

}  // namespace lastin
