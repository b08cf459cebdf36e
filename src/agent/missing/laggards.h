// Works out which members of a communicator have not entered a collective that is no generation,
// such as MPI_Reduce or MPI_Comm_split, from how many of those each has entered. Each agent tells
// its parent when that has changed for the members at and below it, and generations stand still.
#pragma once

#include <map>
#include <optional>

#include "agent/placement.h"
#include "arrival/post.h"

namespace lastin::agent {

class Laggards {
 public:
  // For each member here that has not freed the communicator, before each review.
  void count(NodeId rank, std::uint64_t entered) {
    here_.add({entered, entered, NodeSet::of_range(rank, rank)});
  }
  // Takes a Topic::laggards from after its id.
  void on_report(NodeId child, ByteReader& in);
  // Call a few times a second. `moved` says that a generation was completed since the last call. At
  // the root it returns those that are behind, once nothing has changed for `patience` calls.
  NodeSet review(std::uint64_t id, const Group& group, Post& post, bool moved,
                 std::uint32_t patience, const NodeSet& silent_agents);
  // Once it is reviewed no more, so that its last counts are not taken for those of laggards.
  void withdraw(std::uint64_t id, const Group& group, Post& post) { tell(id, group, post, {}); }

 private:
  struct Counts {
    std::uint64_t least = 0;
    std::uint64_t most = 0;
    NodeSet at_least;  // Empty if nobody was counted.

    void add(const Counts& more);
    bool operator==(const Counts&) const = default;
  };

  void tell(std::uint64_t id, const Group& group, Post& post, Counts counts);

  Counts here_;
  std::map<NodeId, Counts> children_;
  Counts last_;  // As told to the parent, or seen at the root.
  std::uint32_t unchanged_ = 0;
};

}  // namespace lastin::agent
