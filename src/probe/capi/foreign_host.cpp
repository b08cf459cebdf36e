#include "probe/capi/foreign_host.h"

#include <stdexcept>

namespace lastin {

ForeignHost::ForeignHost(Membership membership)
    : host_(std::move(membership)),
      node_(host_.node_config(), host_),
      poller_(host_.socket_descriptor(), host_.timer_descriptor()) {
  node_.guard([&] { node_.profiler()->occupy_memory(); });
  flush();
  thread_ = start_thread([this] { serve(); });
}

void ForeignHost::flush() {
  host_.flush(node_);
  changed_.notify_all();
}

void ForeignHost::throw_if_failed() const {
  if (const auto& failure = node_.failure()) throw std::runtime_error(failure->sentence());
  if (broken_) throw std::runtime_error(*broken_);
}

void ForeignHost::give_up(const std::exception& error) {
  node_.fail(config().self, std::string("had an error in lastin: ") + error.what());
}

bool ForeignHost::halt_if_told() {
  host_.receive(node_);
  flush();
  if (node_.failure_reason().empty()) return false;
  node_.fail(config().self, "");
  return true;
}

void ForeignHost::serve() try {
  for (bool stopped = false; !stopped;) {
    const Poller::Ready ready = poller_.wait(ForeignNode::kPauseBeatNs / kMilli);
    const std::lock_guard held(mutex_);
    if (ready.interrupted) node_.pauses().go_on(host_.now());
    node_.pauses().beat(host_.now());
    try {
      if (ready.other) host_.expire(node_);
      if (ready.socket) host_.receive(node_);
      flush();
    } catch (const std::exception& error) {
      if (node_.failure()) throw;
      give_up(error);
      flush();
    }
    stopped = node_.stopped();
  }
} catch (const std::exception& error) {
  const std::lock_guard held(mutex_);
  broken_ = error.what();
  changed_.notify_all();
}

void ForeignHost::start() {
  std::unique_lock held(mutex_.plain());
  node_.start();
  flush();
  changed_.wait(held, [&] { return node_.started() || node_.failure() || broken_; });
  throw_if_failed();
}

void ForeignHost::finish(const char* failure) {
  {
    const std::lock_guard held(mutex_);
    try {
      if (failure != nullptr) node_.fail_program(config().self, std::string("failed: ") + failure);
      node_.finish();
      flush();
    } catch (const std::exception& error) {
      // The thread still wakes for its timer, and must be joined.
      broken_ = error.what();
    }
  }
  thread_.join();
  host_.finish();
  throw_if_failed();
}

}  // namespace lastin
