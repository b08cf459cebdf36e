// Finds the components of a coupled job: the sets of ranks that have a loop of their own, such as
// an ocean, an atmosphere, a coupler or an output server.
#pragma once

#include <functional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/node_set.h"

namespace lastin {

struct Component {
  std::string name;  // No two of a run have the same.
  NodeSet ranks;
  std::vector<std::string> barriers;  // Those wholly inside it, the widest in a loop first.
  bool named_by_ranks = false;        // So the name means nothing in another run.
};

// A rank's work in each op, by the hash of the op's label.
using WorkByOp = std::unordered_map<std::uint64_t, double>;

struct ComponentFacts {
  struct Barrier {
    std::string name;
    NodeSet members;
    std::uint64_t generations = 0;
  };
  std::vector<Barrier> barriers;
  std::vector<std::string> programs;  // Each rank's path, or empty if that is not known.
  // By rank. It is costly, and called only if communicators divide a program's ranks.
  std::function<std::vector<WorkByOp>()> read_work;
};

// Ranks are of one component if they run one program and keep meeting in one communicator. A
// communicator that joins such groups makes them one only if they run the same code, so a coupler's
// does not. Each rank is in exactly one. The component with the busiest barrier comes first.
std::vector<Component> find_components(const ComponentFacts& facts);

}  // namespace lastin
