#include "probe/mpi/helper_restart.h"

#include <poll.h>

#include "base/start.h"
#include "probe/mpi/agent_link.h"
#include "probe/mpi/wait_until.h"
#include "probe/watch/watchdog.h"

namespace lastin::mpi {
namespace {

// A batch system that kills the job reaches this process meanwhile.
constexpr int kRestartPauseMs = 1'000;
constexpr int kRestartLookMs = 100;
// In a row. Each may have been killed too, or be unable to run at all.
constexpr int kMostMuteKeepers = 3;
constexpr std::int64_t kRestartLimitMs = 5'000;

// NOLINTBEGIN(cppcoreguidelines-avoid-non-const-global-variables)
constinit std::atomic<bool> may_restart = false;
constinit std::atomic<bool> restarting = false;
constinit std::atomic<bool> restart_is_awaited = false;
// NOLINTEND(cppcoreguidelines-avoid-non-const-global-variables)

bool is_to_restart() { return process.recording && helpers_were_killed(); }

// The sampler would take a thread in nanosleep for a worker of the program's that is blocked.
void idle() { poll(nullptr, 0, kRestartLookMs); }

void give_up_restarts() {
  release_handover();
  may_restart = restarting = false;
}

void* restart_helpers(void* /*unused*/) {
  pthread_setname_np(pthread_self(), "lastin-restart");
  for (int mute = 0; mute < kMostMuteKeepers && is_to_restart();) {
    for (int ms = 0; ms < kRestartPauseMs && !restart_is_awaited; ms += kRestartLookMs) idle();
    restarting = true;
    mute = is_to_restart() && return_to_new_keeper() ? 0 : mute + 1;
    restarting = false;
    while (has_agent() && !agent_has_gone()) idle();
  }
  give_up_restarts();
  return nullptr;
}

void on_helpers_gone() {
  pthread_t thread{};
  if (!is_to_restart() || start_pthread(thread, kHelperStackBytes, restart_helpers, nullptr) != 0)
    return give_up_restarts();
  pthread_detach(thread);
}

}  // namespace

void restart_helpers_if_killed() {
  may_restart = true;
  if (!watch::when_closed(agent_socket(), on_helpers_gone)) give_up_restarts();
}

void await_restarted_helpers() {
  restart_is_awaited = true;
  // In this order, since a restart begins while they are gone.
  wait_until([] { return !may_restart || (!agent_has_gone() && !restarting); }, kRestartLimitMs);
}

}  // namespace lastin::mpi
