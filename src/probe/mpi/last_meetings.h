// The ranks' meetings inside MPI_Finalize. They are on a communicator of the probe's own, and come
// after the program's delete callbacks, in which it may still communicate. So no call of the
// program's can be matched with one, or be waiting behind it.
#pragma once

#include <mpi.h>

#include <cstdint>
#include <optional>

#include "probe/mpi/rank_tree.h"

namespace lastin::mpi {

class LastMeetings {
 public:
  // Whether a rank may be in the library's own last meeting without having been called back: Open
  // MPI leaves out the callbacks after one that fails. It cannot be told from a rank whose callback
  // is slow, so waits then have a limit.
#ifdef MPICH
  static constexpr bool kSomeMayStayAway = false;
#else
  static constexpr bool kSomeMayStayAway = true;
#endif
  // Whether the library may take the result of `on_finalize` for that of the program's callbacks.
#ifdef OPEN_MPI
  static constexpr bool kMayHideAFailure = false;
#else
  static constexpr bool kMayHideAFailure = true;
#endif

  // On all ranks, before the program can set an attribute. MPI_Finalize will call `on_finalize`.
  // It takes over `own`, a duplicate of the world.
  void prepare(MPI_Comm own, MPI_Comm_delete_attr_function* on_finalize);
  // How a rank comes to MPI_Finalize. Agents let all ranks off the meetings for one that has
  // interrupted a call, or whose recording exit() has ended.
  enum class Arrival : std::uint8_t { usual, in_call, exited };
  // Just before MPI_Finalize. It does not wait.
  void announce(Arrival arrival);

  // The rest are for `on_finalize`. This gives the least of all ranks' values, or nothing if a rank
  // has failed, stays away or has called it off. The limit runs only once all have called
  // MPI_Finalize.
  std::optional<int> least(int value, int limit_ms);
  // Whether this rank has attributes on MPI_COMM_WORLD that the library deletes after that. Open
  // MPI 4 does so past its own last meeting, where none of ours is safe, and still lets them
  // communicate. MPICH's relatives, whose keys cannot be listed, count as having some if the
  // program has made any delete callback.
  [[nodiscard]] bool has_later_callbacks() const;
  // The same on all ranks.
  static bool may_have_later_callbacks();
  // Whether the library has been told to hold no last meeting of its own.
  static bool library_has_none();
  // As far as this rank has heard.
  [[nodiscard]] bool has_dead_rank() const;
  void finish();

 private:
  bool await_all_ranks();

  MPI_Comm comm_{};
  RankTree tree_;
  MPI_Request request_{};
  int own_key_ = 0;
  bool announced_ = false;
  bool broken_ = false;
  int value_ = 0;  // A meeting that was given up may still write here.
};

}  // namespace lastin::mpi
