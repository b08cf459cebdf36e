#include "probe/tasks/listener.h"

#include <sched.h>

namespace lastin {
namespace {

// About as long as one look at the socket takes.
constexpr int kSharedLooks = 16;
// A busy neighbour must not keep the node from hearing other hosts.
constexpr int kMostSharedInARow = 16;

}  // namespace

Listener::Listener(PosixHost& host, std::size_t workers)
    : host_(host),
      spin_policy_(workers_per_core(host.nodes_on_host(), workers)),
      foreground_(host.socket_descriptor(), bell_.watch().fd),
      background_(host.socket_descriptor(), host.timer_descriptor()) {
  host.share_memory();
}

void Listener::let_background_stand_in(bool on) {
  if (std::exchange(background_stands_in_, on) == on) return;
  background_.hear_socket(on);
  host_.set_asleep(on);
}

Listener::Turn Listener::take(Who who, LocalTime next_timer) {
  who_ = who;
  const LocalTime now = host_.now();
  const bool polls = now < spin_policy_.poll_until();
  if (!polls) host_.set_asleep(true);
  return {now, polls, std::min(next_timer, spin_policy_.poll_until()),
          spin_policy_.polls_per_yield(), !polls && !spin_policy_.own_cores()};
}

void Listener::wait(Turn& turn) {
  const Poller::Ready ready = turn.polls ? poll(turn) : foreground_.wait(-1);
  turn.socket = ready.socket;
  if (ready.other) bell_.clear();
}

Poller::Ready Listener::poll(Turn& turn) {
  LocalTime now = turn.since;
  for (int polls = 1;; ++polls) {
    turn.shared = shared_in_a_row_ < kMostSharedInARow && watch_shared_memory();
    shared_in_a_row_ = turn.shared ? shared_in_a_row_ + 1 : 0;
    const Poller::Ready ready = turn.shared ? Poller::Ready{} : foreground_.wait(0);
    const LocalTime before = std::exchange(now, host_.now());
    turn.displaced = now - before > spin_policy_.longest_turn_ns();
    if (turn.shared || ready.socket || ready.other || turn.displaced || now >= turn.until)
      return ready;
    if (polls % turn.polls_per_yield == 0) sched_yield();
  }
}

bool Listener::watch_shared_memory() {
  const SharedPort& port = host_.shared_port();
  for (int looks = port.has_inbox() && spin_policy_.own_cores() ? kSharedLooks : 0;
       looks > 0 && !port.has_news(); --looks) {
#ifdef __x86_64__
    __builtin_ia32_pause();
#endif
  }
  return port.has_news();
}

void Listener::give_up(const Turn& turn) {
  if (!turn.polls) host_.set_asleep(false);
  who_ = Who::nobody;
  if (turn.displaced) spin_policy_.displaced(host_.now());
}

void Listener::program_waits(bool has_ops) {
  left_to_program_ = !std::exchange(ran_since_wait_, false) && !has_ops;
  if (!left_to_program_) return;
  spin_policy_.worked(program_resumed_, host_.now());
  interrupt();
}

}  // namespace lastin
