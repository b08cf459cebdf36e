// Through a name service, rank 0 alone decides. Another rank may give up only until it has answered
// rank 0's call, and from then on waits for the verdict. So no timeout can leave some ranks meeting
// and others gone.
#include "probe/mpi/roll_call.h"

#include <mpi.h>

#include <array>
#include <cinttypes>
#include <cstdio>
#include <optional>

#include "job/launchers.h"
#include "probe/mpi/agent_link.h"
#include "probe/mpi/folder_roll_call.h"
#include "probe/mpi/hydra_job.h"
#include "probe/mpi/wait_until.h"

namespace lastin::mpi {
namespace {

// Ranks leave MPI_Init together, so this only has to outlast a stall.
constexpr int kPatienceMs = 10'000;
// One launcher process serves all names, and searches them one by one.
constexpr int kMaxCalledRanks = 1'024;
// Above this a folder is much quicker, if one is sure to be shared.
constexpr int kFewRanks = 64;
constexpr const char* kRemedy =
    "every rank of a job needs LD_PRELOAD, the library at that path, and a shared MPI library";
constexpr const char* kFolderRemedy =
    "give --store, or else start the job in, a folder that all hosts share, or skip this check "
    "with LASTIN_ROLL_CALL=off";

// A name that is not there is an error, which MPI 3 raises on the world and MPI 4 on the self.
class NameService {
 public:
  explicit NameService(std::uint64_t job) : job_(job) {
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

  // False too if the name is taken.
  bool publish(const char* what, int rank, bool answer = true) const {  // NOLINT(*-use-nodiscard)
    return PMPI_Publish_name(name(what, rank).data(), MPI_INFO_NULL, answer ? kYes : kNo) ==
           MPI_SUCCESS;
  }
  void withdraw(const char* what, int rank) const {
    PMPI_Unpublish_name(name(what, rank).data(), MPI_INFO_NULL, kYes);
  }
  // False too if it is not published in time.
  [[nodiscard]] bool await(const char* what, int rank, int limit_ms) const {
    std::array<char, MPI_MAX_PORT_NAME> value{};
    const auto is = [&](std::string_view answer) { return value.data() == answer; };
    // Hydra 4.0's name server reports success for a name that it lacks.
    const auto found = [&] {
      value = {};
      return PMPI_Lookup_name(name(what, rank).data(), MPI_INFO_NULL, value.data()) ==
                 MPI_SUCCESS &&
             (is(kYes) || is(kNo));
    };
    return wait_until(found, limit_ms) && is(kYes);
  }

 private:
  static constexpr const char* kYes = "yes";
  static constexpr const char* kNo = "no";

  [[nodiscard]] std::array<char, 64> name(const char* what, int rank) const {
    std::array<char, 64> text{};
    std::snprintf(text.data(), text.size(), "lastin-%" PRIx64 "-%s-%d", job_, what, rank);
    return text;
  }

  std::uint64_t job_;
  std::array<std::pair<MPI_Comm, MPI_Errhandler>, 2> saved_{
      {{MPI_COMM_WORLD, {}}, {MPI_COMM_SELF, {}}}};
};

void report_missing(int rank) {
  std::fprintf(stderr, "lastin: not recording: rank %d has not loaded lastin; %s\n", rank, kRemedy);
}

// Empty if there is no name service, or a job that was cut short has left the same names.
std::optional<bool> call_roll(const NameService& names, int rank, int size) {
  if (!names.publish("present", rank)) {
    if (rank == 0) names.publish("verdict", 0, false);  // For any that take the old name for ours.
    return std::nullopt;
  }
  if (rank == 0) {
    int next = 1;
    while (next < size && names.await("answered", next, kPatienceMs)) ++next;
    names.publish("verdict", 0, next == size);
    if (next < size) report_missing(next);
    return next == size;
  }
  if (!names.await("present", 0, kPatienceMs)) {
    // Of a block of ranks that have lastin, only the first speaks.
    if (!names.await("present", rank - 1, 0)) report_missing(rank - 1);
    return false;
  }
  names.publish("answered", rank);
  return names.await("verdict", 0, kForeverMs);
}

// Hydra's name server keeps them for good, and a later job may get the same port. In this order,
// whatever is left if the job is killed meanwhile cannot give that one's ranks different verdicts.
void withdraw_names(const NameService& names, const RankTree& world) {
  const int rank = world.rank();
  world.meet();
  rank == 0 ? names.withdraw("verdict", 0) : names.withdraw("answered", rank);
  world.meet();
  names.withdraw("present", rank);
}

// Several jobs can share a name service.
std::uint64_t job_in_name_service(const Launcher* launcher, int size) {
  const char* const space = std::getenv("PMIX_NAMESPACE");
  const std::uint64_t job =
      timeline::mixed(size, timeline::hash_bytes(space != nullptr ? space : ""));
  return launcher == kHydra ? timeline::mixed(job, hydra_job()) : job;
}

bool call_roll_in_folder(const RankTree& world) {
  const int rank = world.rank();
  const int size = world.size();
  const char* const parent = setting("LASTIN_JOB_DIR");
  const auto [job, step, start] = launchers_job_name();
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
  std::uint64_t name = size + hydra_job();
  for (const char* part : {told, job, step, start})
    name = timeline::mixed(name, timeline::hash_bytes(part));
  const char* const place = *parent != 0 ? parent : ".";
  const FolderRollCall roll(place, name, kPatienceMs);
  const auto [missing, error, to_say] = roll.call(rank, size, network_identity());
  if (missing < 0) {
    world.meet();
    // The ranks meet again before any goes on to a next program, whose roll has the same name.
    if (rank == 0) roll.clear_away();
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

// Then the job is recorded only if all hosts share that folder, so it can be asked at no loss.
bool job_dir_is_in_store() {
  const std::string_view store = setting("LASTIN_STORE");
  return !store.empty() && std::string_view(setting(kJobDirVariable)).starts_with(store);
}

}  // namespace

bool all_ranks_have_lastin(const RankTree& world) {
  const int rank = world.rank();
  const int size = world.size();
  if (size == 1) return true;
  const bool off = std::string_view(setting("LASTIN_ROLL_CALL")) == "off";
  // Under other launchers a name may be accepted and yet not reach all machines. Hydra ends a job
  // whose name server is down, so there must be a way not to ask.
  const Launcher* const launcher = own_launcher();
  const bool shares_store = job_dir_is_in_store();
  if ((launcher == kOpenMpi || (launcher == kHydra && !off)) &&
      size <= (shares_store ? kFewRanks : kMaxCalledRanks)) {
    const NameService names(job_in_name_service(launcher, size));
    const std::optional<bool> verdict = call_roll(names, rank, size);
    if (verdict == true && launcher == kHydra) withdraw_names(names, world);
    if (verdict) return *verdict;
  }
  return (off && !shares_store) || call_roll_in_folder(world);
}

}  // namespace lastin::mpi
