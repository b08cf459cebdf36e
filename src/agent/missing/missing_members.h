// Works out which members have not entered a generation that stays open. Rows that have not come
// prove nothing, since the agent that owes them may be stopped, dead or busy while its ranks go on.
// So a rank is missing only by its own agent's word, which goes up the communicator's tree.
#pragma once

#include <map>
#include <optional>

#include "agent/reduce/reduction.h"
#include "arrival/post.h"

namespace lastin::agent {

// What an agent knows of those that do not answer it.
struct Unheard {
  NodeSet agents;
  // The ranks of other hosts among those, if a rank here is inside a call. Their whole host may be
  // cut off, so they count as missing if the members here have got no further since.
  NodeSet suspects;
};

class MissingMembers {
 public:
  // Takes a MessageType::waiting from after its id.
  void on_report(NodeId child, ByteReader& in);
  // Call a few times a second. At the root it returns who is missing, if that has changed.
  std::optional<NodeSet> review(std::uint64_t id, const Reduction& reduction,
                                const Unheard& unheard, const Placement& placement, Post& post);

 private:
  struct Report {
    std::uint64_t open = 0;
    bool entered = false;  // By anybody. Until then, nobody is waited for.
    NodeSet missing;
    bool operator==(const Report&) const = default;
  };

  std::map<NodeId, Report> reports_;
  std::optional<Report> told_;
  std::optional<std::uint64_t> open_;  // At the last review,
  std::uint32_t reviews_ = 0;          // and how many have found it so since.
  std::uint64_t entered_here_ = 0;     // When it was first found to stay open.
};

}  // namespace lastin::agent
