#include "job/environment.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/socket.h>

#include <array>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <limits>
#include <sstream>

#include "job/launchers.h"
#include "net/address.h"
#include "os/small_file.h"

namespace lastin {
namespace {

constexpr std::string_view kRunFilePrefix = "run-";
// An address table does not say whether its nodes are MPI ranks, so an empty file does.
constexpr std::string_view kMpiMarkPrefix = "mpi-";
constexpr std::string_view kFirstEndsPrefix = "ends-";
constexpr std::string_view kLaunchersDeathFile = "launcher-killed";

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

// MPICH gives its jobs no name, but on one machine all ranks have a socket to the same process.
std::string pmi_server() {
  const auto fd = number_variable("PMI_FD", 0, std::numeric_limits<int>::max());
  ucred peer{};
  socklen_t size = sizeof peer;
  if (!fd || getsockopt(static_cast<int>(*fd), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
    return "";
  return std::to_string(peer.pid);
}

// Over several machines, each of those processes was told the same address of mpirun.
std::string hydra_address(const std::string& server) {
  std::istringstream words(get_file(fmt::format("/proc/{}/cmdline", server)));
  std::string word;
  while (std::getline(words, word, '\0') && word != "--control-port") continue;
  return std::getline(words, word, '\0') ? word : "";
}

std::string job_name(bool by_hydra, bool one_machine) {
  if (std::string job = variable("LASTIN_JOB"); !job.empty()) return job;
  // Before Slurm's name, which all jobs started from one interactive shell share.
  if (std::string name = by_hydra ? pmi_server() : ""; !name.empty()) {
    if (!one_machine) name = hydra_address(name);
    if (!name.empty()) return name;
  }
  const auto [job, step, start] = launchers_job_name();
  if (*start != 0) return fmt::format("{}.{}.{}", job, step, start);
  return *step != 0 ? fmt::format("{}.{}", job, step) : job;
}

std::vector<in_addr_t> peer_addresses() {
  std::vector<in_addr_t> addresses;
  std::istringstream list(variable(kPeerVariable));
  for (std::string one; std::getline(list, one, ',');) {
    addresses.push_back(resolve(one).sin_addr.s_addr);
  }
  return addresses;
}

}  // namespace

std::string variable(const char* name) { return job_variable(name); }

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
      {kTransportVariable, settings.transport == Transport::udp ? "udp" : "auto"},
      {kCollectorsVariable, fmt::to_string(fmt::join(settings.collectors, ","))},
      {kStoreVariable, settings.store},
      {kProgramVariable, settings.program},
      {kLeftoverVariable, std::filesystem::absolute(settings.leftover_dir)},
      {kNetworkVariable, settings.network.text()},
      {kPortsVariable, settings.ports.text()},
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
  const std::string transport = variable(kTransportVariable);
  if (transport == "udp") {
    settings.transport = Transport::udp;
  } else if (!transport.empty() && transport != "auto") {
    throw BadInput(
        fmt::format("{} is \"{}\"; set it to auto or udp", kTransportVariable, transport));
  }
  settings.network = SiteNetwork(variable(kNetworkVariable));
  settings.ports = PortRange(variable(kPortsVariable));
  std::istringstream list(variable(kCollectorsVariable));
  for (std::string one; std::getline(list, one, ',');) settings.collectors.push_back(one);
  settings.store = variable(kStoreVariable);
  if (const std::string path = variable(kProgramVariable); !path.empty()) settings.program = path;
  if (const std::string dir = variable(kLeftoverVariable); !dir.empty())
    settings.leftover_dir = dir;
  for (const NumericSetting& one : kNumericSettings) {
    if (const auto value = number_variable(one.variable, one.least, one.most))
      one.set(settings, *value);
  }
  return settings;
}

std::uint64_t hash_of_shared_settings(const RunSettings& settings) {
  std::string all = fmt::format("{} {}", settings.profile, settings.transport == Transport::udp);
  for (const NumericSetting& one : kNumericSettings) all += fmt::format(" {}", one.get(settings));
  return hash_name(all);
}

std::optional<Rank> launched_rank() {
  const Launcher* const launcher = own_launcher();
  if (launcher == nullptr) return std::nullopt;
  const auto number = [&](const char* name, double least, double most) {
    if (const auto value = number_variable(name, least, most)) return static_cast<unsigned>(*value);
    throw BadInput(
        fmt::format("{} has not set {}; export it before starting the job", launcher->name, name));
  };
  const std::uint32_t size = number(launcher->size, 1, kMaxNodes);
  const bool one_machine =
      number(launcher->share(), 1, kMaxNodes) == (launcher->local_size != nullptr ? size : 1);
  return Rank{number(launcher->rank, 0, size - 1), size, one_machine,
              job_name(launcher == kHydra, one_machine)};
}

RunSettings rank_settings(bool one_machine) {
  RunSettings settings = settings_from_environment();
  const std::string launcher = variable(kLoopbackVariable);
  if (!launcher.empty() && (!one_machine || launcher != loopback_id())) settings.collectors.clear();
  if (settings.profile && !one_machine && !settings.collectors.empty() &&
      settings.collectors.front().starts_with("127.")) {
    throw BadInput(
        "a run over several machines cannot use loopback collectors; give --store, or other "
        "--collectors");
  }
  return settings;
}

Fd bind_job_socket(int type, const RunSettings& settings, bool one_machine) {
  const std::string told = variable("LASTIN_LISTEN");
  const sockaddr_in address = !told.empty() ? resolve(told)
                              : one_machine ? loopback()
                              : settings.network.text().empty()
                                  ? outward(resolve(host_name()), peer_addresses())
                                  : settings.network.own_address();
  const char* const remedy =
      told.empty() ? "give --network" : "set LASTIN_LISTEN to an address of this machine";
  return (one_machine ? PortRange() : settings.ports).bind(type, address, remedy);
}

void publish_run(const RunInfo& run, const std::vector<std::string>& own_collectors) noexcept try {
  const std::filesystem::path dir = variable(kJobDirVariable);
  if (dir.empty()) return;
  ByteWriter out;
  AddressTable{run, std::vector<sockaddr_in>(run.nodes), own_collectors}.encode(out);
  put_file(dir / fmt::format("{}{:x}", kRunFilePrefix, raw(run.id)), out.view());
  if (run.mpi) put_file(dir / fmt::format("{}{:x}", kMpiMarkPrefix, raw(run.id)), "");
} catch (const std::exception&) {
  // This machine does not share the launcher's folder. Only the note is lost.
}

void publish_first_ends(RunId run, const std::string& sentence) noexcept try {
  const std::filesystem::path dir = variable(kJobDirVariable);
  if (!dir.empty()) put_file(dir / fmt::format("{}{:x}", kFirstEndsPrefix, raw(run)), sentence);
} catch (const std::exception&) {
  // The closed logs say it too.
}

void publish_launchers_death(const std::filesystem::path& job_dir) {
  put_file(job_dir / kLaunchersDeathFile, "");
}

bool launcher_was_killed() {
  const std::filesystem::path dir = variable(kJobDirVariable);
  // Twice, since only a second look gets past what NFS remembers.
  return !dir.empty() && await_file(dir / kLaunchersDeathFile, std::chrono::milliseconds(1));
}

std::vector<PublishedRun> published_runs(const std::filesystem::path& job_dir) {
  std::vector<PublishedRun> runs;
  std::error_code gone;
  for (const auto& entry : std::filesystem::directory_iterator(job_dir, gone)) {
    if (!entry.path().filename().string().starts_with(kRunFilePrefix)) continue;
    const std::string bytes = get_file(entry.path());
    ByteReader in(bytes);
    try {
      AddressTable table = AddressTable::decode(in);
      table.run.mpi = std::filesystem::exists(
          job_dir / fmt::format("{}{:x}", kMpiMarkPrefix, raw(table.run.id)), gone);
      std::string ends =
          get_file(job_dir / fmt::format("{}{:x}", kFirstEndsPrefix, raw(table.run.id)));
      runs.push_back({std::move(table.run), !table.collectors.empty(), std::move(ends)});
    } catch (const Malformed&) {
      // Its host may have lost power. Only the note is lost, and not the job's exit status.
    }
  }
  std::ranges::sort(runs, {}, [](const PublishedRun& run) { return run.info.started_unix_ns; });
  return runs;
}

}  // namespace lastin
