// Works out who is missing from a call such as MPI_Comm_create_group, which has a group but no
// communicator yet. Members that have not come know nothing of it, so there is no tree to report
// along: an agent whose rank waits long tells the first agent, which asks the group's agents.
#pragma once

#include <map>
#include <set>

#include "agent/timelines/ranks.h"
#include "arrival/post.h"

namespace lastin::agent {

class GroupWaits {
 public:
  // Its messages are a Topic::laggards with this in place of a communicator's id.
  static constexpr std::uint64_t kId = 0;

  GroupWaits(Post& post, Ranks& ranks, Placement& placement)
      : post_(post), ranks_(ranks), placement_(placement) {}

  // From after the id.
  void on_message(ByteReader& in);
  // A few times a second.
  void review();
  // On the first agent.
  [[nodiscard]] NodeSet missing() const;

 private:
  enum class Word : std::uint8_t { waiting, question, answer };
  // The members, and which of their calls it is, from 1.
  using Call = std::pair<NodeSet, std::uint32_t>;
  struct Wait {
    std::uint64_t told_at = 0;  // In reviews.
    std::map<NodeId, NodeSet> missing_by_agent;
  };

  ByteWriter& begin(Word word, const Call& call);
  [[nodiscard]] std::set<Call> open_calls();
  [[nodiscard]] NodeSet missing_here(const Call& call);

  Post& post_;
  Ranks& ranks_;
  Placement& placement_;
  std::uint64_t reviews_ = 0;
  std::set<Call> were_open_;
  std::map<Call, Wait> waits_;  // On the first agent.
};

}  // namespace lastin::agent
