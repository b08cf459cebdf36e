#include "record/host_settings.h"

#include <array>

#include "base/bytes.h"

namespace lastin {
namespace {

constexpr std::size_t kMostSettingBytes = 1'024;

constexpr auto kTuningPrefixes =
    std::to_array<std::string_view>({"OMP_", "GOMP_", "KMP_", "MPICH_", "MPIR_CVAR_", "I_MPI_",
                                     "MV2_", "MVP_", "UCX_", "UCC_", "FI_", "PSM2_", "HCOLL_"});
// The others of Open MPI's are its launcher's, and may list any variables with their values.
constexpr auto kTunedFrameworks = std::to_array<std::string_view>(
    {"accelerator", "btl", "coll", "fbtl", "fcoll", "fs", "hwloc", "io", "mpi", "mpool", "mtl",
     "opal", "osc", "pml", "rcache", "rmaps", "smsc", "topo"});
constexpr auto kWordsOfNoTuning = std::to_array<std::string_view>(
    {"KEY", "SECRET", "TOKEN", "PASS", "AUTH", "CRED", "UUID", "VNI", "HYDRA", "HOSTNAME", "_ENV_",
     "I_MPI_INFO", "I_MPI_PIN_INFO", "I_MPI_PIN_MAP", "MV2_COMM_WORLD", "MVP_COMM_WORLD"});

}  // namespace

bool tunes_mpi_or_openmp(std::string_view variable) {
  constexpr std::string_view kOpenMpi = "OMPI_MCA_";
  std::string capitals(variable);
  for (char& one : capitals) one = static_cast<char>(std::toupper(static_cast<unsigned char>(one)));
  const auto has = [&](std::string_view word) { return capitals.find(word) != std::string::npos; };
  if (std::ranges::any_of(kWordsOfNoTuning, has)) return false;
  if (variable.starts_with(kOpenMpi)) {
    variable.remove_prefix(kOpenMpi.size());
    return std::ranges::count(kTunedFrameworks, variable.substr(0, variable.find('_'))) > 0;
  }
  return std::ranges::any_of(kTuningPrefixes,
                             [&](std::string_view prefix) { return variable.starts_with(prefix); });
}

std::string encode_host_settings(const HostSettings& settings) {
  ByteWriter out;
  for (const auto& [kind, name, value] : settings) {
    out.id(kind);
    out.text(name.substr(0, kMostSettingBytes));
    out.text(value.substr(0, kMostSettingBytes));
  }
  return out.str();
}

HostSettings decode_host_settings(std::string_view piece) {
  HostSettings settings;
  for (ByteReader in(piece); !in.done();)
    settings.insert(
        {in.id(HostSetting::Kind::library), std::string(in.text()), std::string(in.text())});
  return settings;
}

}  // namespace lastin
