// What tells apart communicators that are made from the same groups. Members make them in one
// order, unless threads make several at once. MPI then matches the calls by these arguments.
//
// Each has of(), which takes the arguments of a call that has made one, and gives the same on all
// members. Call it on all of them, and not under lock_calls(). Its makers() takes them before the
// call, and gives the world ranks that are known to have to enter it.
#pragma once

#include "probe/mpi/posts.h"
#include "probe/mpi/roomy_stack.h"

namespace lastin::mpi {

inline std::uint64_t id_of(MPI_Comm comm) {
  const Lock lock = lock_calls();
  const Communicator* const found = communicators.find(comm);
  return found != nullptr ? found->id : 0;
}

// None for an inter-communicator, or one that is not followed.
inline Buffer<std::uint32_t> members_of(MPI_Comm comm) {
  const Lock lock = lock_calls();
  const Communicator* const own = communicators.find(comm);
  Buffer<std::uint32_t> ranks(own != nullptr && !own->inter ? own->peers.size : 0);
  for (std::uint32_t i = 0; i < ranks.span().size(); ++i) ranks.data()[i] = own->peers.at(i);
  return ranks;
}

// MPI_Comm_create_group.
struct TagInParent {
  static auto makers(MPI_Comm /*parent*/, MPI_Group group, auto... /*rest*/) {
    return makers_among(group);
  }
  static int of(MPI_Comm parent, MPI_Group /*group*/, int tag, MPI_Comm* /*made*/) {
    if (!process.concurrent_anywhere || parent == MPI_COMM_WORLD) return tag;
    return static_cast<int>(timeline::mixed(id_of(parent), tag));
  }
};

template <std::size_t Text>
struct TextTag {
  static auto makers(auto... args) {
    if constexpr (Text == 1) {
      return makers_among(arg<0>(args...));
    } else {
      return makers_among(arg<0>(args...), arg<2>(args...));
    }
  }
  static int of(auto... args) {
    if (!process.concurrent_anywhere) return 0;
    return static_cast<int>(timeline::hash_bytes(arg<Text>(args...)));
  }
};

// The greatest value in the other group.
inline int other_sides(int own, MPI_Comm inter) {
  int theirs = 0;
  with_room([&] { PMPI_Allreduce(&own, &theirs, 1, MPI_INT, MPI_MAX, inter); });
  return theirs;
}

// MPI_Intercomm_create. Only the two leaders know, so each tells the other group. All members are
// in this call, and the program does not have the communicator yet, so none of its calls can meet
// this one.
struct LeadersTag {
  static auto makers(MPI_Comm local, auto... /*rest*/) { return members_of(local); }
  static int of(MPI_Comm local, int leader, MPI_Comm bridge, int other_leader, int tag,
                const MPI_Comm* made) {
    if (!process.concurrent_anywhere || !is_within_world(*made)) return 0;
    int rank = 0;
    PMPI_Comm_rank(local, &rank);
    int own = 0;
    if (rank == leader) {
      PMPI_Comm_rank(bridge, &rank);
      const std::uint64_t leaders =
          timeline::mixed(std::min(rank, other_leader), std::max(rank, other_leader));
      own = static_cast<int>(timeline::mixed(timeline::mixed(id_of(bridge), leaders), tag) >> 33);
    }
    return other_sides(own, *made);
  }
};

// MPI_Comm_accept and MPI_Comm_connect. A port's name differs from run to run, so the sides tell
// each other, as above, from which communicators they call.
struct SidesTag {
  static auto makers(auto... args) { return members_of(arg<3>(args...)); }
  static int of(const char* /*port*/, MPI_Info /*info*/, int /*root*/, MPI_Comm local,
                const MPI_Comm* made) {
    if (!process.concurrent_anywhere || !is_within_world(*made)) return 0;
    const int own = static_cast<int>(id_of(local) >> 33);
    const int theirs = other_sides(own, *made);
    return static_cast<int>(timeline::mixed(std::min(own, theirs), std::max(own, theirs)) >> 33);
  }
};

}  // namespace lastin::mpi
