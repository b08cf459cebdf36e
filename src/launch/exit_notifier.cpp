#include "launch/exit_notifier.h"

#include <thread>

#include "net/notice.h"

namespace lastin {
namespace {

using namespace std::chrono_literals;

// A node may exit because another failed. That one's own word, with the true cause, goes first.
constexpr auto kFailureDelay = 100ms;
// Nodes that have finished well end at slightly different times.
constexpr auto kCleanDelay = 3s;
constexpr auto kRepeat = 200ms;
constexpr int kLastRepeats = 3;

}  // namespace

void ExitNotifier::exited(NodeId node, const std::string& how, bool failure) {
  if (notice_ && (notice_->failure || !failure)) return;
  notice_ = {node, how, failure};
  due_ = Clock::now() + (failure ? kFailureDelay : kCleanDelay);
}

void ExitNotifier::tick() {
  if (notice_ && Clock::now() >= due_) send();
}

void ExitNotifier::flush() {
  if (!notice_ || !notice_->failure) return;
  for (int repeat = 0; repeat < kLastRepeats; ++repeat) {
    std::this_thread::sleep_until(due_);
    send();
  }
}

// To every node, since the dead one may have held the tree together.
void ExitNotifier::send() {
  send_exit_notice(key_, roster_.run.id, roster_.addresses, notice_->node, notice_->how);
  due_ = Clock::now() + kRepeat;
}

}  // namespace lastin
