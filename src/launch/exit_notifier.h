// Tells the nodes of a run that one of them is gone, so that they fail rather than wait for it.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "net/roster.h"

namespace lastin {

class ExitNotifier {
 public:
  // Both must outlive it.
  ExitNotifier(const Roster& roster, const std::string& key) : roster_(roster), key_(key) {}

  // `how` completes "node 5 ...". The first failure is the one that gets told. Any other exit is
  // told only if the run goes on for seconds without that node.
  void exited(NodeId node, const std::string& how, bool failure);
  // Sends the notice, again and again, when it is due.
  void tick();
  // For a launcher that is about to exit while nodes elsewhere may not have heard. Blocks briefly.
  void flush();

 private:
  using Clock = std::chrono::steady_clock;
  struct Notice {
    NodeId node;
    std::string how;
    bool failure;
  };

  void send();

  const Roster& roster_;
  const std::string& key_;
  std::optional<Notice> notice_;
  Clock::time_point due_;
};

}  // namespace lastin
