// How the ranks of one host were built and started, for `compare`. It holds no variable but those
// that tune MPI and OpenMP, since any other may be a secret. Hosts that are alike share one piece
// of the log, and any piece may be missing or come twice.
#pragma once

#include <set>
#include <string>

namespace lastin {

inline constexpr std::string_view kSettingsLog = "(facts) settings";

struct HostSetting {
  enum class Kind : std::uint8_t { program, mpi, binding, variable, library };

  Kind kind = Kind::program;
  std::string name;  // Of a program, variable or library.
  std::string value;
  auto operator<=>(const HostSetting&) const = default;
};

using HostSettings = std::set<HostSetting>;

// Launchers also use these prefixes for what differs in each run, and for keys.
bool tunes_mpi_or_openmp(std::string_view variable);

// Long texts are cut.
std::string encode_host_settings(const HostSettings& settings);
// Safe on any bytes: throws Malformed.
HostSettings decode_host_settings(std::string_view piece);

}  // namespace lastin
