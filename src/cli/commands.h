// The table of commands. Each lives in a file of its own.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <vector>

namespace lastin::cli {

// Does a command's work, once its flags are parsed, and gives the exit status. It may throw the
// exceptions of base/error.h, which main() turns into one line and a status.
using Action = std::function<int()>;

struct Command {
  const char* name;
  const char* summary;
  // Adds the command's flags. The action must own whatever they are bound to.
  Action (*define)(CLI::App& command);
};

Action define_serve(CLI::App& command);
Action define_mpi(CLI::App& command);
Action define_doctor(CLI::App& command);
Action define_collector(CLI::App& command);
Action define_status(CLI::App& command);
Action define_verify(CLI::App& command);
Action define_recover(CLI::App& command);
Action define_delete(CLI::App& command);
Action define_run(CLI::App& command);
Action define_replay(CLI::App& command);

Action define_runs(CLI::App& command);
Action define_barriers(CLI::App& command);
Action define_list(CLI::App& command);
Action define_watch(CLI::App& command);
Action define_why(CLI::App& command);
Action define_top(CLI::App& command);
Action define_profile(CLI::App& command);
Action define_compare(CLI::App& command);
Action define_report(CLI::App& command);
Action define_export(CLI::App& command);

// In the order that --help shows.
inline std::vector<Command> commands() {
  return {
      // Recording.
      {"run", "Record a program that links the runtime", define_run},
      {"replay", "Record a workload file, a task graph with known delays", define_replay},
      {"mpi", "Record an unmodified MPI program", define_mpi},
      {"doctor", "Check, when run like a job, that its hosts can be recorded", define_doctor},
      // Reading.
      {"runs", "List the runs in a store", define_runs},
      {"barriers", "List a run's barriers", define_barriers},
      {"list", "Print a barrier's generations in order", define_list},
      {"why", "Explain one generation: who was last, and the cause", define_why},
      {"top", "Rank the slowest steps, or the nodes, hosts or ops that cost the most", define_top},
      {"profile", "Show each node's or host's work and waiting, or the load balance",
       define_profile},
      {"compare", "Show which ops and nodes got worse from one run to another", define_compare},
      {"watch", "Follow a live run, and tell when it hangs or slows", define_watch},
      {"export", "Write generations as a Perfetto trace or as CSV", define_export},
      {"report", "Write the viewer's answers as one HTML file that needs no server", define_report},
      {"serve", "Serve the viewer and its HTTP API", define_serve},
      // Collectors.
      {"collector", "Run one collector in the foreground", define_collector},
      {"status", "Show the collectors' health, and what live runs wait for", define_status},
      {"verify", "Check every replica's checksums, and that replicas agree", define_verify},
      {"recover", "Deliver the records that a run had to leave in a file", define_recover},
      {"delete", "Remove a run for good", define_delete},
  };
}

}  // namespace lastin::cli
