// What each kind of call in calls.def sets going, and what it can wait for.
//
// Each has plan(), which takes the call's arguments and is called under lock_calls(). Numbers are
// positions of arguments. Calls that programs make by the million have is_common(), and where that
// holds their plan() calls no function.
#pragma once

#include <tuple>

#include "probe/mpi/datatypes.h"

namespace lastin::mpi {

using timeline::Action;
using timeline::Post;

template <std::size_t Position, class... Args>
auto& arg(Args&... args) {
  return std::get<Position>(std::tie(args...));
}
template <class... Args>
auto& last_arg(Args&... args) {
  return arg<sizeof...(Args) - 1>(args...);
}

enum class Role : std::uint8_t { both, posted, awaited };

struct Plan {
  std::array<Post, 3> posts{};
  std::array<Role, 3> roles{};
  // A collective on this takes the next key each time that it is begun.
  Communicator* collective = nullptr;
  bool generation = false;
  bool synchronises = false;  // If it blocks, no member leaves before all have entered.
  Peers peers;                // For a receive, whose status may have to be read.

  // MPICH 4.0 leaves the status of MPI_Isendrecv unset.
  [[nodiscard]] bool status_names_sender() const {
    return peers.size != 0 && posts[1].action == Action::none;
  }
  // No loop, so that a wrapper's plan lies in registers, and what is constant in it costs nothing.
  void each_post(auto visit) const {
    visit(0, posts[0], roles[0]);
    visit(1, posts[1], roles[1]);
    visit(2, posts[2], roles[2]);
  }
};

// What a request or a matched message stands for. MPI hands out the same handles again and again,
// so entries are only ever overwritten.
struct Pending {
  // Most stand for one message to a known peer. That is kept in few stores, since each has to
  // queue behind the library's stores to other cores.
  bool is_message;
  bool persistent;
  bool spent;  // A poll has found it complete, and each further one will.
  Post message;
  Plan other;
  Payload payload;  // Of a persistent message.

