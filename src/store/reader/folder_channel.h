// A Channel to a one-machine store. Queries go straight to the three disks, so they need no
// collector and never wait for one. Anything else goes to the collector if it is running; if not,
// a write is made in its place, where StoreFolder::prepare_to_write() allows that.
#pragma once

#include "store/collector/disk_snapshot.h"
#include "store/collector/folder.h"
#include "store/log/socket_channel.h"

namespace lastin {

inline constexpr std::string_view kNotRunning = "not running";

// A reader that has all three disks before it needs no incarnations. A disk that is missing
// proves nothing by what it lacks.
CollectorState disk_state(Slot slot, bool present, std::string host);

class FolderChannel : public Channel {
 public:
  explicit FolderChannel(StoreFolder folder) : folder_(std::move(folder)) {}

  [[nodiscard]] std::size_t slots() const override { return kReplicas; }
  [[nodiscard]] std::string name(Slot slot) const override;
  LocalTime now() override { return SocketChannel::steady_now(); }
  void send(Slot slot, const Request& request) override;
  [[nodiscard]] bool busy(Slot slot) const override;
  [[nodiscard]] bool connected(Slot slot) const override {
    return sockets_ && sockets_->connected(slot);
  }
  std::vector<Outcome> wait(LocalTime deadline) override;

 private:
  [[nodiscard]] bool any_disk_was_used() const;
  Outcome read_disk(Slot slot, const Request& query);
  std::optional<Reply> write_disk(Slot slot, const Request& write);
  [[nodiscard]] bool running(Slot slot) const;
  void forward(Slot slot, const Request& request);

  StoreFolder folder_;
  std::array<std::optional<DiskSnapshot>, kReplicas> views_;
  std::array<std::optional<Reply>, kReplicas> from_disk_;  // To the request that was forwarded.
  std::vector<Outcome> ready_;
  std::vector<std::string> addresses_;
  std::unique_ptr<SocketChannel> sockets_;
};

}  // namespace lastin
