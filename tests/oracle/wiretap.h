// Reads the arrival messages out of the datagrams that each node gets, with a parser of its own.
#pragma once

#include <array>
#include <limits>
#include <map>
#include <string>
#include <vector>

#include "base/ids.h"
#include "record/message.h"

namespace lastin::oracle {

// Bounds on a node's ready time, on the clock of the combiner that states them.
struct Claim {
  std::uint32_t node = 0;
  Nanos earliest_ns = 0;
  Nanos latest_ns = 0;
};

// A child's message that its subtree has arrived.
struct Report {
  std::uint32_t child = 0;
  Nanos delivered_ns = 0;  // The true time at which the kernel had it and all that came before it.
  std::size_t bytes = 0;
  std::vector<Claim> claims;
};

class Wiretap {
 public:
  Wiretap(std::uint32_t nodes, bool profile) : profile_(profile), nodes_(nodes) {}

  // Different nodes' datagrams may be overheard concurrently.
  void overhear(std::uint32_t node, std::uint32_t from, std::string_view datagram, Nanos true_ns);
  [[nodiscard]] const std::vector<Report>& reports(std::uint32_t node, std::string_view barrier,
                                                   std::uint64_t generation) const;
  // All that the node got, by type.
  [[nodiscard]] const auto& bytes(std::uint32_t node) const { return nodes_[node].bytes; }

 private:
  struct Piece {
    std::string bytes;
    Nanos true_ns = 0;
  };
  struct Stream {
    std::uint64_t next = 0;
    std::map<std::uint64_t, Piece> early;
    std::string unread;
    Nanos delivered_ns = std::numeric_limits<Nanos>::min();
  };
  struct Listener {
    std::map<std::uint32_t, std::array<Stream, 2>> lanes;  // By sender.
    std::map<MessageType, std::uint64_t> bytes;
    std::map<std::pair<std::uint64_t, std::uint64_t>, std::vector<Report>> reports;
  };

  static void join_pieces(Listener& listener, std::uint32_t from, Stream& stream);
  static void read_messages(Listener& listener, std::uint32_t from, Stream& stream);

  bool profile_;
  std::vector<Listener> nodes_;
};

}  // namespace lastin::oracle
