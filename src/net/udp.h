// A node's sockets: signed UDP datagrams, with the kernel's stamps moved onto the local clock.
// One thread at a time may use it.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>

#include "base/hot_heap.h"
#include "clock/machine_clock.h"
#include "net/connected_sockets.h"
#include "net/datagram.h"
#include "net/signer.h"
#include "os/fd.h"

namespace lastin {

class UdpPort {
 public:
  struct Received {
    std::string_view bytes;
    Stamp stamp;
  };
  struct Departed {
    NodeId to;
    std::uint64_t number;
    Stamp stamp;
    bool by_driver;  // Otherwise by the packet scheduler, which comes first.
  };

  // `socket` is bound. Without `stamps` the kernel is asked for none, since one socket that does
  // ask turns them on for the whole host.
  UdpPort(Fd socket, const Signer& signer, const MachineClock& clock, bool stamps);

  // Readable when receive() has something to do.
  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // The next batch of datagrams that bear the run's signature, valid until the next call.
  std::span<const Received> receive();
  // False if the last batch was full, so that more may be waiting.
  [[nodiscard]] bool drained() const { return drained_; }

  // A `number` other than zero asks for the kernel's stamp.
  void send(NodeId to, const sockaddr_in& address, std::string_view bytes, std::uint64_t number);
  // After a batch of sends: the stamps that have come, up to two for each, valid until the next
  // call.
  std::span<const Departed> collect_stamps();

 private:
  static constexpr std::size_t kBatch = 16;
  static constexpr std::size_t kPacketBytes = kNearDatagramBytes + sizeof(Signature);
  // Most packets are no longer.
  static constexpr std::size_t kHeadBytes = 352;

  struct Awaited {
    NodeId to;
    std::uint64_t number;
    Signature signature;
    ClockReading before;
    int socket;  // The one that sent it, on which its stamps come back.
    bool stamped = false;
    bool by_driver = false;
  };
  struct alignas(cmsghdr) Control {
    std::array<char, 128> bytes;
  };
  // So that a batch of short packets lies in one page. A long one goes on in its place in
  // `packets`.
  struct Slot {
    std::array<iovec, 2> parts;
    Control control;
    std::array<char, kHeadBytes> head;
  };
  struct alignas(64) Inbox {
    std::array<mmsghdr, kBatch> headers;
    std::array<Slot, kBatch> slots;
    std::array<std::array<char, kPacketBytes>, kBatch> packets;
  };

  std::size_t read_batch(int descriptor, int flags);
  void take_stamps(int socket);
  [[nodiscard]] std::string_view packet(std::size_t index) const;
  [[nodiscard]] std::optional<WallTime> stamp_of(std::size_t index) const;

  Fd socket_;
  // Stamps come back on the socket that sent. Nobody waits on these, so they wake no thread.
  Fd sender_;
  ConnectedSockets connected_;
  Signer signer_;
  const MachineClock& clock_;
  bool stamps_;

  std::unique_ptr<Inbox> inbox_;
  std::size_t filled_ = 0;  // Of its headers, by the latest batch.
  HotVector<Received> received_;
  bool drained_ = true;
  ClockReading emptied_;  // When the socket was last seen empty.

  HotString outgoing_;
  bool has_sent_ = false;  // Since stamps were last collected.
  HotVector<Awaited> awaited_;
  HotVector<Departed> departed_;
};

}  // namespace lastin
