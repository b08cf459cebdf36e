// lastin mpi: records an unmodified MPI program.
#include <fmt/format.h>
#include <sys/resource.h>

#include <memory>
#include <thread>

#include "cli/closing_lines.h"
#include "cli/commands.h"
#include "cli/fail.h"
#include "cli/mpi_files.h"
#include "cli/options.h"
#include "job/launch/job.h"
#include "job/launch/launch.h"
#include "job/launch/launcher_options.h"
#include "job/launchers.h"
#include "os/small_file.h"

namespace lastin::cli {
namespace {

namespace fs = std::filesystem;

struct MpiArguments {
  RecordingOptions recording;
  std::vector<std::string> command;
};

// Open MPI passes on to other hosts only what it is told to, and -x counts for just one of several
// coupled programs. Each version ignores the other's list.
Variables with_open_mpi_lists(const Variables& passed_on) {
  const char* list_5 = "PMIX_MCA_pmdl_ompi_include_envars";
  Variables all = passed_on;
  all[kPassOnVariable] = names_of(passed_on);
  // After its default.
  all[list_5] = joined_lists(variable(list_5), ',', "OMPI_*,OPAL_*," + names_of(passed_on));
  return all;
}

// lastin's processes and threads start first, so it is the job's that would be refused. Besides
// these few dozen, a rank on each core brings some of both. Null if there is room.
const char* tight_process_limit() {
  const rlim_t needed = 64 + 4 * std::thread::hardware_concurrency();
  rlimit limit{};
  getrlimit(RLIMIT_NPROC, &limit);
  if (getuid() != 0 && limit.rlim_cur != RLIM_INFINITY &&
      tasks_of_this_user() + needed > limit.rlim_cur) {
    return "`ulimit -u`";
  }
  return tasks_left_in(get_file("/proc/self/cgroup"), "/sys/fs/cgroup") < needed
             ? "its cgroup's pids.max"
             : nullptr;
}

Termination record(const MpiArguments& arguments) {
  check_program(arguments.command.front());
  const auto run_alone = [&](const std::string& why) {
    fail(0, "not recording: " + why);
    exec(arguments.command, {});
  };
  if (const char* const limit = tight_process_limit()) {
    run_alone(fmt::format("the job may need all the processes that {} allows; raise it", limit));
  }
  const fs::path folder = library_folder();
  if (folder.string().find(':') != std::string::npos) {
    run_alone(
        fmt::format("nothing can be preloaded from {}; install lastin where the path has no colon",
                    folder.string()));
  }
  // LD_PRELOAD splits at spaces.
  const bool spaced = folder.string().find(' ') != std::string::npos;
  const std::string library = spaced ? fs::path(kPreloadedLibrary) : folder / kPreloadedLibrary;
  // The library asks AddressSanitizer for this too, but a program's own defaults replace that.
  Variables variables{
      {"ASAN_OPTIONS", joined_lists("verify_asan_link_order=0", ':', variable("ASAN_OPTIONS"))},
      {"LD_PRELOAD", preloading(variable("LD_PRELOAD"), library)}};
  if (spaced) variables["LD_LIBRARY_PATH"] = joined_lists(variable("LD_LIBRARY_PATH"), ':', folder);

  RunSetup setup(arguments.recording);
  JobResult job = run_job(setup, Meeting::through_mpi, keeping_preload(arguments.command, library),
                          with_open_mpi_lists(variables));
  if (!job.last_run && job.folder_answered && job.ending.status == 0 && setup.settings().profile) {
    job.ending.how =
        "nothing was recorded; unless a line above says why, no MPI call was intercepted: the "
        "program must link MPI as a shared library, and be started with LD_PRELOAD kept";
  }
  // The job has waited for silent collectors already. A folder can be read without them.
  const StoreAddress& store = arguments.recording.store;
  if (job.last_run && (job.store_answered || store.collectors.empty())) {
    print_closing_lines(store, *job.last_run);
  }
  return job.ending;
}

}  // namespace

Action define_mpi(CLI::App& command) {
  const auto arguments = std::make_shared<MpiArguments>();
  add_command_option(command, "LAUNCHER", arguments->command,
                     "mpirun or srun and its arguments, after --");
  add_store_options(command, arguments->recording.store);
  add_recording_options(command, arguments->recording.name, arguments->recording.settings);
  return [arguments] {
    outlive_stray_signals();
    const Termination ending = record(*arguments);
    return fail(ending.status, ending.how);
  };
}

}  // namespace lastin::cli
