// Hosts a ForeignNode in a real process: its sockets, its lock, and a thread for the profiler's own
// messages. Thread-safe. Once the run has failed, calls throw std::runtime_error with the reason.
#pragma once

#include <condition_variable>
#include <mutex>
#include <stdexcept>

#include "base/helper_thread.h"
#include "job/posix_host.h"
#include "probe/capi/busy_mutex.h"
#include "probe/capi/foreign_node.h"
#include "probe/tasks/poller.h"

namespace lastin {

// Whether an action can give the node something to send.
enum class Sends : bool { never, maybe };

class ForeignHost {
 public:
  explicit ForeignHost(Membership membership);

  [[nodiscard]] const NodeConfig& config() const { return node_.config(); }

  // Gives `action` sole use of the node.
  template <class Action>
  void with_node(Sends sends, const Action& action) {
    const std::lock_guard held(mutex_);
    throw_if_failed();
    if (failed_elsewhere_) throw FailedElsewhere();
    try {
      action(node_);
      if (sends == Sends::never) return host_.review_timer(node_);
    } catch (const Malformed& error) {
      // Part of it may have been taken in, so that no later answer could be trusted.
      node_.fail(config().self, std::string("was handed a damaged record: ") + error.what());
    } catch (const FailedElsewhere&) {
      failed_elsewhere_ = true;
      if (!halt_if_told()) throw;
    } catch (const std::bad_alloc& error) {
      give_up(error);
    } catch (const std::logic_error&) {
      if (!halt_if_told()) throw;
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
  // The node may be half changed, so that no later generation could be accounted for.
  void give_up(const std::exception& error);
  // A node that hears of a failure works on for a while. Its peers have stopped by then, so
  // what looks like misuse is that failure. False if none was heard of.
  bool halt_if_told();
  void serve();

  PosixHost host_;
  ForeignNode node_;
  Poller poller_;

  BusyMutex mutex_;  // Guards the host, the node and the three below.
  std::condition_variable changed_;
  std::optional<std::string> broken_;  // Why the thread gave up.
  bool failed_elsewhere_ = false;      // A record has said so.
  HelperThread thread_;
};

}  // namespace lastin
