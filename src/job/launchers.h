// The variables by which each family of launchers tells a process its place in a job. The MPI probe
// reads them too, so this needs only libc.
#pragma once

#include <algorithm>
#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace lastin {

inline constexpr const char* kJobDirVariable = "LASTIN_JOB_DIR";
// Open MPI passes on to other machines only the variables that begin with the first, and srun under
// --export=NONE only those with the second.
inline constexpr std::array<const char*, 2> kForwardedPrefixes{"OMPI_", "SLURM_"};
// The variables that ranks need under their own names, with commas. Each is a list with colons. The
// preloaded library has the launcher pass them on.
inline constexpr const char* kPassOnVariable = "LASTIN_PASS_ON";

// From a rank to its agent: the addresses of another of the job's hosts, each with a comma after
// it.
inline constexpr const char* kPeerVariable = "LASTIN_PEER";

// The names of the settings that lastin's launcher was given, each between commas.
inline constexpr const char* kGivenVariable = "LASTIN_GIVEN";

// The variable, or its copy with such a prefix, or "". Where only the copies have come from
// lastin's launcher, the plain names are those of the host's login shell, and yield to what it was
// given.
inline const char* job_variable(const char* name) {
  std::array<char, 64> text{};
  const auto copy_of = [&](const char* plain) {
    for (const char* prefix : kForwardedPrefixes) {
      std::snprintf(text.data(), text.size(), "%s%s", prefix, plain);
      if (const char* const copy = std::getenv(text.data())) return copy;
    }
    return "";
  };
  const char* const plain = std::getenv(name);
  if (plain == nullptr) return copy_of(name);
  if (std::getenv(kGivenVariable) != nullptr) return plain;
  const char* const given = copy_of(kGivenVariable);
  std::snprintf(text.data(), text.size(), ",%s,", name);
  return std::strstr(given, text.data()) != nullptr ? copy_of(name) : plain;
}

struct Launcher {
  const char* name;
  const char* rank;
  const char* size;
  const char* local_size;  // Or, if null, `machines`.
  const char* machines;
  // Together they name the job. Null for Hydra, which gives none.
  std::array<const char*, 2> job;
  const char* restarts = nullptr;  // Set in a job that is started again under the same name.

  [[nodiscard]] const char* share() const { return local_size != nullptr ? local_size : machines; }
};

// A launcher comes before those that it may run under, whose variables its ranks inherit.
inline constexpr std::array<Launcher, 5> kLaunchers{{
    {"Open MPI",
     "OMPI_COMM_WORLD_RANK",
     "OMPI_COMM_WORLD_SIZE",
     "OMPI_COMM_WORLD_LOCAL_SIZE",
     nullptr,
     {"PMIX_NAMESPACE"}},
    {"Hydra", "PMI_RANK", "PMI_SIZE", "MPI_LOCALNRANKS", nullptr, {}},
    {"PALS", "PALS_RANKID", "PMI_SIZE", "PALS_LOCAL_SIZE", nullptr, {"PALS_APID"}},
    {"Flux", "FLUX_TASK_RANK", "FLUX_JOB_SIZE", nullptr, "FLUX_JOB_NNODES", {"FLUX_JOB_ID"}},
    {"Slurm",
     "SLURM_PROCID",
     "SLURM_STEP_NUM_TASKS",
     nullptr,
     "SLURM_STEP_NUM_NODES",
     {"SLURM_JOB_ID", "SLURM_STEP_ID"},
     "SLURM_RESTART_COUNT"},
}};
inline constexpr const Launcher* kOpenMpi = kLaunchers.data();
inline constexpr const Launcher* kHydra = &kLaunchers[1];

// The one that started this process, or null.
inline const Launcher* own_launcher() {
  const auto* const found = std::ranges::find_if(kLaunchers, [](const Launcher& one) {
    return std::getenv(one.rank) != nullptr && std::getenv(one.share()) != nullptr;
  });
  return found != kLaunchers.end() ? found : nullptr;
}

// The parts of the job's name, from the innermost launcher that gives one. Those it lacks are "".
inline std::array<const char*, 3> launchers_job_name() {
  for (const Launcher& launcher : kLaunchers) {
    std::array<const char*, 2> parts{};
    std::ranges::transform(launcher.job, parts.begin(), [](const char* variable) {
      return variable != nullptr ? std::getenv(variable) : "";
    });
    if (parts[0] == nullptr || parts[1] == nullptr || *parts[0] == 0) continue;
    const char* const start = launcher.restarts != nullptr ? std::getenv(launcher.restarts) : "";
    return {parts[0], parts[1], start != nullptr ? start : ""};
  }
  return {"", "", ""};
}

}  // namespace lastin
