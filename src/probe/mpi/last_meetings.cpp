#include "probe/mpi/last_meetings.h"

#include <unistd.h>

#include <utility>

#include "probe/mpi/process.h"

namespace lastin::mpi {
namespace {

// MPICH 4 fails if the last callback of MPI_COMM_SELF does, which must stay the program's, and else
// goes on to the world's. Its older relatives leave those out after a failure, and do not fail.
MPI_Comm called_back_last() {
  constexpr std::string_view kMpich = "MPICH Version:";
  const Buffer<char> version(MPI_MAX_LIBRARY_VERSION_STRING);
  int length = 0;
  if (LastMeetings::kSomeMayStayAway || version.data() == nullptr) return MPI_COMM_SELF;
  PMPI_Get_library_version(version.data(), &length);
  const bool fails = std::string_view(version.data()).starts_with(kMpich) &&
                     std::strtol(version.data() + kMpich.size(), nullptr, 10) >= 4;
  return fails ? MPI_COMM_WORLD : MPI_COMM_SELF;
}

}  // namespace

void LastMeetings::prepare(MPI_Comm_delete_attr_function* on_finalize) {
  PMPI_Comm_dup(MPI_COMM_WORLD, &comm_);
  PMPI_Comm_set_errhandler(comm_, MPI_ERRORS_RETURN);
  const auto never_copied = [](MPI_Comm, int, void*, void*, void*, int* copied) {
    *copied = 0;
    return int{MPI_SUCCESS};
  };
  int key = 0;
  PMPI_Comm_create_keyval(never_copied, on_finalize, &key, nullptr);
  PMPI_Comm_set_attr(called_back_last(), key, nullptr);  // What is set first is deleted last.
  PMPI_Comm_free_keyval(&key);
}

void LastMeetings::announce() {
  if (!kSomeMayStayAway) return;
  announced_ = true;
  broken_ = PMPI_Ibarrier(comm_, &request_) != MPI_SUCCESS;
}

bool LastMeetings::await(int limit_ms) {
  const std::int64_t until_ns =
      System::read_ns(CLOCK_MONOTONIC) + limit_ms * std::int64_t{1'000'000};
  int done = 0;
  while (PMPI_Test(&request_, &done, MPI_STATUS_IGNORE) == MPI_SUCCESS) {
    if (done != 0) return true;
    if (System::read_ns(CLOCK_MONOTONIC) > until_ns) break;
  }
  return false;
}

std::optional<int> LastMeetings::least(int value, int limit_ms) {
  if (std::exchange(announced_, false) && !broken_) {
    broken_ = PMPI_Wait(&request_, MPI_STATUS_IGNORE) != MPI_SUCCESS;
  }
  if (broken_) return std::nullopt;
  value_ = value;
  if (kSomeMayStayAway) {
    broken_ = PMPI_Iallreduce(MPI_IN_PLACE, &value_, 1, MPI_INT, MPI_MIN, comm_, &request_) !=
                  MPI_SUCCESS ||
              !await(limit_ms);
  } else {
    broken_ = PMPI_Allreduce(MPI_IN_PLACE, &value_, 1, MPI_INT, MPI_MIN, comm_) != MPI_SUCCESS;
  }
  return broken_ ? std::nullopt : std::optional(value_);
}

void LastMeetings::finish() {
  if (!broken_) PMPI_Comm_free(&comm_);
#ifdef MPICH
  // MPICH 4.0 over TCP often hangs if one rank finalises while another is still in a collective.
  usleep(50'000);
#endif
}

}  // namespace lastin::mpi
