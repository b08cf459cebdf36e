#include "job/launch/exit_notifier.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "job/exit_notice.h"

namespace lastin {
namespace {

using namespace std::chrono_literals;

// A node may exit because another failed. That one's own word, with the true cause, goes first.
constexpr auto kFailureDelay = 100ms;
// Nodes that have finished well end at slightly different times.
constexpr auto kCleanDelay = 3s;
// A program that stops this soon after a timeout does so because of it.
constexpr auto kGivingUp = 2500ms;
constexpr auto kRepeat = 200ms;
constexpr int kLastRepeats = 3;

}  // namespace

void ExitNotifier::exited(NodeId node, const Children::Exit& exit) {
  file_.read_into(failure_, informed_);
  // Survivors exit with an error because of the first failure. One that is killed has not, unless
  // it knew, and died of an exception that it did not catch or of a peer's closed socket.
  const bool killed = exit.ending.status > kSignalledStatus && !exit.signalled_by_launcher;
  const int signal = exit.ending.status - kSignalledStatus;
  const bool follows = informed_.contains(node) && (signal == SIGABRT || signal == SIGPIPE);
  if (exit.ending.status != 0 && !exit.signalled_by_launcher) {
    // One that is killed after it has heard of a failure is named, but that failure came first.
    const bool second = killed && informed_.contains(node);
    if (second && !failed_nodes().contains(node)) killed_afterwards_.add(node);
    (second ? later_errors_ : errors_).emplace_back(node, exit.ending.status);
  }
  gave_up_ |= exit.ending.status != 0 && failure_.timeout_ns() > 0 &&
              (!first_told_ || Clock::now() - *first_told_ < kGivingUp);
  const bool went_on = only_profiling_ended() && !exit.signalled_by_launcher && !gave_up_;
  FailureReason& reason = went_on ? after_profiling_ : failure_;
  if (exit.ending.status != 0 && (reason.empty() || (killed && !follows)))
    reason.add({node, exit.ending.how});
  if (failure_.empty()) return left(NodeSet::of_range(node, node), exit.ending.how);
  due_ = std::min(due_, Clock::now() + kFailureDelay);
}

void ExitNotifier::left(const NodeSet& nodes, std::string_view how) {
  if (!departure_.empty()) return;
  departure_ = {nodes, how};
  due_ = std::min(due_, Clock::now() + kCleanDelay);
}

void ExitNotifier::heard_of(const FailureReason& failure) {
  elsewhere_.add(failure);
  due_ = std::min(due_, Clock::now() + kFailureDelay);
}

void ExitNotifier::tick() {
  if (!first_told_ && !file_.empty()) first_told_ = Clock::now();
  if (Clock::now() >= due_) send();
}

void ExitNotifier::flush() {
  if (failure_.empty()) return;
  for (int repeat = 0; repeat < kLastRepeats; ++repeat) {
    std::this_thread::sleep_until(due_);
    send();
  }
}

// To every node, since the dead one may have held the tree together.
void ExitNotifier::send() {
  file_.read_into(failure_, informed_);
  send_exit_notice(key_, table_.run.id, table_.addresses,
                   {failure().empty() ? departure_ : failure(), failure().empty()});
  due_ = Clock::now() + kRepeat;
}

bool ExitNotifier::nodes_have_failed() {
  file_.read_into(failure_, informed_);
  return !failure_.empty();
}

NodeSet ExitNotifier::failed_nodes() const {
  if (failure_.timeout_ns() > 0 || failure_.ends_only_profiling()) return {};
  return failure_.explain(Layout(table_.run, 0)).nodes.without(killed_afterwards_);
}

bool ExitNotifier::has_failed_node() const {
  const NodeSet failed = failed_nodes();
  const auto is_failed = [&](const auto& error) { return failed.contains(error.first); };
  return std::ranges::any_of(errors_, is_failed) || std::ranges::any_of(later_errors_, is_failed);
}

std::optional<int> ExitNotifier::status_of_failed() const {
  const FailureReason& reason = after_profiling_.empty() ? failure_ : after_profiling_;
  const NodeSet failed = reason.explain(Layout(table_.run, 0)).nodes;
  for (const auto* errors : {&errors_, &later_errors_}) {
    for (const auto& [node, status] : *errors) {
      if (failed.contains(node)) return status;
    }
  }
  return std::nullopt;
}

std::string ExitNotifier::sentence() const {
  if (failure_.empty()) return "";
  const Layout layout(table_.run, 0);
  if (after_profiling_.empty()) return failure_.explain(layout).sentence();
  return fmt::format("{}, after {} when {}", after_profiling_.explain(layout).sentence(),
                     kRecordingStopped, failure_.explain(layout).sentence());
}

}  // namespace lastin
