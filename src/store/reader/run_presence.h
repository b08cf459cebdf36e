// Connections by which a process that writes no log shows collectors that a run is not over.
#pragma once

#include "store/log/socket_channel.h"

namespace lastin {

struct RunPresence {
  RunPresence(RunId run, const std::vector<std::string>& collectors, const std::string& key)
      : heartbeat{run, kLauncher}, channel(collectors, key) {}

  // It never blocks. Call it about every second, and sooner while is_connecting().
  void stay_connected();
  [[nodiscard]] bool is_connecting() const;

  Heartbeat heartbeat;
  SocketChannel channel;
  LocalTime connect_at;
};

}  // namespace lastin
