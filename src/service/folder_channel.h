// A Channel to a one-machine store. Queries go straight to the three disks, so they need no
// collector and never wait for one. Anything else goes to the collector if it is running; if not,
// a write is made in its place.
#pragma once

#include "service/folder.h"
#include "service/shipper/socket_channel.h"
#include "service/sqlite_disk.h"

namespace lastin {

inline constexpr std::string_view kNotRunning = "not running";

class FolderChannel : public Channel {
 public:
  explicit FolderChannel(StoreFolder folder) : folder_(std::move(folder)) {}

  [[nodiscard]] std::size_t slots() const override { return kReplicas; }
  [[nodiscard]] std::string name(Slot slot) const override;
  LocalTime now() override { return SocketChannel::steady_now(); }
  void send(Slot slot, const Request& request) override;
  [[nodiscard]] bool busy(Slot slot) const override;
  std::vector<Outcome> wait(LocalTime deadline) override;

 private:
  struct View {
    std::unique_ptr<SqliteDisk> disk;
    std::string host;
  };

  Reply read_disk(Slot slot, const Request& query);
  std::optional<Reply> write_disk(Slot slot, const Request& write);
  [[nodiscard]] bool running(Slot slot) const;
  void forward(Slot slot, const Request& request);

  StoreFolder folder_;
  std::array<View, kReplicas> views_;
  std::vector<Outcome> ready_;
  std::vector<std::string> addresses_;
  std::unique_ptr<SocketChannel> sockets_;
};

}  // namespace lastin
