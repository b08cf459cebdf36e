// Which runs have a process that is connected to this collector, and which processes have ended.
//
// Silence proves nothing: a process that is suspended keeps its connection, and one that is cut off
// loses it by an error. But a live one never closes it in good order (store/log/socket_channel.h),
// so such an end is its kernel's word that it is gone, unless a proxy lies between. Any thread.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "clock/time.h"
#include "store/log/protocol.h"

namespace lastin {

class Presence {
 public:
  // For a connection's first heartbeat. Destroy the result at its end, before the socket is closed.
  std::shared_ptr<void> enter(const Heartbeat& heartbeat, int socket);

  [[nodiscard]] std::vector<RunId> connected_runs() const;
  // A peer has a connection of that run, so whatever has ended here a while ago was not its last.
  void note_connected_elsewhere(RunId run, LocalTime now);
  // The runs that have had no connection for some seconds, with the nodes that are known to have
  // ended. kLauncher may be among them. Each run comes once.
  std::map<RunId, std::set<NodeId>> take_deserted(LocalTime now);

 private:
  struct Run {
    std::size_t connections = 0;
    LocalTime left_at;
    std::set<NodeId> ended;
  };

  mutable std::mutex mutex_;
  std::map<RunId, Run> runs_;
};

}  // namespace lastin
