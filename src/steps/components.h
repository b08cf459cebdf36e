// Finds the components of a coupled job: the sets of ranks that have a loop of their own, such as
// an ocean, an atmosphere, a coupler or an output server.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "record/facts.h"

namespace lastin {

struct Component {
  std::string name;  // No two of a run have the same.
  NodeSet ranks;
  std::vector<std::string> barriers;  // Those wholly inside it, the widest in a loop first.
  bool named_by_ranks = false;        // So the name means nothing in another run.
};

// A rank's work in each of the run's ops. It is zero or missing only for those that it never ran.
using WorkByOp = std::vector<float>;

struct RankActivity {
  std::vector<WorkByOp> work;  // By rank.
  // By barrier, where its path is known: the other ranks that its members keep waiting for.
  std::map<std::string, NodeSet> awaited;
  std::vector<Exchange> exchanges;
};

struct ComponentFacts {
  struct Barrier {
    std::string name;
    NodeSet members;
    std::uint64_t generations = 0;
  };
  std::vector<Barrier> barriers;
  std::vector<std::string> programs;  // Each rank's path, or empty if that is not known.
  // These are costly, and called only if communicators divide a program's ranks.
  std::function<RankActivity()> read_activity;
  std::function<Nanos(const Barrier&, std::uint64_t generation)> triggered_ns;
};

// Ranks are of one component if they run one program and keep meeting in one communicator. A
// communicator or messages that join such groups make them one only if they run the same code, so a
// coupler's do not. Each rank is in exactly one. The component with the busiest barrier comes
// first.
std::vector<Component> find_components(const ComponentFacts& facts);

}  // namespace lastin
