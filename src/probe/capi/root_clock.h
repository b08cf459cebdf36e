// Bounds on the offset between this node's clock and node 0's, handed down the world tree. They
// time the first message between two nodes, which comes before their own edge has a bracket.
#pragma once

#include <optional>
#include <vector>

#include "arrival/layout.h"
#include "arrival/post.h"

namespace lastin {

class RootClock {
 public:
  RootClock(const Tree& world, Post& post)
      : post_(post),
        is_root_(world.root() == post.self()),
        children_(world.children(post.self())) {}

  // On the root, these two tell the others anew.
  void on_started();
  void on_tick(LocalTime now);
  void on_message(const Envelope& envelope, ByteReader& in);

  // The latest that the root's clock can read at a time on this node's, and the reverse. Nothing
  // until the first bounds have come.
  [[nodiscard]] std::optional<Nanos> latest_root_ns(LocalTime time) const;
  [[nodiscard]] std::optional<LocalTime> latest_local(Nanos root_ns) const;

 private:
  // The root's time less this node's.
  struct Offset {
    LocalTime at;
    Nanos least_ns = 0;
    Nanos most_ns = 0;
  };

  [[nodiscard]] std::optional<Offset> offset_at(LocalTime time) const;
  void tell_children();

  Post& post_;
  bool is_root_;
  std::vector<NodeId> children_;
  std::optional<Offset> offset_;
  LocalTime due_ = LocalTime::never();
};

}  // namespace lastin
