// The communicators, windows and files that a rank follows. Call everything under lock_calls().
//
// Members make a communicator's children in the same order, so all give it one id without talking.
#pragma once

#include <mpi.h>

#include <type_traits>

#include "probe/mpi/flat_map.h"
#include "probe/mpi/process.h"

namespace lastin::mpi {

// The bits of an MPI handle.
template <class Handle>
std::uint64_t bits_of(Handle handle) {
  if constexpr (std::is_pointer_v<Handle>) {
    return reinterpret_cast<std::uintptr_t>(handle);
  } else {
    return static_cast<std::uint32_t>(handle);
  }
}

// World ranks, by the rank that calls name.
struct Peers {
  std::uint32_t size = 0;
  std::uint32_t first = 0;
  std::uint32_t stride = 0;
  const std::uint32_t* listed = nullptr;  // Unless they are evenly spaced. It is never freed.

  [[nodiscard]] std::uint32_t at(std::uint32_t rank) const {
    return listed != nullptr ? listed[rank] : first + rank * stride;
  }
};

struct Communicator {
  std::uint64_t id = 0;
  Peers peers;  // The remote group, if there is one.
  timeline::GroupIndex members = 0;
  bool inter = false;
  std::uint16_t slot = 0;     // None for a window or a file, which has no generations.
  std::uint32_t holders = 1;  // Its handle, and persistent collectives.
  std::uint64_t generations = 0;
  std::uint32_t collectives = 0;  // Those that are no generation.
  std::uint32_t children = 0;
  Communicator* whole = nullptr;  // If this stands for one of that one's persistent collectives.
  // The communicator whose tally counts its `collectives`: itself, or the one it was opened on.
  std::uint16_t tally_slot = 0;
  std::uint64_t tally_id = 0;
};

class Communicators {
 public:
  // Who made one.
  struct Birth {
    timeline::Origin origin;
    timeline::OpIndex op;
    std::uint64_t ticks = 0;
    int tag = 0;  // If all members must pass the same.
  };

  void add_world(std::uint32_t ranks, const Birth& birth);

  // One of all ranks that MPI does not know, and that is told from others by `number`. Null if
  // there is no room.
  Communicator* invent(std::string_view name, std::uint32_t number, timeline::OpIndex op);

  // Null for one that is not followed: MPI_COMM_SELF, or one with processes of another world.
  Communicator* find(auto handle) {
    if (bits_of(handle) != last_handle_) [[unlikely]] {
      look_up(bits_of(handle));
    }
    return last_;
  }

  // `made` may be MPI_COMM_NULL. Without a parent, it was made from groups.
  void created(Communicator* parent, MPI_Comm made, const Birth& birth);
  // Counts a call that makes one of these world ranks, for the caller to note its end there. Null
  // if there are none. It sorts them.
  timeline::Forming* begin_forming(std::span<std::uint32_t> ranks);
  // A window or a file, opened by the parent's latest collective.
  void opened(const Communicator& parent, std::uint64_t handle);
  // Stands for the persistent collective that the parent's latest collective has made, until it is
  // given to release(). Null if there is no room.
  Communicator* persistent(Communicator& parent, bool generation, const Birth& birth);
  // Its latest collective has failed with `error`. One whose arguments were wrong has not begun,
  // and the other members have no such call. Returns whether that is so.
  static bool failed(Communicator& communicator, bool generation, int error);
  void freed(std::uint64_t handle);
  // Tells the agent how many generations each had, in case it has missed the last of them.
  void free_all() {
    by_handle_.each_key([&](std::uint64_t handle) { freed(handle); });
  }
  void release(Communicator& communicator);

 private:
  void look_up(std::uint64_t handle) {
    Communicator* const* found = by_handle_.find(handle);
    last_handle_ = handle;
    last_ = found != nullptr ? *found : nullptr;
  }
  Communicator* add(std::uint64_t handle, const Communicator& communicator);
  void announce(Communicator* made, const Birth& birth, timeline::Change::Creation creation);
  timeline::GroupIndex group_of(std::span<std::uint32_t> ranks);
  Peers peers_of(std::span<const std::uint32_t> ranks);

  std::uint64_t last_handle_ = 0;
  Communicator* last_ = nullptr;
  FlatMap<Communicator*> by_handle_;
  FlatMap<timeline::GroupIndex> groups_;  // These three are by a hash of the ranks.
  FlatMap<const std::uint32_t*> listed_;
  FlatMap<std::uint32_t> made_from_groups_;  // Counts.
  std::uint16_t slots_ = 0;
  std::uint16_t first_free_slot_ = 0;
  std::array<std::uint16_t, 1U << 16> next_free_slot_{};
};

// The world ranks of both groups. None unless this rank is in the first, and all lie in this world.
// It needs no lock.
Buffer<std::uint32_t> makers_among(MPI_Group own, std::optional<MPI_Group> other = {});
// Whether both of an inter-communicator's groups lie in this world. It needs no lock.
bool is_within_world(MPI_Comm inter);

inline constinit Communicators communicators;  // NOLINT(*-avoid-non-const-global-variables)

}  // namespace lastin::mpi
