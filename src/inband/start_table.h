// Where on the path each barrier's open generation began, so that path summaries keep what its
// record will need. A node learns that from the triggers that it gets. A path can also pass nodes
// that get none, so the root of a slow barrier with such outsiders tells them down the world tree.
#pragma once

#include "arrival/layout.h"
#include "arrival/post.h"
#include "record/path_summary.h"

namespace lastin {

class StartTable {
 public:
  // Past this, a further barrier is noted only if this node gets its triggers.
  static constexpr std::size_t kMaxBarriers = 65'536;

  StartTable(const Tree& world, Post& post)
      : post_(post), root_(world.root()), children_(world.children(post.self())) {}

  [[nodiscard]] const GenerationStarts& starts() const { return starts_; }
  // A start only moves forward. Returns whether it did.
  bool set(BarrierId barrier, Nanos at_ns);
  // Tells all nodes of that barrier's start.
  void announce(BarrierId barrier);
  void on_announcement(ByteReader& in);

 private:
  std::string_view compose(BarrierId barrier, Nanos at_ns);

  Post& post_;
  NodeId root_;
  std::vector<NodeId> children_;
  GenerationStarts starts_;
  HotMap<BarrierId, GenerationStarts::iterator> of_barrier_;
};

}  // namespace lastin
