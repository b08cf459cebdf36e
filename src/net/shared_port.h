// A short cut for datagrams between the nodes of one host: each node's inbox of rings, in shared
// memory. It serves only while the receiver is awake, since waking it takes a system call anyway.
// Whatever it refuses goes by UDP, and whatever it loses is sent again like any datagram.
//
// An inbox is a shared file, in which its owner offers each peer a ring.
// One thread at a time may call, unless a method says otherwise.
#pragma once

#include <bit>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "clock/machine_clock.h"
#include "net/datagram_ring.h"
#include "os/clock_id.h"
#include "os/shared_file.h"

namespace lastin {

class SharedPort {
 public:
  static constexpr std::size_t kRings = 62;

  // Nodes exchange stamps here, so they must read one clock.
  SharedPort(NodeId self, ClockId clock_id, const MachineClock& clock)
      : self_(self), clock_id_(clock_id), clock_(clock) {}

  // Without this, or if the memory cannot be had, it only sends. The node starts as asleep.
  void open_inbox();
  [[nodiscard]] bool has_inbox() const { return inbox_ != nullptr; }
  // The packet that gives `peer` a ring, the first time and while there are any. Otherwise empty.
  std::string offer(NodeId peer);
  // False if the packet is no offer. One that cannot be taken up is ignored.
  bool on_offer(std::string_view packet);

  // Gives the datagram to its receiver's ring, or else calls `by_socket(datagram)`. That is also
  // called with an empty one, to wake a receiver that has only just gone to sleep.
  template <class BySocket>
  void send(NodeId to, std::string_view datagram, const BySocket& by_socket) {
    Link* const link = awake(to);
    if (link == nullptr) return by_socket(datagram);
    if (!link->writer.write(datagram)) {
      by_socket(datagram);
      link->inbox->signals.fetch_or(kSocket | link->signal);
      return;
    }
    if ((link->inbox->signals.fetch_or(link->signal) & kAsleep) != 0) by_socket("");
    link->writer.stamp(clock_.now());
  }

  // While the node is asleep it heeds only its socket. True if something has come before that.
  [[nodiscard]] bool fall_asleep() {
    return inbox_ && (inbox_->signals.fetch_or(kAsleep) & ~kAsleep) != 0;
  }
  void wake_up() {
    if (inbox_) inbox_->signals.fetch_and(~kAsleep);
  }
  // Any thread, once the inbox is open.
  [[nodiscard]] bool has_news() const {
    return inbox_ && (inbox_->signals.load(std::memory_order_relaxed) & ~kAsleep) != 0;
  }
  // Calls `read_socket()` if a sender had to use that, and then `take(bytes, stamp)` for each
  // datagram in the rings.
  template <class ReadSocket, class Take>
  void receive(const ReadSocket& read_socket, const Take& take) {
    if (!has_news()) return;
    if ((inbox_->signals.load(std::memory_order_relaxed) & kSocket) != 0) {
      inbox_->signals.fetch_and(~kSocket);
      read_socket();
    }
    const std::uint64_t rings = rings_in(inbox_->signals.fetch_and(kAsleep | kSocket));
    for (auto left = rings; left != 0; left &= left - 1)
      readers_[std::countr_zero(left)].prefetch();
    for (auto left = rings; left != 0; left &= left - 1) {
      DatagramReader& reader = readers_[std::countr_zero(left)];
      for (reader.catch_up(); const auto read = reader.next(*buffer_);) {
        take(read->bytes, Stamp::exactly(read->stamp ? *read->stamp : clock_.now()));
      }
    }
  }
  // Call it before taking a datagram that the socket received at `time`. That may be a resend of
  // one that has lain in a ring, and a message counts as arrived with the copy that is taken first.
  template <class Take>
  void receive_before(LocalTime time, const Take& take) {
    if (!has_news()) return;
    for (auto left = rings_in(inbox_->signals.load()); left != 0; left &= left - 1) {
      DatagramReader& reader = readers_[std::countr_zero(left)];
      for (reader.catch_up(); reader.next_is_before(time);) {
        const auto read = reader.next(*buffer_);
        if (read) take(read->bytes, Stamp::exactly(read->stamp.value_or(time)));
      }
    }
  }

 private:
  // The other signals each say that a ring has news.
  static constexpr std::uint64_t kSocket = std::uint64_t{1} << kRings;
  static constexpr std::uint64_t kAsleep = kSocket << 1;

  struct Inbox {
    std::atomic<std::uint64_t> signals;
    std::array<DatagramRing, kRings> rings;
    std::array<std::atomic<std::uint64_t>, kRings> ends;  // Between which nodes each ring runs.
  };
  struct Link {
    Mapped<Inbox> inbox;
    DatagramWriter writer;
    std::uint64_t signal;
  };

  Link* awake(NodeId to);
  [[nodiscard]] std::uint64_t rings_in(std::uint64_t signals) const {
    return signals & ((std::uint64_t{1} << readers_.size()) - 1);
  }

  NodeId self_;
  ClockId clock_id_;
  const MachineClock& clock_;

  std::uint64_t token_ = 0;  // In the file's name.
  Fd file_;
  Mapped<Inbox> inbox_;
  std::unique_ptr<DatagramReader::Buffer> buffer_;
  std::vector<NodeId> offered_;  // By ring.
  std::vector<DatagramReader> readers_;
  std::unordered_map<NodeId, Link> links_;
};

}  // namespace lastin
