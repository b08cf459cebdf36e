#include "net/environment.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>
#include <sstream>

#include "net/address.h"
#include "net/small_file.h"

namespace lastin {
namespace {

constexpr const char* kCollectorsVariable = "LASTIN_COLLECTORS";
constexpr const char* kProfileVariable = "LASTIN_PROFILE";
constexpr const char* kLeftoverVariable = "LASTIN_LEFTOVER_DIR";
constexpr std::string_view kRunFilePrefix = "run-";

template <auto field, Nanos unit = 1>
constexpr NumericSetting setting(const char* flag, const char* variable, double least, double most,
                                 const char* help) {
  return {
      flag,
      variable,
      help,
      least,
      most,
      unit == 1,
      [](const RunSettings& settings) { return static_cast<double>(settings.*field) / unit; },
      [](RunSettings& settings, double value) { settings.*field = std::llround(value * unit); }};
}

constexpr std::array kNumericSettings{
    setting<&RunSettings::buffer_records>("--buffer-records", "LASTIN_BUFFER_RECORDS", 1, 1e8,
                                          "Unsaved records a barrier may hold before it drops"),
    setting<&RunSettings::tie_ns, kMicro>("--tie-us", "LASTIN_TIE_US", 0, 1e6,
                                          "Ready times this many microseconds apart are a tie"),
    setting<&RunSettings::node_timeout_ns, kSecond>(
        "--node-timeout", "LASTIN_NODE_TIMEOUT", 0.1, 1e6,
        "Seconds of silence after which a node is dead"),
    setting<&RunSettings::fan_in>("--fan-in", "LASTIN_FAN_IN", 0, 64,
                                  "Children of a node in the combining tree; 0 chooses by size"),
    setting<&RunSettings::stamp_period_ns, kMilli>(
        "--stamp-period-ms", "LASTIN_STAMP_PERIOD_MS", 0, 1e6,
        "Milliseconds between kernel transmit stamps on a tree edge"),
};

// The variables of one family of launchers.
struct Dialect {
  const char* rank;
  const char* size;
  const char* local_size;  // Or, if null, `machines`.
  const char* machines;
};

// Slurm comes last, since an mpirun inside an allocation passes on the rank of its own daemon.
constexpr std::array kDialects{
    Dialect{"OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_SIZE"},
    Dialect{"PMI_RANK", "PMI_SIZE", "MPI_LOCALNRANKS"},
    Dialect{"SLURM_PROCID", "SLURM_STEP_NUM_TASKS", nullptr, "SLURM_STEP_NUM_NODES"},
};

// MPICH gives its jobs no name, but on one machine all ranks have a socket to the same process.
std::string pmi_server() {
  const auto fd = number_variable("PMI_FD", 0, std::numeric_limits<int>::max());
  ucred peer{};
  socklen_t size = sizeof peer;
  if (!fd || getsockopt(static_cast<int>(*fd), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
    return "";
  return std::to_string(peer.pid);
}

std::string job_name(bool by_local_hydra) {
  for (const char* name : {"LASTIN_JOB", "PMIX_NAMESPACE"}) {
    if (std::string job = variable(name); !job.empty()) return job;
  }
  // Before Slurm's name, which all jobs started from one interactive shell share.
  if (std::string server = by_local_hydra ? pmi_server() : ""; !server.empty()) return server;
  if (const std::string step = variable("SLURM_STEP_ID"); !step.empty()) {
    return fmt::format("{}.{}", variable("SLURM_JOB_ID"), step);
  }
  return "";
}

}  // namespace

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) value = std::getenv((kForwardedPrefix + std::string(name)).c_str());
  return value != nullptr ? value : "";
}

std::optional<double> number_variable(const char* name, double least, double most) {
  const std::string text = variable(name);
  if (text.empty()) return std::nullopt;
  double value = 0;
  const char* const end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, value);
  if (parsed.ec != std::errc() || parsed.ptr != end || !(value >= least && value <= most)) {
    throw BadInput(
        fmt::format("{} is \"{}\"; set it to a number from {} to {}", name, text, least, most));
  }
  return value;
}

std::span<const NumericSetting> numeric_settings() { return kNumericSettings; }

Variables to_variables(const RunSettings& settings) {
  Variables variables{
      {kProfileVariable, settings.profile ? "on" : "off"},
      {kCollectorsVariable, fmt::to_string(fmt::join(settings.collectors, ","))},
      {kLeftoverVariable, std::filesystem::absolute(settings.leftover_dir)},
  };
  for (const NumericSetting& one : kNumericSettings) {
    variables[one.variable] = fmt::to_string(one.get(settings));
  }
  return variables;
}

RunSettings settings_from_environment() {
  RunSettings settings;
  const std::string profile = variable(kProfileVariable);
  settings.profile = profile != "off";
  if (settings.profile && !profile.empty() && profile != "on") {
    throw BadInput(fmt::format("{} is \"{}\"; set it to on or off", kProfileVariable, profile));
  }
  std::istringstream list(variable(kCollectorsVariable));
  for (std::string one; std::getline(list, one, ',');) settings.collectors.push_back(one);
  if (const std::string dir = variable(kLeftoverVariable); !dir.empty())
    settings.leftover_dir = dir;
  for (const NumericSetting& one : kNumericSettings) {
    if (const auto value = number_variable(one.variable, one.least, one.most))
      one.set(settings, *value);
  }
  return settings;
}

std::optional<Rank> launched_rank() {
  for (const Dialect& dialect : kDialects) {
    const auto size = number_variable(dialect.size, 1, kMaxNodes);
    const auto rank = size ? number_variable(dialect.rank, 0, *size - 1) : std::nullopt;
    const auto share = number_variable(
        dialect.local_size != nullptr ? dialect.local_size : dialect.machines, 1, kMaxNodes);
    if (!rank || !share) continue;
    const bool one_machine = *share == (dialect.local_size != nullptr ? *size : 1);
    return Rank{static_cast<std::uint32_t>(*rank), static_cast<std::uint32_t>(*size), one_machine,
                job_name(one_machine && dialect.rank == std::string_view("PMI_RANK"))};
  }
  return std::nullopt;
}

void check_reachable(const std::vector<std::string>& collectors, bool one_machine) {
  if (one_machine || !collectors.front().starts_with("127.")) return;
  throw BadInput("a run over several machines cannot use loopback collectors; give --collectors");
}

sockaddr_in rank_address(bool one_machine) {
  if (const std::string told = variable("LASTIN_LISTEN"); !told.empty()) return resolve(told);
  return one_machine ? loopback() : outward(resolve(host_name()));
}

void publish_run(const RunInfo& run) noexcept try {
  const std::filesystem::path dir = variable(kJobDirVariable);
  if (dir.empty()) return;
  ByteWriter out;
  Roster{run, std::vector<sockaddr_in>(run.nodes)}.encode(out);
  put_file(dir / fmt::format("{}{:x}", kRunFilePrefix, raw(run.id)), out.view());
} catch (const std::exception&) {
  // This machine does not share the launcher's folder. Only the note is lost.
}

std::vector<RunInfo> published_runs(const std::filesystem::path& job_dir) {
  std::vector<RunInfo> runs;
  std::error_code gone;
  for (const auto& entry : std::filesystem::directory_iterator(job_dir, gone)) {
    if (!entry.path().filename().string().starts_with(kRunFilePrefix)) continue;
    const std::string bytes = get_file(entry.path());
    ByteReader in(bytes);
    runs.push_back(Roster::decode(in).run);
  }
  return runs;
}

}  // namespace lastin
