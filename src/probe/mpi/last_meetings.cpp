#include "probe/mpi/last_meetings.h"

#include <utility>

#include "probe/mpi/agent_link.h"
#include "probe/mpi/library_version.h"
#include "probe/mpi/nesting.h"
#include "probe/mpi/process.h"
#include "probe/mpi/roomy_stack.h"
#include "probe/mpi/stand_ins.h"
#include "probe/mpi/ucx_parting.h"
#include "probe/mpi/wait_until.h"

namespace lastin::mpi {

// Null unless the library can survive a rank's death.
[[gnu::weak, gnu::visibility("default")]] int get_failed(MPI_Comm comm, MPI_Group* failed) asm(
    "PMPIX_Comm_get_failed");

[[gnu::weak, gnu::visibility("default")]] extern const bool open_mpi_finalizes_alone asm(
    "ompi_async_mpi_finalize");

namespace {

constexpr double kUsualNodeTimeoutS = 120;

// MPICH 4 fails if the last callback of MPI_COMM_SELF does, which must stay the program's, and else
// goes on to the world's. Its older relatives leave those out after a failure, and do not fail.
MPI_Comm called_back_last() { return mpich_version().first >= 4 ? MPI_COMM_WORLD : MPI_COMM_SELF; }

// With threads, Open MPI sends over TCP under a lock that a thread cannot take twice.
bool holds_a_connections_lock() {
  int threading = MPI_THREAD_SINGLE;
  PMPI_Query_thread(&threading);
  return threading != MPI_THREAD_SINGLE && is_called_from("mca_btl_tcp_endpoint_send");
}

}  // namespace

void LastMeetings::prepare(MPI_Comm own, MPI_Comm_delete_attr_function* on_finalize) {
  comm_ = own;
  tree_ = RankTree(own);
  PMPI_Comm_set_errhandler(comm_, MPI_ERRORS_RETURN);
  const auto never_copied = [](MPI_Comm, int, void*, void*, void*, int* copied) {
    *copied = 0;
    return int{MPI_SUCCESS};
  };
  int key = 0;
  PMPI_Comm_create_keyval(never_copied, on_finalize, &key, nullptr);
  own_key_ = key;
  PMPI_Comm_set_attr(called_back_last(), key, nullptr);  // What is set first is deleted last.
  PMPI_Comm_free_keyval(&key);
}

bool LastMeetings::may_have_later_callbacks() {
  return kSomeMayStayAway || called_back_last() == MPI_COMM_SELF;
}

bool LastMeetings::library_has_none() {
  return &open_mpi_finalizes_alone != nullptr && open_mpi_finalizes_alone;
}

// Fortran's attributes pass no wrapper, so all keys are tried. Open MPI numbers them in a row.
bool LastMeetings::has_later_callbacks() const {
  if (!kSomeMayStayAway) return has_delete_callbacks();
  constexpr int kMostKeys = 1 << 16;  // Its own limit.
  const long open_mpi = version_of("Open MPI v").first;
  if (open_mpi == 0 || open_mpi > 4) return false;
  for (int key = own_key_ + 1; key < kMostKeys; ++key) {
    void* value = nullptr;
    int set = 0;
    // A key that does not exist is an error, which only this communicator is sure to return.
    if (PMPI_Comm_get_attr(comm_, key, &value, &set) != MPI_SUCCESS) continue;
    PMPI_Comm_get_attr(MPI_COMM_WORLD, key, &value, &set);
    if (set != 0) return true;
  }
  return false;
}

bool LastMeetings::has_dead_rank() const {
  MPI_Group failed{};
  if (get_failed == nullptr || get_failed(comm_, &failed) != MPI_SUCCESS) return false;
  int count = 0;
  PMPI_Group_size(failed, &count);
  if (count > 0) PMPI_Group_free(&failed);
  return count > 0;
}

void LastMeetings::announce(Arrival arrival) {
  if (!kSomeMayStayAway) return;
  // Its message would wait for that lock for good, so only its agent can tell the others.
  broken_ = arrival == Arrival::in_call && holds_a_connections_lock();
  // Without the library's own meeting, ranks that were let off are no longer there to be sent to.
  broken_ = broken_ || (library_has_none() && process.segment->some_rank_left != 0);
  if (broken_) return continue_agent();
  announced_ = true;
  // Ranks whom their agent lets off still do their part, so a later one may see this end. The
  // result tells it not to wait for them, nor to send what none will take.
  value_ = arrival == Arrival::usual ? 1 : 0;
  // The library carries it on for a rank that stays away. For a barrier, Open MPI would connect
  // each rank to 2 log2(size) others. It prints an error if the collective meets a dead rank.
  broken_ = has_dead_rank() || PMPI_Iallreduce(MPI_IN_PLACE, &value_, 1, MPI_INT, MPI_MIN, comm_,
                                               &request_) != MPI_SUCCESS;
}

// However long the others work. But a rank may also leave without MPI_Finalize, and only the agent
// hears of that. Without one, the library's own last meeting stands in after the node timeout.
bool LastMeetings::await_all_ranks() {
  constexpr int kBetweenLooksMs = 100;
  constexpr int kLooksBeforeContinuing = 15;  // A keeper that would replace it has done so by then.
  const double given_s = std::strtod(setting("LASTIN_NODE_TIMEOUT"), nullptr);
  const double timeout_ms = 1'000 * (given_s > 0 ? given_s : kUsualNodeTimeoutS);
  Waited waited;
  for (int done = 0, looks = 1; !await_request(request_, kBetweenLooksMs); ++looks) {
    // A stopped agent lets no rank off.
    if (looks % kLooksBeforeContinuing == 0) continue_agent();
    const bool failed = request_ == MPI_REQUEST_NULL ||
                        PMPI_Test(&request_, &done, MPI_STATUS_IGNORE) != MPI_SUCCESS;
    if (failed) return false;
    if (done == 0 && process.segment->some_rank_left != 0) return false;
    if (done == 0 && static_cast<double>(waited.ms()) >= timeout_ms && agent_has_gone())
      return false;
  }
  return value_ != 0;
}

std::optional<int> LastMeetings::least(int value, int limit_ms) {
  if (std::exchange(announced_, false) && !broken_) broken_ = !await_all_ranks();
  if (broken_) return std::nullopt;
  value_ = value;
  with_room([&] { broken_ = !tree_.find_least(value_, kSomeMayStayAway ? limit_ms : kForeverMs); });
  return broken_ ? std::nullopt : std::optional(value_);
}

void LastMeetings::finish() {
  if (!broken_) PMPI_Comm_free(&comm_);
#ifdef MPICH
  answer_peers_while_parting();
#endif
}

}  // namespace lastin::mpi
