// The role of listening to a node's socket, which passes among its threads. One idle thread at a
// time holds it: a worker, or the program's own in wait(). While none does, the background thread
// can be made to stand in. Calls need the node's lock, unless they say otherwise.
#pragma once

#include <utility>

#include "job/posix_host.h"
#include "os/waker.h"
#include "probe/tasks/poller.h"
#include "probe/tasks/spin_policy.h"

namespace lastin {

class Listener {
 public:
  enum class Who : std::uint8_t { nobody, worker, program };

  // One wait for a datagram.
  struct Turn {
    LocalTime since;
    bool polls = false;  // Until `until` at most. Otherwise it sleeps.
    LocalTime until;
    int polls_per_yield = 1;
    bool cold = false;  // Other nodes will have had its core, and the caches.
    // What came of it.
    bool socket = false;
    bool shared = false;
    bool displaced = false;
  };

  Listener(PosixHost& host, std::size_t workers);

  [[nodiscard]] Who who() const { return who_; }
  [[nodiscard]] bool vacant() const { return who_ == Who::nobody; }
  SpinPolicy& spin_policy() { return spin_policy_; }

  // A turn is these three calls. The second is made without the lock.
  Turn take(Who who, LocalTime next_timer);
  void wait(Turn& turn);
  void give_up(const Turn& turn);
  // Ends the current turn, if there is one.
  void interrupt() const {
    if (!vacant()) bell_.wake();
  }

  // A program that makes no ops would only be slowed by a worker that listens on its behalf. So it
  // listens itself whenever it waits, as long as no op has run since its previous wait.
  [[nodiscard]] bool left_to_program() const { return left_to_program_; }
  // It has lately been back within microseconds, so a stand-in would be woken for nothing.
  [[nodiscard]] bool program_expected() const {
    return left_to_program_ && spin_policy_.own_cores() && spin_policy_.brisk();
  }
  void op_begins() { ran_since_wait_ = true; }
  void program_waits(bool has_ops);
  void program_resumes() { program_resumed_ = host_.now(); }
  void program_ends() { left_to_program_ = false; }

  [[nodiscard]] bool background_stands_in() const { return background_stands_in_; }
  void let_background_stand_in(bool on);
  // For the background thread, without the lock. `other` is the timer.
  Poller::Ready wait_in_background() { return background_.wait(-1); }

 private:
  Poller::Ready poll(Turn& turn);
  bool watch_shared_memory();

  PosixHost& host_;
  SpinPolicy spin_policy_;
  Waker bell_;
  Poller foreground_;
  Poller background_;
  Who who_ = Who::nobody;
  int shared_in_a_row_ = 0;  // Polls that left the socket out. The holder's own.
  bool background_stands_in_ = true;
  bool left_to_program_ = false;
  bool ran_since_wait_ = true;
  LocalTime program_resumed_;
};

}  // namespace lastin
