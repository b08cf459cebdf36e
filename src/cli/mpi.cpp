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
#include "job/launch/aside.h"
#include "job/launch/job.h"
#include "job/launch/launch.h"
#include "job/launch/launcher_options.h"
#include "job/launch/start_deadline.h"
#include "job/launchers.h"
#include "net/key.h"
#include "os/small_file.h"

namespace lastin::cli {
namespace {

namespace fs = std::filesystem;

// After the patience with a file system that is silent from the first, and with local collectors.
constexpr std::chrono::seconds kStartLimit = 2 * kPatienceAtStart.for_answer;

struct MpiArguments {
  RecordingOptions recording;
  std::vector<std::string> command;
};

// Why the job cannot be recorded from here, or "".
std::string unusable_files(const StoreAddress& store) {
  const fs::path& key_file = store.key_file;
  if (std::error_code gone; fs::current_path(gone).empty()) return "the working folder is gone";
  const auto read_key = [&]() -> std::string {
    try {
      // Every host reads it, and a pipe gives it to one at most.
      if (fs::exists(key_file) && !fs::is_regular_file(key_file))
        return fmt::format("the key file {} is not a plain file", key_file.string());
      read_key_file(key_file);
      return "";
    } catch (const std::exception& failure) {
      return failure.what();
    }
  };
  if (store.collectors.empty()) return "";  // A folder has a key of its own.
  return work_aside(key_file, kPatienceAtStart, read_key)
      .value_or(fmt::format("the file system of {} does not answer", key_file.string()));
}

// A few dozen processes and threads, and a rank on each core brings some of both.
rlim_t own_tasks() { return 64 + 4 * std::thread::hardware_concurrency(); }

// So that they take none of the job's, as far as the hard limit allows.
void raise_process_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NPROC, &limit) != 0) return;
  limit.rlim_cur += std::min(own_tasks(), limit.rlim_max - limit.rlim_cur);
  setrlimit(RLIMIT_NPROC, &limit);
}

// lastin's start first, so it is the job's that would be refused. Null if there is room.
const char* tight_process_limit() {
  const rlim_t needed = own_tasks();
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
  if (const std::string why = unusable_files(arguments.recording.store); !why.empty()) {
    run_alone(why);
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
  const std::string passed_on = names_of(variables);
  variables[kPassOnVariable] = passed_on;

  const StoreAddress& store = arguments.recording.store;
  std::optional<RunSetup> setup;
  JobResult job;
  try {
    set_start_deadline(kStartLimit, [&] {
      run_alone(fmt::format("the store was not ready after {} s", kStartLimit.count()));
    });
    raise_process_limit();
    setup.emplace(arguments.recording);
    job = run_job(*setup, Meeting::through_mpi, keeping_preload(arguments.command, library),
                  variables);
  } catch (const std::exception& failure) {
    // A mistake in the command is for its user to mend, and the store's trouble is not the job's.
    const bool mistake =
        dynamic_cast<const BadInput*>(&failure) != nullptr && (setup || !store.collectors.empty());
    if (!meet_start_deadline() || mistake) throw;
    setup.reset();
    run_alone(failure.what());
  }
  if (!job.last_run && job.folder_answered && job.ending.status == 0 && setup->settings().profile) {
    job.ending.how =
        "nothing was recorded; unless a line above says why, no MPI call was intercepted: the "
        "program must link MPI as a shared library, and be started with LD_PRELOAD kept";
  }
  // The job has waited for silent collectors already. A folder can be read without them.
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
