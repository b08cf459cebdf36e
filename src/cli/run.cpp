// lastin run: records a program that links the runtime.
#include <memory>

#include "cli/commands.h"
#include "cli/decimal.h"
#include "cli/fail.h"
#include "cli/options.h"
#include "job/launch/job.h"
#include "job/launch/launch.h"

namespace lastin::cli {
namespace {

struct RunArguments {
  RecordingOptions recording;
  PlacementOptions placement;
  std::uint32_t nodes = 0;
  std::vector<std::string> command;
};

Termination run(const RunArguments& arguments) {
  if (arguments.nodes != 0) {
    return run_program(arguments.recording, arguments.placement, arguments.nodes,
                       arguments.command);
  }
  check_program(arguments.command.front());
  RunSetup setup(arguments.recording);
  JobResult job = run_job(setup, Meeting::in_leftover_dir, arguments.command);
  if (!job.last_run && job.folder_answered && job.ending.status == 0) {
    job.ending.how =
        "nothing was recorded, since no node joined; give -n N, or for MPI use `lastin mpi`";
  }
  return job.ending;
}

}  // namespace

Action define_run(CLI::App& command) {
  const auto arguments = std::make_shared<RunArguments>();
  auto* nodes = command
                    .add_option("-n,--nodes", arguments->nodes,
                                "Nodes in all. Leave it out if PROGRAM is srun or mpirun")
                    ->transform(without_leading_zeros)
                    ->check(CLI::Range(1U, kMaxNodes));
  add_command_option(command, "PROGRAM", arguments->command,
                     "The program and its arguments, after --");
  add_store_options(command, arguments->recording.store);
  add_recording_options(command, arguments->recording.name, arguments->recording.settings);
  add_placement_options(command, arguments->placement);
  for (const char* flag : {"--hosts", "--port", "--grace"}) command.get_option(flag)->needs(nodes);
  return [arguments] {
    outlive_stray_signals();
    const Termination ending = run(*arguments);
    return fail(ending.status, ending.how);
  };
}

}  // namespace lastin::cli
