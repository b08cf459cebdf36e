// One incarnation of a collector process. One thread, in run(), owns the state machine and the
// writing side of the disk. Connections' threads answer queries themselves, and queue all else
// for it, so that whatever arrives during one sync shares the next.
#pragma once

#include <condition_variable>

#include "net/stream_server.h"
#include "service/daemon.h"
#include "service/shipper/socket_channel.h"
#include "service/sqlite_disk.h"
#include "store/collector.h"

namespace lastin {

// A line on standard error, with the time.
void log_event(const std::string& text);

class Daemon::Life {
 public:
  Life(const DaemonConfig& config, Slot slot, const Fd& listener);
  ~Life();

  // Throws DiskCorrupt.
  void run(const std::atomic<bool>& stopping);
  void wake() const { channel_.wake(); }
  // A reply to Inspect that is at most a moment old, and the count of connections without the key.
  std::pair<Reply, std::uint64_t> last_inspection();

 private:
  std::string handle(std::string_view message);
  Reply query(const Request& request);
  void serve_queue();
  void inspect();
  void check_structure(const Health& health);
  static void log_change(std::string& last, const std::string& now);

  std::filesystem::path dir_;
  SqliteDisk disk_;
  SocketChannel channel_;
  Collector collector_;
  std::vector<std::string> peer_troubles_;
  std::string own_state_;
  std::uint64_t repaired_when_checked_ = 0;
  LocalTime next_check_;
  std::atomic<bool> unreadable_ = false;

  std::mutex mutex_;  // Guards this group.
  std::vector<Request> requests_;
  std::vector<std::promise<Reply>> promises_;
  bool ended_ = false;
  std::vector<std::unique_ptr<SqliteDisk>> views_;  // Idle; each is opened on its first use.
  std::condition_variable view_returned_;
  Reply inspection_;

  StreamServer server_;
};

}  // namespace lastin
