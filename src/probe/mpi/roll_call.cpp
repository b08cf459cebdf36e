// Through a name service, rank 0 alone decides. Another rank may give up only until it has answered
// rank 0's call, and from then on waits for the verdict. So no timeout can leave some ranks meeting
// and others gone.
#include "probe/mpi/roll_call.h"

#include <sys/utsname.h>

#include <cstdio>
#include <optional>

#include "job/launchers.h"
#include "probe/mpi/agent_link.h"
#include "probe/mpi/folder_roll_call.h"
#include "probe/mpi/hydra_job.h"
#include "probe/mpi/name_service.h"
#include "probe/mpi/wait_until.h"

namespace lastin::mpi {
namespace {

// One launcher process serves all names, and searches them one by one.
constexpr int kMaxCalledRanks = 1'024;
constexpr const char* kRemedy =
    "every rank of a job needs LD_PRELOAD, the library at that path, and a shared MPI library";
constexpr const char* kStoreRemedy = "give --store a folder that all of the job's hosts can write";
constexpr const char* kFolderRemedy =
    "give --store, or else start the job in, a folder that all hosts share, or skip this check "
    "with LASTIN_ROLL_CALL=off";

void report_missing(int rank) {
  std::fprintf(stderr, "lastin: not recording: rank %d has not loaded lastin; %s\n", rank, kRemedy);
}

// Empty if there is no name service, or a job that was cut short has left the same names.
std::optional<bool> call_roll(const NameService& names, int rank, int size) {
  const int patience_ms = start_patience_ms(size);
  if (!names.publish("present", rank)) {
    if (rank == 0) names.publish("verdict", 0, false);  // For any that take the old name for ours.
    return std::nullopt;
  }
  if (rank == 0) {
    int next = 1;
    while (next < size && names.await("answered", next, patience_ms)) ++next;
    names.publish("verdict", 0, next == size);
    if (next < size) report_missing(next);
    return next == size;
  }
  if (!names.await("present", 0, patience_ms)) {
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

bool call_roll_in_folder(const RankTree& world, bool in_store) {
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
  const FolderRollCall roll(place, name, start_patience_ms(size), in_store);
  const auto [missing, error, to_say, in_doubt, lacks_parent] =
      roll.call(rank, size, network_identity());
  // Whoever reads that nobody is missing does so within the patience, and tells those who cannot.
  if ((missing < 0 || in_doubt) && world.spread_word(missing < 0, start_patience_ms(size))) {
    world.meet();
    // The ranks meet again before any goes on to a next program, whose roll has the same name.
    if (rank == 0) roll.clear_away();
    return true;
  }
  const char* const shown = in_store ? setting("LASTIN_STORE") : place;
  const char* const remedy = in_store ? kStoreRemedy : kFolderRemedy;
  if (error == ETIMEDOUT && to_say) {
    std::fprintf(stderr, "lastin: not recording: the file system of %s does not answer\n", shown);
  } else if (lacks_parent && (to_say || rank == size - 1)) {
    // Rank 0 alone would take long to find that the folder is only on its own host.
    utsname host{};
    uname(&host);
    std::fprintf(stderr, "lastin: not recording: %s does not share %s; %s\n", host.nodename, shown,
                 remedy);
  } else if (error != 0 && to_say) {
    std::fprintf(stderr, "lastin: not recording: cannot write in %s: %s; %s\n", shown,
                 std::strerror(error), remedy);
  } else if (to_say) {
    std::fprintf(stderr,
                 "lastin: not recording: rank %d has not loaded lastin, or cannot write in %s; %s; "
                 "%s\n",
                 missing, shown, kRemedy, remedy);
  }
  return false;
}

// Then the job is recorded only if all hosts share that folder, so it can be asked at no loss. It
// is quicker than a name service, and can be given up.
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
  if (job_dir_is_in_store()) return call_roll_in_folder(world, true);
  // Under other launchers a name may be accepted and yet not reach all machines. Hydra ends a job
  // whose name server is down, so there must be a way not to ask.
  const Launcher* const launcher = own_launcher();
  if ((launcher == kOpenMpi || (launcher == kHydra && !off)) && size <= kMaxCalledRanks) {
    const NameService names(launcher, job_in_name_service(launcher, size));
    const std::optional<bool> verdict = call_roll(names, rank, size);
    if (verdict == true && launcher == kHydra) withdraw_names(names, world);
    if (verdict) return *verdict;
  }
  return off || call_roll_in_folder(world, false);
}

}  // namespace lastin::mpi
