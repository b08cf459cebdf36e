#include "job/launch/job.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "job/job_holds.h"
#include "job/launch/aside.h"
#include "job/launch/job_dir.h"
#include "job/launch/launcher_options.h"
#include "job/launch/run_finder.h"
#include "job/launch/supervise.h"
#include "net/key.h"
#include "store/log/job_folder.h"
#include "store/writer/spool_file.h"

namespace lastin {
namespace {

constexpr int kRenewalCheckMs = 60'000;
constexpr int kRestartCheckMs = 100;
// For agents and nodes that are on their way out.
constexpr std::chrono::seconds kPatienceWithHolders{10};
constexpr Patience kPatienceWhenKilled{std::chrono::seconds(1), std::chrono::seconds(1)};

// The store is the one folder that all hosts of an MPI job must share. Null if none can be written.
std::unique_ptr<JobDir> make_job_dir(RunSettings& settings, Meeting meeting) {
  try {
    if (meeting == Meeting::through_mpi && !settings.store.empty()) {
      return std::make_unique<JobDir>(settings.store, random_key());
    }
  } catch (const std::system_error& failure) {
    say_store_is_unusable(settings.store, failure.code().message());
    settings.profile = false;
  }
  if (meeting == Meeting::through_mpi && !settings.profile) return nullptr;
  std::error_code none;
  // The last serves a job on one machine.
  for (const auto& parent :
       {settings.leftover_dir, settings.store, std::filesystem::temp_directory_path(none)}) {
    try {
      if (!parent.empty()) return std::make_unique<JobDir>(parent);
    } catch (const std::system_error&) {
      continue;
    }
  }
  return nullptr;
}

// All but the defaults that nobody chose, and the program's path, which may be a host's own.
std::string given_among(const Variables& settings) {
  Variables defaults = to_variables({});
  std::string names = ",";
  for (const auto& [name, value] : settings) {
    const bool chosen = value != defaults[name] || !variable(name.c_str()).empty();
    if ((chosen && name != kProgramVariable) || name == kCollectorsVariable) names += name + ",";
  }
  return names;
}

// Gives the job's last run and whether the store took its note, or "" if there was none.
std::string close_runs(RunSetup& setup, const std::string& job_dir, const Termination& ending) {
  const Deadline gone_by = std::chrono::steady_clock::now() + kPatienceWithHolders;
  const bool has_agents = !await_job_holders(job_dir, gone_by);
  const std::vector<PublishedRun> runs = published_runs(job_dir);
  bool answered = true;
  for (const PublishedRun& run : runs) {
    // A script may have moved or removed it, and a note would leave an empty run in its place.
    if (run.has_own_folder && !JobFolder::of(setup.settings().store, run.info.id).exists())
      continue;
    // A script's earlier programs are not to blame for its status.
    const bool failed = ending.status != 0 && &run == &runs.back();
    // It was started in the background, and its collectors do not end with this process.
    if (!failed && (run.has_own_folder || setup.has_standing_collectors()) &&
        ((has_agents && &run == &runs.back()) ||
         !await_run_holders(job_dir, run.info.id, gone_by))) {
      continue;
    }
    const std::string how = ending.how + (run.first_ends.empty() ? "" : "; " + run.first_ends);
    answered = setup.leave_note(run.info, failed ? how : kJobEnded,
                                logs_in_spool_files(job_dir, run.info.id));
  }
  if (runs.empty()) return "";
  ByteWriter out;
  out.u8(answered ? 1 : 0);
  AddressTable{runs.back().info, std::vector<sockaddr_in>(runs.back().info.nodes)}.encode(out);
  return out.str();
}

}  // namespace

JobResult run_job(RunSetup& setup, Meeting meeting, const std::vector<std::string>& command,
                  Variables extra) {
  setup.await_collectors();
  std::unique_ptr<JobDir> dir = make_job_dir(setup.settings(), meeting);
  const std::filesystem::path store = setup.settings().store;
  Variables settings = setup.job_variables();
  extra[kGivenVariable] = given_among(settings);
  extra.merge(settings);
  extra[kJobDirVariable] = dir ? dir->path() : "";
  for (const auto& [name, value] : Variables(extra)) {
    if (!name.starts_with("LASTIN_")) continue;
    for (const char* prefix : kForwardedPrefixes) extra[prefix + name] = value;
  }

  Children children(Children::Kind::launcher, [&] {
    if (!dir) return;
    work_aside(dir->path(), kPatienceWhenKilled,
               [&] { return publish_launchers_death(dir->path()), std::string(); });
  });
  children.start([&] { exec(keeping_variables(command, extra), extra); });
  const auto blame = [&](const Children::Exit& exit) {
    return Termination{exit.ending.status, command.front() + " " + exit.ending.how};
  };
  auto renewed = std::chrono::system_clock::now();
  std::optional<RunFinder> finder;
  if (dir && setup.has_standing_collectors()) finder.emplace(setup, children, dir->path());
  const auto tick = [&] {
    if (finder) finder->tick();
    setup.stay_connected();
    const auto now = std::chrono::system_clock::now();
    if (!dir || std::chrono::abs(now - renewed) < JobDir::kRenewalPeriod) return;
    renewed = now;
    work_aside(store, kPatienceAtEnd, [&] { return dir->renew(now), std::string(); });
  };
  const auto tick_ms = [&] {
    if (setup.lacks_collector()) return kRestartCheckMs;
    return finder ? RunFinder::kTickMs : kRenewalCheckMs;
  };
  JobResult result{supervise(children, {.blame = blame, .tick = tick, .tick_ms = tick_ms})};
  setup.outlived_nodes();
  if (!dir) return result;
  const auto closed = work_aside(store, kPatienceAtEnd, [&] {
    const std::unique_ptr<JobDir> removed_last = std::move(dir);
    return close_runs(setup, removed_last->path(), result.ending);
  });
  if (dir) dir->disown();
  result.folder_answered = closed.has_value();
  if (closed && !closed->empty()) {
    ByteReader in(*closed);
    result.store_answered = in.u8() != 0;
    result.last_run = AddressTable::decode(in).run;
  }
  if (!closed) say_store_is_silent(store);
  return result;
}

}  // namespace lastin
