// What lastin's launchers, srun and mpirun tell a process through its environment.
// docs/cluster.md lists the variables. A bad value is thrown as BadInput.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "job/address_table.h"
#include "job/launchers.h"
#include "job/membership.h"

namespace lastin {

using Variables = std::map<std::string, std::string>;

inline constexpr const char* kKeyFileVariable = "LASTIN_KEY_FILE";
inline constexpr const char* kRunVariable = "LASTIN_RUN";
inline constexpr const char* kCollectorsVariable = "LASTIN_COLLECTORS";
inline constexpr const char* kStoreVariable = "LASTIN_STORE";
inline constexpr const char* kProfileVariable = "LASTIN_PROFILE";
inline constexpr const char* kLeftoverVariable = "LASTIN_LEFTOVER_DIR";
inline constexpr const char* kProgramVariable = "LASTIN_PROGRAM";
// The loopback_id() of a launcher whose own collectors are those in the settings.
inline constexpr const char* kLoopbackVariable = "LASTIN_COLLECTORS_ON";
// In the job's folder, for an MPI job that starts its own collectors.
inline constexpr const char* kJobKeyFile = "key";
inline constexpr const char* kTransportVariable = "LASTIN_TRANSPORT";
inline constexpr const char* kNetworkVariable = "LASTIN_NETWORK";
inline constexpr const char* kPortsVariable = "LASTIN_PORTS";

// As job_variable().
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
// Of those that all hosts must give alike. Paths, networks and ports may be a host's own.
std::uint64_t hash_of_shared_settings(const RunSettings& settings);

// A process's place in a job of one of job/launchers.h.
struct Rank {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
  bool one_machine = true;
  std::string job;  // The same on all ranks, and not on those of another job. May be empty.
};
std::optional<Rank> launched_rank();

// Leaves out the launcher's own collectors unless the whole job runs beside them. Throws BadInput
// if a job over several machines has been given collectors on loopback.
RunSettings rank_settings(bool one_machine);

// Every socket on which a job of srun or mpirun listens comes from here. Its address is
// $LASTIN_LISTEN, or else loopback on one machine, that on the settings' network, or the host's
// name.
Fd bind_job_socket(int type, const RunSettings& settings, bool one_machine);

// Rank 0 calls this, so that a launcher around the job, if there is one, can tell readers how the
// run ended. It calls it again once it has chosen the job's `own_collectors`. It never throws.
void publish_run(const RunInfo& run, const std::vector<std::string>& own_collectors = {}) noexcept;
// Tells such a launcher which ranks ended first. Each call replaces the last.
void publish_first_ends(RunId run, const std::string& sentence) noexcept;
struct PublishedRun {
  RunInfo info;
  bool has_own_folder = false;
  std::string first_ends;  // Empty unless its agents died before they could store that.
};
// By their starts.
std::vector<PublishedRun> published_runs(const std::filesystem::path& job_dir);

// A launcher that is killed takes its job with it, and no rank is to blame for ending first. The
// first is for its guard, and throws std::system_error. The second is for agents.
void publish_launchers_death(const std::filesystem::path& job_dir);
bool launcher_was_killed();

}  // namespace lastin
