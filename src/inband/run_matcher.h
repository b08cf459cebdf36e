// Picks the run of a peer that a late run is held against. Nodes lose time alike either at one
// moment or at one place in the program, and for a node that has fallen behind those differ.
#pragma once

#include <deque>

#include "inband/peer_answer.h"

namespace lastin {

// On a barrier's root. It takes each node's runs in the order of their numbers, and lets a peer's
// long run stand for only one of them.
class RunMatcher {
 public:
  // The duration of the peer's matching run, if it had one.
  std::optional<Nanos> match_ns(NodeId node, const PeerQuestion& run, const PeerAnswer& answer);

 private:
  // A peer's run that has stood for an earlier one of `node`.
  struct Taken {
    NodeId node{};
    NodeId peer{};
    KindId kind{};
    std::uint64_t number = 0;
    bool operator==(const Taken&) const = default;
  };

  std::deque<Taken> taken_;
};

}  // namespace lastin
