#include "job/launch/job.h"

#include <fmt/format.h>

#include "base/error.h"
#include "job/launch/job_dir.h"
#include "job/launch/supervise.h"
#include "net/key.h"

namespace lastin {
namespace {

constexpr int kRenewalCheckMs = 60'000;

// The store is the one folder that all hosts of an MPI job must share.
std::unique_ptr<JobDir> make_job_dir(RunSettings& settings, Meeting meeting) {
  try {
    if (meeting == Meeting::through_mpi && !settings.store.empty()) {
      return std::make_unique<JobDir>(settings.store, random_key());
    }
  } catch (const std::system_error& failure) {
    say_store_is_unusable(settings.store, failure.code().message());
    settings.profile = false;
  }
  try {
    return std::make_unique<JobDir>(settings.leftover_dir);
  } catch (const std::system_error& failure) {
    throw BadInput(fmt::format("cannot make a folder in {}: {}; give another --leftover-dir",
                               settings.leftover_dir.string(), failure.code().message()));
  }
}

}  // namespace

JobResult run_job(RunSetup& setup, Meeting meeting, const std::vector<std::string>& command,
                  Variables extra) {
  const std::unique_ptr<JobDir> made = make_job_dir(setup.settings(), meeting);
  JobDir& dir = *made;
  extra.merge(setup.job_variables());
  extra[kJobDirVariable] = dir.path();
  for (const auto& [name, value] : Variables(extra)) {
    if (name.starts_with("LASTIN_")) extra[kForwardedPrefix + name] = value;
  }

  // SIGTERM lets that launcher end its ranks, which may be on other machines.
  Children children(SIGTERM);
  children.start([&] { exec(command, extra); });
  const auto blame = [&](const Children::Exit& exit) {
    return command.front() + " " + exit.ending.how;
  };
  const auto renew = [&] { dir.renew(std::chrono::system_clock::now()); };
  JobResult result{
      supervise(children, {.blame = blame, .tick = renew, .tick_ms = kRenewalCheckMs})};
  await_job_holders(dir.path());
  result.runs = published_runs(dir.path());
  for (const RunInfo& run : result.runs) {
    result.store_answered =
        setup.leave_note(run, result.ending.status == 0 ? kJobEnded : result.ending.how);
  }
  return result;
}

}  // namespace lastin
