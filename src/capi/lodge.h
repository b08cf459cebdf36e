// Hosts a Guest in a real process: its sockets, its lock, and a thread for the profiler's own
// messages. Thread-safe. Once the run has failed, calls throw std::runtime_error with the reason.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "capi/guest.h"
#include "runtime/poller.h"
#include "runtime/station.h"

namespace lastin {

class Lodge {
 public:
  explicit Lodge(Membership membership);

  [[nodiscard]] const NodeConfig& config() const { return guest_.config(); }

  // Gives `action` sole use of the guest.
  template <class Action>
  void with_guest(const Action& action) {
    const std::lock_guard held(mutex_);
    throw_if_failed();
    try {
      action(guest_);
    } catch (const Malformed& error) {
      // Part of it may have been taken in, so that no later answer could be trusted.
      guest_.fail(config().self, std::string("was handed a damaged record: ") + error.what());
    }
    flush();
    throw_if_failed();
  }
  void start();
  // Must be called once, last. `failure` may be null.
  void finish(const char* failure);

 private:
  void flush();
  void throw_if_failed() const;
  void serve();

  Station station_;
  Guest guest_;
  Poller poller_;

  std::mutex mutex_;  // Guards the station, the guest and the two below.
  std::condition_variable changed_;
  std::optional<std::string> broken_;  // Why the thread gave up.
  std::thread thread_;
};

}  // namespace lastin
