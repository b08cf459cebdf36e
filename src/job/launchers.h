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
// Open MPI passes on to other machines only the variables that begin with this.
inline constexpr const char* kForwardedPrefix = "OMPI_";

// The names of the settings that lastin's launcher was given, each between commas.
inline constexpr const char* kGivenVariable = "LASTIN_GIVEN";

// The variable, or its copy with that prefix, or "". Where only the copies have come from lastin's
// launcher, the plain names are those of the host's login shell, and yield to what it was given.
inline const char* job_variable(const char* name) {
  std::array<char, 64> text{};
  const auto copy_of = [&](const char* plain) {
    std::snprintf(text.data(), text.size(), "%s%s", kForwardedPrefix, plain);
    const char* const copy = std::getenv(text.data());
    return copy != nullptr ? copy : "";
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
     {"SLURM_JOB_ID", "SLURM_STEP_ID"}},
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
inline std::array<const char*, 2> launchers_job_name() {
  for (const Launcher& launcher : kLaunchers) {
    std::array<const char*, 2> parts{};
    std::ranges::transform(launcher.job, parts.begin(), [](const char* variable) {
      return variable != nullptr ? std::getenv(variable) : "";
    });
    if (parts[0] != nullptr && parts[1] != nullptr && *parts[0] != 0) return parts;
  }
  return {"", ""};
}

}  // namespace lastin
