// What lastin's launchers, srun and mpirun tell a process through its environment.
// docs/cluster.md lists the variables. A bad value is thrown as BadInput.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "net/membership.h"
#include "net/roster.h"

namespace lastin {

using Variables = std::map<std::string, std::string>;

inline constexpr const char* kKeyFileVariable = "LASTIN_KEY_FILE";
inline constexpr const char* kRunVariable = "LASTIN_RUN";
inline constexpr const char* kJobDirVariable = "LASTIN_JOB_DIR";
// Open MPI passes on to other machines only the variables that begin with this.
inline constexpr const char* kForwardedPrefix = "OMPI_";

// Its value, or else that of its name with kForwardedPrefix. Empty if neither is set.
std::string variable(const char* name);
std::optional<double> number_variable(const char* name, double least, double most);

// A number of RunSettings, which is both a flag and a variable.
struct NumericSetting {
  const char* flag;
  const char* variable;
  const char* help;
  double least;
  double most;
  bool whole;
  double (*get)(const RunSettings&);
  void (*set)(RunSettings&, double);
};
std::span<const NumericSetting> numeric_settings();

Variables to_variables(const RunSettings& settings);
RunSettings settings_from_environment();

// A process's place in a job of srun or mpirun.
struct Rank {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
  bool one_machine = true;
  std::string job;  // The same on all ranks, and not on those of another job. May be empty.
};
std::optional<Rank> launched_rank();

// Throws BadInput if a job over several machines has the collectors of a --store folder.
void check_reachable(const std::vector<std::string>& collectors, bool one_machine);

inline constexpr const char* kListenRemedy = "set LASTIN_LISTEN to an address of this machine";

// Where a rank's sockets go: loopback on one machine, and else $LASTIN_LISTEN or the host's name.
sockaddr_in rank_address(bool one_machine);

// Rank 0 calls this, so that a launcher around the job, if there is one, can tell readers how the
// run ended. It never throws.
void publish_run(const RunInfo& run) noexcept;
std::vector<RunInfo> published_runs(const std::filesystem::path& job_dir);

}  // namespace lastin