  [[nodiscard]] Plan plan() const { return is_message ? Plan{{message}} : other; }
  void forget() {
    if (persistent && other.collective != nullptr) communicators.release(*other.collective);
    *this = {};
  }
};
inline constinit FlatMap<Pending> pending;  // NOLINT(*-avoid-non-const-global-variables)

inline std::uint32_t tag_bits(int tag) {
  const auto bits = static_cast<std::uint32_t>(tag);
  if (bits < timeline::kAnyTag) [[likely]] {
    return bits;
  }
  return tag < 0 ? timeline::kAnyTag : bits % timeline::kAnyTag;
}

inline Post message(Action action, const Communicator* communicator, int rank, int tag) {
  if (!likely(communicator != nullptr)) return {};
  const auto index = static_cast<std::uint32_t>(rank);
  std::uint32_t peer = timeline::kAnyPeer;
  if (index < communicator->peers.size) [[likely]] {
    peer = communicator->peers.at(index);
  } else if (rank != MPI_ANY_SOURCE) {
    return {};
  }
  return {action, communicator->members, timeline::message_key(peer, tag_bits(tag))};
}

template <std::size_t Peer, std::size_t Tag, std::size_t Comm>
struct Send {
  static bool is_common(auto... /*args*/) { return true; }
  static Plan plan(auto... args) {
    return {{message(Action::send, communicators.find(arg<Comm>(args...)), arg<Peer>(args...),
                     arg<Tag>(args...))}};
  }
  // The count and the type come just before the peer. Only for a call that has accepted them.
  static Payload sent(auto... args) {
    return datatypes.payload(arg<Peer - 2>(args...), arg<Peer - 1>(args...));
  }
};

template <std::size_t Peer, std::size_t Tag, std::size_t Comm>
struct Receive {
  static bool is_common(auto... args) { return likely(arg<Peer>(args...) != MPI_ANY_SOURCE); }
  static Plan plan(auto... args) {
    const Communicator* communicator = communicators.find(arg<Comm>(args...));
    Plan plan{{message(Action::receive, communicator, arg<Peer>(args...), arg<Tag>(args...))}};
    if (arg<Peer>(args...) == MPI_ANY_SOURCE && communicator != nullptr) {
      plan.peers = communicator->peers;
    }
    return plan;
  }
  // A probe has no buffer.
  static timeline::Spread received(auto... args) requires(Peer != 0) {
    return datatypes.payload(arg<Peer - 2>(args...), arg<Peer - 1>(args...)).spread;
  }
};

// Puts the sender in the place of a wildcard, in the first post.
inline void resolve(Plan& plan, const MPI_Status& status) {
  const auto source = static_cast<std::uint32_t>(status.MPI_SOURCE);
  if (source >= plan.peers.size) return;
  plan.posts[0].key = timeline::message_key(plan.peers.at(source), tag_bits(status.MPI_TAG));
}

template <class Sending, class Receiving>
struct Both {
  static bool is_common(auto... args) { return Receiving::is_common(args...); }
  static Plan plan(auto... args) {
    Plan plan = Receiving::plan(args...);
    plan.posts[1] = Sending::plan(args...).posts[0];
    return plan;
  }
  static Payload sent(auto... args) { return Sending::sent(args...); }
  // MPI_Sendrecv_replace has only the send's buffer.
  static timeline::Spread received(auto... args) requires(sizeof...(args) > 9) {
    return Receiving::received(args...);
  }
};

// On a communicator, a window or a file.
template <std::size_t Handle>
struct Collective {
  static Plan plan(auto... args) {
    return {.collective = communicators.find(arg<Handle>(args...))};
  }
};
template <std::size_t Comm>
struct Generation {
  static bool is_common(auto... /*args*/) { return true; }
  static Plan plan(auto... args) {
    return {.collective = communicators.find(arg<Comm>(args...)), .generation = true};
  }
};

// A barrier, or a reduction whose result cannot be known without every member's data.
template <std::size_t Comm, std::size_t Count = 0, std::size_t Op = 0>
struct Synchronising {
  static bool is_common(auto... /*args*/) { return true; }
  static Plan plan(auto... args) {
    Plan plan = Generation<Comm>::plan(args...);
    plan.synchronises = plan.collective != nullptr && !plan.collective->inter;
    if constexpr (Count != 0) {
      MPI_Op op = arg<Op>(args...);
      plan.synchronises &=
          arg<Count>(args...) > 0 && (op == MPI_SUM || op == MPI_MAX || op == MPI_MIN);
    }
    return plan;
  }
};

// A collective in which each member gives a buffer, a count and a type.
template <class What, std::size_t Count>
struct Carrying : What {
  // The library ignores the count and the type of some ranks, which may then be anything.
  static timeline::SizeClass carried(const Communicator& group, auto... args) {
    if (group.inter || arg<Count - 1>(args...) == MPI_IN_PLACE) return {};
    return datatypes.payload(arg<Count>(args...), arg<Count + 1>(args...)).size;
  }
};

// Keys that all members of a window or a file agree on, besides those of its collectives.
enum class Signal : std::uint8_t { none, exposed, completed, unlocked };

inline Post signal(const Communicator* group, std::uint64_t which) {
  if (group == nullptr) return {};
  return {Action::collective, group->members,
          static_cast<std::uint32_t>(timeline::mixed(group->id, which)) | timeline::kNoGeneration};
}
inline Post signal(const Communicator* group, Signal which) {
  return which == Signal::none ? Post{} : signal(group, ~static_cast<std::uint64_t>(which));
}

// The second half of a split collective, which waits for the first.
template <std::size_t File>
struct Again {
  static Plan plan(auto... args) {
    const Communicator* file = communicators.find(arg<File>(args...));
    return {{signal(file, file != nullptr ? file->collectives : 0)}, {Role::awaited}};
  }
};

// Synchronisation on a window, with any of its members.
template <std::size_t Win, Signal Posted, Signal Awaited>
struct Epoch {
  static Plan plan(auto... args) {
    const Communicator* window = communicators.find(arg<Win>(args...));
    return {{signal(window, Posted), signal(window, Awaited)}, {Role::posted, Role::awaited}};
  }
};

// A call on one target. A library may put off the wait for a lock, or for the target's
// MPI_Win_post, until any such call.
template <std::size_t Target, std::size_t Win>
struct Access {
  static Plan plan(auto... args) {
    const Communicator* window = communicators.find(arg<Win>(args...));
    return {{message(Action::progress, window, arg<Target>(args...), 0),
             signal(window, Signal::exposed), signal(window, Signal::unlocked)},
            {Role::awaited, Role::awaited, Role::awaited}};
  }
};
template <class Accessing>
struct Unlock {
  static Plan plan(auto... args) {
    Plan plan = Accessing::plan(args...);
    plan.roles[2] = Role::both;
    return plan;
  }
};

// Independent I/O, which can still queue behind another member's, for a lock on the file.
template <std::size_t Count = 0>
struct OwnInFile {
  static Plan plan(auto... args) {
    std::uint64_t count = 0;
    if constexpr (Count != 0) count = static_cast<std::uint64_t>(arg<Count>(args...));
    Post post = signal(communicators.find(arg<0>(args...)), Signal::unlocked);
    post.action = Action::own;
    post.key = timeline::own_key(post.key, count);
    return {{post}, {Role::awaited}};
  }
};

// A request or a matched message, or a pointer to one, says what the call is part of.
template <std::size_t Handle>
struct Kept {
  static Plan plan(auto... args) {
    auto handle = arg<Handle>(args...);
    const Pending* found = nullptr;
    if constexpr (std::is_same_v<decltype(handle), MPI_Message*>) {
      if (handle != nullptr) found = pending.find(bits_of(*handle));
    } else {
      found = pending.find(bits_of(handle));
    }
    return found != nullptr ? Plan{found->plan().posts} : Plan{};
  }
  // It may post any part of a partitioned send.
  static Payload sent(auto... /*args*/) { return {}; }
};
struct Matched : Kept<3> {
  static timeline::Spread received(auto... args) {
    return datatypes.payload(arg<1>(args...), arg<2>(args...)).spread;
  }
};

// Buffered sends may have gone to anybody.
struct AnyReceiver {
  static Plan plan(auto... /*args*/) {
    return {{message(Action::send, communicators.find(MPI_COMM_WORLD), MPI_ANY_SOURCE, -1)},
            {Role::awaited}};
  }
};
struct Own {
  static Plan plan(auto... /*args*/) { return {{Post{Action::own}}, {Role::awaited}}; }
};
struct Unknown {
  static Plan plan(auto... /*args*/) { return {}; }
};

}  // namespace lastin::mpi
