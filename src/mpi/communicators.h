// Names communicators, so that all members agree without talking, and each run like the last.
//
// Members make a communicator's children in the same order, so "world.split2.rank8" is the part
// of the third one made from the world whose lowest member is world rank 8.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>

#include "mpi/event.h"
#include "mpi/matcher.h"
#include "record/node_set.h"

namespace lastin::mpi {

class Reduction;

struct Communicator {
  BarrierId id{};             // The hash of `made_name`.
  std::string made_name;      // From how it was made.
  std::string own_name;       // From MPI_Comm_set_name on this rank.
  NodeSet members;            // Both groups of an inter-communicator.
  std::vector<NodeId> peers;  // By the rank that calls name: the remote group, if there is one.
  std::uint32_t children = 0;
  bool freed = false;
  Matcher messages;
  Reduction* reduction = nullptr;  // Outlives every other owner of this.
};

class Communicators {
 public:
  Communicators(Handle world, std::uint32_t ranks);

  // Null for one that is not followed: MPI_COMM_SELF, or one with processes of another world.
  const std::shared_ptr<Communicator>& find(Handle handle) {
    if (handle != last_handle_) look_up(handle);
    return last_;
  }
  // Returns the communicator that changed, if it is followed.
  std::shared_ptr<Communicator> apply(const CommunicatorChange& change);

 private:
  void look_up(Handle handle);
  std::shared_ptr<Communicator> create(const CommunicatorChange& change);

  std::unordered_map<Handle, std::shared_ptr<Communicator>> by_handle_;
  std::map<std::uint64_t, std::uint32_t> made_of_groups_;  // Counts, by a hash of the members.
  Handle last_handle_{};
  std::shared_ptr<Communicator> last_;
};

// At most kMaxNameBytes, and as distinct as the two parts together.
std::string joined_name(std::string_view stem, std::string_view suffix);

}  // namespace lastin::mpi
