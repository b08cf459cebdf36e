// Finds out whether the whole run stands still. An op that is held back may be the very one that
// the others wait for, and only that tells it from one whose receiver is merely late.
#pragma once

#include <optional>
#include <vector>

#include "arrival/layout.h"
#include "arrival/post.h"

namespace lastin {

// A node that holds an op back asks the root, which polls the world tree.
class Standstill {
 public:
  Standstill(const Tree& world, Post& post)
      : post_(post), parent_(world.parent(post.self())), children_(world.children(post.self())) {}

  // `at_rest` means that the program has only waited since the previous tick.
  void on_tick(bool at_rest, bool holds_back);
  // True when the run has been found to stand still.
  [[nodiscard]] bool on_message(ByteReader& in);

 private:
  enum class Word : std::uint8_t { ask, poll, moving, resting, stands_still };

  // Long enough for a peer that does not acknowledge to be found silent.
  static constexpr int kRestingTicks = 8;

  void tell(NodeId node, Word word);
  void poll();

  Post& post_;
  std::optional<NodeId> parent_;
  std::vector<NodeId> children_;
  int resting_ticks_ = 0;
  bool asked_ = false;  // Since the last tick.
  std::size_t unanswered_ = 0;
  bool all_resting_ = false;
};

}  // namespace lastin
