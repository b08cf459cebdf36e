// lastin mpi: records an unmodified MPI program.
#include <fmt/format.h>

#include <memory>

#include "cli/commands.h"
#include "cli/fail.h"
#include "cli/options.h"
#include "launch/job.h"
#include "launch/launch.h"

namespace lastin::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLibrary = "liblastin-mpi.so";

struct MpiArguments {
  RecordingOptions recording;
  std::vector<std::string> command;
};

fs::path library_folder() {
  const fs::path prefix = fs::read_symlink("/proc/self/exe").parent_path().parent_path();
  for (const char* folder : {"lib", LASTIN_LIBDIR}) {
    if (fs::exists(prefix / folder / kLibrary)) return prefix / folder;
  }
  throw BadInput(
      "this lastin was built without MPI; install libdw-dev and libopenmpi-dev or libmpich-dev, "
      "then build it again");
}

void append(Variables& variables, const char* list, char separator, const std::string& item) {
  std::string& items = variables.try_emplace(list, variable(list)).first->second;
  items += items.empty() ? item : separator + item;
}

Variables preloading() {
  // Open MPI passes on to other machines only what it is told to. -x counts for just one of several
  // coupled programs, and the public list may not be used beside -x, but the one behind -x may.
  const char* passed_on = "OMPI_MCA_mca_base_env_list";
  if (variable(passed_on).empty()) passed_on = "OMPI_MCA_mca_base_env_list_internal";
  Variables variables;
  const auto pass_on = [&](const char* list, const std::string& item) {
    append(variables, list, ':', item);
    append(variables, passed_on, ';', list);
  };
  const fs::path folder = library_folder();
  // LD_PRELOAD splits at spaces.
  const bool spaced = folder.string().find(' ') != std::string::npos;
  if (spaced) pass_on("LD_LIBRARY_PATH", folder);
  pass_on("LD_PRELOAD", spaced ? fs::path(kLibrary) : folder / kLibrary);
  return variables;
}

Termination record(const MpiArguments& arguments) {
  check_program(arguments.command.front());
  const Variables preload = preloading();
  RunSetup setup(arguments.recording);
  JobResult job = run_job(setup, arguments.command, preload);
  if (job.runs.empty() && job.ending.status == 0 && setup.settings().profile) {
    job.ending.how =
        "nothing was recorded; unless a line above says why, no MPI call was intercepted: the "
        "program must link MPI as a shared library, and be started with LD_PRELOAD kept";
  }
  return job.ending;
}

}  // namespace

Action define_mpi(CLI::App& command) {
  const auto arguments = std::make_shared<MpiArguments>();
  command.add_option("LAUNCHER", arguments->command, "mpirun or srun and its arguments, after --")
      ->required();
  command.positionals_at_end();
  add_store_options(command, arguments->recording.store);
  add_recording_options(command, arguments->recording.name, arguments->recording.settings);
  return [arguments] {
    const Termination ending = record(*arguments);
    return fail(ending.status, ending.how);
  };
}

}  // namespace lastin::cli
