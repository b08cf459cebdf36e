// A collector as a process: its folder, its port, and the threads that drive store/collector.h.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "net/fd.h"
#include "store/protocol.h"

namespace lastin {

struct DaemonConfig {
  std::filesystem::path dir;
  std::string listen;
  std::vector<std::string> collectors;
  std::string key;
  bool standby = false;  // Wait for as long as another collector has the folder.
};

class Daemon {
 public:
  // Takes the folder and the port, or throws BadInput.
  explicit Daemon(DaemonConfig config);

  // Serves until stop(). If the disk's structure turns out to be damaged, it salvages the disk and
  // starts again as a new incarnation. Events go to standard error.
  void run();
  // Any thread may call these two.
  void stop();
  // In Prometheus's text format.
  std::string metrics();

 private:
  class Life;

  DaemonConfig config_;
  Slot slot_;
  Fd lock_;
  Fd listener_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;  // Guards life_.
  Life* life_ = nullptr;
};

}  // namespace lastin
