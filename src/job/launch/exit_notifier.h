// Works out why a run failed from what its nodes say and how they exit, and tells the nodes that
// are left, so that they fail rather than wait.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "job/address_table.h"
#include "job/failure_file.h"
#include "job/launch/children.h"

namespace lastin {

class ExitNotifier {
 public:
  // Both must outlive it.
  ExitNotifier(const AddressTable& table, const std::string& key) : table_(table), key_(key) {}

  // For the nodes to inherit.
  [[nodiscard]] int failure_file() const { return file_.descriptor(); }
  void exited(NodeId node, const Children::Exit& exit);
  // These may have finished well, so they are told of only if the run goes on for seconds without.
  void left(const NodeSet& nodes, std::string_view how);
  // Another host's launcher knows of that. Its own notices may have been lost in a cut.
  void heard_of(const FailureReason& failure);
  // What the nodes are told of, which may be nothing.
  [[nodiscard]] const FailureReason& failure() const {
    return failure_.empty() ? elsewhere_ : failure_;
  }
  // Sends the notice, again and again, when it is due.
  void tick();
  // For a launcher that is about to exit while nodes elsewhere may not have heard. Blocks briefly.
  void flush();
  // Empty if nothing is known to have failed.
  [[nodiscard]] std::string sentence() const;
  [[nodiscard]] bool only_profiling_ended() const { return failure_.ends_only_profiling(); }
  // Whether some node has said so, or has exited with an error.
  bool nodes_have_failed();
  // Those that have exited or thrown: not those that are out of reach, or were killed afterwards.
  [[nodiscard]] NodeSet failed_nodes() const;
  // Whether one of them has exited here with an error.
  [[nodiscard]] bool has_failed_node() const;
  // That of the first node to exit with an error among those that sentence() names.
  [[nodiscard]] std::optional<int> status_of_failed() const;

 private:
  using Clock = std::chrono::steady_clock;

  void send();

  const AddressTable& table_;
  const std::string& key_;
  FailureFile file_;
  FailureReason failure_;
  FailureReason after_profiling_;  // The program's own, if that one ended only its profiling.
  FailureReason elsewhere_;
  NodeSet informed_;  // Those that knew of a failure before they exited.
  NodeSet killed_afterwards_;
  FailureReason departure_;
  std::vector<std::pair<NodeId, int>> errors_;  // Statuses that the launcher did not cause.
  std::vector<std::pair<NodeId, int>> later_errors_;
  std::optional<Clock::time_point> first_told_;  // When some node told of a failure.
  bool gave_up_ = false;                         // The program stops because of that.
  Clock::time_point due_ = Clock::time_point::max();
};

}  // namespace lastin
