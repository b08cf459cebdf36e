// Works out which members a collective that takes long still waits for, without their help: those
// that have entered the fewest turns. Nothing is sent while collectives finish in good time.
#pragma once

#include <map>
#include <span>

#include "mpi/lead.h"
#include "tree/layout.h"

namespace lastin::mpi {

class Stragglers {
 public:
  // Counts of turns.
  struct Own {
    std::uint64_t released = 0;
    std::uint64_t entered = 0;
    bool stuck = false;
    bool barrier = false;  // Some turn so far was a generation.
  };
  struct Subtree {
    NodeId child{};
    std::uint64_t finished = 0;
  };

  Stragglers(BarrierId id, const Tree& tree, Post& post) : id_(id), tree_(tree), post_(post) {}

  void on_progress(NodeId child, ByteReader& in);
  // Tells the parent of any change. At the root, returns who is waited for. A child in `silent`
  // stands for its subtree, of which nothing is known.
  NodeSet review(const Own& own, std::span<const Subtree> subtrees, const NodeSet& silent);

 private:
  struct Progress {
    std::uint64_t least = 0;
    std::uint64_t most = 0;
    NodeSet behind;  // Those that have entered only `least` turns.
    bool barrier = false;
    void add(const Progress& other);
    bool operator==(const Progress&) const = default;
  };

  BarrierId id_;
  const Tree& tree_;
  Post& post_;
  std::map<NodeId, Progress> reports_;
  Progress told_;
};

}  // namespace lastin::mpi
