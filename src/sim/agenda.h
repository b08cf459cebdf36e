// What is going to happen to a group of simulated nodes, in order.
#pragma once

#include <mutex>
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
  enum class Kind : std::uint8_t { death, transmit_stamp, datagram, exit_notice, op_end, timer };

  SimTime at;
  NodeId node{};
  Kind kind = Kind::timer;
  NodeId peer{};
  NodeId socket{};           // A backlog is read socket by socket.
  std::uint64_t serial = 0;  // Counted by the node that caused it.
  SimTime stamped;           // When the kernel handled the packet. A pause moves only `at`.
  std::uint64_t stamp = 0;
  Task* task = nullptr;
  std::string datagram;

  // Nothing in this depends on the order of posting, so neither does a node's history.
  [[nodiscard]] auto rank() const {
    return std::tie(at, node, kind, socket, stamped, peer, serial);
  }
};

// One thread at a time works through an agenda, while any thread may post to it from another.
class alignas(64) Agenda {
 public:
  // To an agenda other than this one, it must be due after the window that is being worked on.
  void post(Agenda& to, Happening happening);
  // Hands over what was posted to other agendas.
  void send_mail();
  void take_mail();

  [[nodiscard]] const Happening* first() const { return heap_.empty() ? nullptr : &heap_.front(); }
  Happening pop();
  // Mail included. Only between windows.
  [[nodiscard]] SimTime next() const;

 private:
  void push(Happening happening);

  std::vector<Happening> heap_;
  std::vector<std::pair<Agenda*, Happening>> outbox_;
  alignas(64) std::mutex mutex_;
  std::vector<Happening> inbox_;
  SimTime inbox_next_ = SimTime::never();
};

}  // namespace lastin::sim
