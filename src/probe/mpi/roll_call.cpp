// Through a name service, rank 0 alone decides. Another rank may give up only until it has answered
// rank 0's call, and from then on waits for the verdict. So no timeout can leave some ranks meeting
// and others gone.
#include "probe/mpi/roll_call.h"

#include <mpi.h>

#include <array>
#include <cstdio>
#include <optional>

#include "job/launchers.h"
#include "probe/mpi/agent_link.h"
#include "probe/mpi/folder_roll_call.h"
#include "probe/mpi/wait_until.h"

namespace lastin::mpi {
namespace {

// Ranks leave MPI_Init together, so this only has to outlast a stall.
constexpr int kPatienceMs = 10'000;
constexpr int kForeverMs = INT_MAX;
// One launcher process serves all names, and searches them one by one.
constexpr int kMaxCalledRanks = 1'024;
constexpr const char* kRemedy =
    "every rank of a job needs LD_PRELOAD, the library at that path, and a shared MPI library";
constexpr const char* kFolderRemedy =
    "give --store, or else start the job in, a folder that all hosts share, or skip this check "
    "with LASTIN_ROLL_CALL=off";

// A name that is not there is an error, which MPI 3 raises on the world and MPI 4 on the self.
class NameService {
 public:
  NameService() {
    for (auto& [comm, handler] : saved_) {
      PMPI_Comm_get_errhandler(comm, &handler);
      PMPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
    }
  }
  ~NameService() {
    for (auto& [comm, handler] : saved_) {
      PMPI_Comm_set_errhandler(comm, handler);
      PMPI_Errhandler_free(&handler);
    }
  }
  NameService(const NameService&) = delete;
  NameService& operator=(const NameService&) = delete;

  static bool publish(const char* what, int rank, bool answer = true) {
    return PMPI_Publish_name(name(what, rank).data(), MPI_INFO_NULL, answer ? "yes" : "no") ==
           MPI_SUCCESS;
  }
  // False too if it is not published in time.
  static bool await(const char* what, int rank, int limit_ms) {
    std::array<char, MPI_MAX_PORT_NAME> value{};
    const auto found = [&] {
      return PMPI_Lookup_name(name(what, rank).data(), MPI_INFO_NULL, value.data()) == MPI_SUCCESS;
    };
    return wait_until(found, limit_ms) && value[0] == 'y';
  }

 private:
  static std::array<char, 320> name(const char* what, int rank) {
    const char* job = std::getenv("PMIX_NAMESPACE");  // Several jobs can share a server.
    std::array<char, 320> text{};
    std::snprintf(text.data(), text.size(), "lastin-%.256s-%s-%d", job != nullptr ? job : "", what,
                  rank);
    return text;
  }

  std::array<std::pair<MPI_Comm, MPI_Errhandler>, 2> saved_{
      {{MPI_COMM_WORLD, {}}, {MPI_COMM_SELF, {}}}};
};

void report_missing(int rank) {
  std::fprintf(stderr, "lastin: not recording: rank %d has not loaded lastin; %s\n", rank, kRemedy);
}

// Empty if there is no name service.
std::optional<bool> call_roll(int rank, int size) {
  const NameService errors_return;
  if (!NameService::publish("present", rank)) return std::nullopt;
  if (rank == 0) {
    int next = 1;
    while (next < size && NameService::await("answered", next, kPatienceMs)) ++next;
    NameService::publish("verdict", 0, next == size);
    if (next < size) report_missing(next);
    return next == size;
  }
  if (!NameService::await("present", 0, kPatienceMs)) {
    // Of a block of ranks that have lastin, only the first speaks.
    if (!NameService::await("present", rank - 1, 0)) report_missing(rank - 1);
    return false;
  }
  NameService::publish("answered", rank);
  return NameService::await("verdict", 0, kForeverMs);
}

bool call_roll_in_folder(int rank, int size) {
  const char* const parent = setting("LASTIN_JOB_DIR");
  const auto [job, step] = launchers_job_name();
  const char* const told = setting("LASTIN_JOB");
  if (*parent == 0 && *job == 0 && *told == 0) {
    if (rank == 0) {
      std::fputs(
          "lastin: not recording: this launcher gives its job no name; set LASTIN_JOB to one that "
          "is unique\n",
          stderr);
    }
    return false;
  }
  std::uint64_t name = size;
  for (const char* part : {told, job, step})
    name = timeline::mixed(name, timeline::hash_bytes(part));
  const char* const place = *parent != 0 ? parent : ".";
  const FolderRollCall roll(place, name, kPatienceMs);
  const auto [missing, error, to_say] = roll.call(rank, size, network_identity());
  if (missing < 0) {
    PMPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) roll.clear_away();
    // Before any rank can go on to the job's next program, whose roll has the same name.
    PMPI_Barrier(MPI_COMM_WORLD);
  } else if (error != 0 && (to_say || (rank == size - 1 && access(place, F_OK) != 0))) {
    // Rank 0 alone would take long to find that the folder is only on its own host.
    std::fprintf(stderr, "lastin: not recording: cannot write in %s: %s; %s\n", place,
                 std::strerror(error), kFolderRemedy);
  } else if (to_say) {
    std::fprintf(stderr,
                 "lastin: not recording: rank %d has not loaded lastin, or cannot write in %s; %s; "
                 "%s\n",
                 missing, place, kRemedy, kFolderRemedy);
  }
  return missing < 0;
}

}  // namespace

bool all_ranks_have_lastin(int rank, int size) {
  if (size == 1 || std::string_view(setting("LASTIN_ROLL_CALL")) == "off") return true;
  // Under other launchers a name may be accepted and yet not reach all machines.
  const Launcher* const launcher = own_launcher();
  if ((launcher == kOpenMpi || launcher == kHydra) && size <= kMaxCalledRanks) {
    if (const std::optional<bool> verdict = call_roll(rank, size)) return *verdict;
  }
  return call_roll_in_folder(rank, size);
}

}  // namespace lastin::mpi
