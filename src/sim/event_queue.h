// What is going to happen to a share of the simulated nodes.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "sim/conditions.h"

namespace lastin {
struct Task;
}

namespace lastin::sim {

struct Happening {
  // What happens to a node at one instant comes in this order.
  enum class Kind : std::uint8_t { death, transmit_stamp, datagram, exit_notice, op_end };

  SimTime at;
  NodeId node{};
  Kind kind = Kind::death;
  NodeId peer{};
  NodeId socket{};           // A backlog is read socket by socket.
  std::uint64_t serial = 0;  // Counted by the node that caused it.
  SimTime stamped;           // When the kernel handled the packet. A pause moves only `at`.
  std::uint64_t stamp = 0;
  Task* task = nullptr;
  std::string datagram;

  // Nothing in this depends on the order of posting, so neither does a node's history.
  [[nodiscard]] auto rank() const { return std::tie(at, kind, socket, stamped, peer, serial); }
};

// Deals nodes out to queues in blocks, in turn, since a model's groups are busy at different
// times.
struct Deal {
  static constexpr std::uint32_t kBlock = 32;

  std::uint32_t nodes = 0;
  std::uint32_t queues = 1;

  [[nodiscard]] std::uint32_t queue_of(NodeId node) const { return raw(node) / kBlock % queues; }
  [[nodiscard]] std::uint32_t seat_of(NodeId node) const {
    return raw(node) / kBlock / queues * kBlock + raw(node) % kBlock;
  }
  [[nodiscard]] NodeId node_at(std::uint32_t queue, std::uint32_t seat) const {
    return NodeId{(seat / kBlock * queues + queue) * kBlock + seat % kBlock};
  }
};

// One thread at a time works on a queue, while the threads of others send it mail.
class alignas(64) EventQueue {
 public:
  EventQueue(Deal deal, std::uint32_t index);

  // To a queue other than this one, it must be due after the window that is being worked on.
  void post(EventQueue& to, Happening happening);
  // Hands over what was posted to other queues.
  void send_mail();
  void take_mail();

  // The lowest node for which anything is due before `limit`.
  [[nodiscard]] std::optional<NodeId> due_before(SimTime limit) const;
  // Null if nothing but its alarm is to come.
  [[nodiscard]] const Happening* first(NodeId node) const;
  [[nodiscard]] SimTime next(NodeId node) const { return soonest_[leaves_ + deal_.seat_of(node)]; }
  // next() is stale after pop(), until the alarm is set.
  Happening pop(NodeId node);
  void set_alarm(NodeId node, SimTime alarm);
  // Over all its nodes, mail included. Only between windows.
  [[nodiscard]] SimTime next() const { return std::min(soonest_[1], inbox_next_); }

  // Datagrams' memory goes round, since allocating it would cost as much as handling them.
  std::string copy(std::string_view datagram);
  void recycle(std::string datagram);

 private:
  void push(Happening happening);
  void set_next(std::uint32_t seat, SimTime time);

  Deal deal_;
  std::uint32_t index_;
  std::size_t leaves_;
  std::vector<SimTime> soonest_;  // A binary tree of minima, from index 1. Its leaves are seats.
  std::vector<std::vector<Happening>> heaps_;  // By seat.
  std::vector<std::string> spare_;
  std::deque<std::pair<EventQueue*, Happening>> outbox_;
  alignas(64) std::mutex mutex_;
  std::vector<Happening> inbox_;
  SimTime inbox_next_ = SimTime::never();
};

}  // namespace lastin::sim
