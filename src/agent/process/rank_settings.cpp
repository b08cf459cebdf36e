#include "agent/process/rank_settings.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>

#include <filesystem>
#include <fstream>

#include "agent/process/symbols.h"
#include "base/node_set.h"

namespace lastin::agent {
namespace {

using SettingKind = HostSetting::Kind;

// As in "0 | 1 | 2-3", by rank. Neighbours that share their cores read "4 on 0-63".
std::string binding_of(const std::map<NodeId, pid_t>& processes) {
  std::vector<std::pair<std::string, int>> groups;
  for (const auto& [rank, process] : processes) {
    cpu_set_t allowed{};
    if (sched_getaffinity(process, sizeof allowed, &allowed) != 0) return "";
    NodeSet cores;
    for (std::uint32_t core = 0; core < CPU_SETSIZE; ++core) {
      if (CPU_ISSET(core, &allowed)) cores.add(NodeId{core});
    }
    if (groups.empty() || groups.back().first != cores.to_string())
      groups.emplace_back(cores.to_string(), 0);
    ++groups.back().second;
  }
  std::vector<std::string> parts;
  parts.reserve(groups.size());
  for (const auto& [cores, ranks] : groups)
    parts.push_back(ranks > 1 ? fmt::format("{} on {}", ranks, cores) : cores);
  return fmt::to_string(fmt::join(parts, " | "));
}

std::string build_text(const std::string& file) {
  constexpr std::size_t kShownBytes = 8;
  const std::string id = build_id_of(file);
  std::string text = id.empty() ? "no build id" : "build ";
  for (const char byte : id.substr(0, kShownBytes))
    text += fmt::format("{:02x}", static_cast<unsigned char>(byte));
  return text;
}

// A library goes by its name without a version, so that a later one is held against it.
void add_libraries(pid_t process, HostSettings& settings) {
  for (const std::string& path : code_files_of(process)) {
    const std::string kept = without_deleted_mark(path);
    const std::string file = std::filesystem::path(kept).filename();
    const std::size_t ending = file.find(".so");
    std::error_code missing;
    if (ending == std::string::npos ||
        (kept == path && !std::filesystem::is_regular_file(path, missing)))
      continue;
    const std::string version = file.substr(std::min(ending + 4, file.size()));
    settings.insert({SettingKind::library, file.substr(0, ending),
                     (version.empty() ? "" : version + ", ") +
                         (kept == path ? build_text(path) : "replaced during the run")});
  }
}

void add_variables(pid_t process, HostSettings& settings) {
  std::ifstream all(fmt::format("/proc/{}/environ", process));
  for (std::string one; std::getline(all, one, '\0');) {
    const std::size_t sign = one.find('=');
    if (sign != std::string::npos && tunes_mpi_or_openmp(one.substr(0, sign)))
      settings.insert({SettingKind::variable, one.substr(0, sign), one.substr(sign + 1)});
  }
}

}  // namespace

HostSettings settings_of_ranks(const std::map<NodeId, pid_t>& processes) {
  HostSettings settings;
  if (const std::string binding = binding_of(processes); !binding.empty())
    settings.insert({SettingKind::binding, "", binding});
  std::set<std::filesystem::path> programs;
  for (const auto& [rank, process] : processes) {
    const std::string link = fmt::format("/proc/{}/exe", process);
    std::error_code gone;
    const std::filesystem::path program =
        without_deleted_mark(std::filesystem::read_symlink(link, gone));
    if (gone || !programs.insert(program).second) continue;
    settings.insert({SettingKind::program, program.filename(), build_text(link)});
    add_libraries(process, settings);
    add_variables(process, settings);
  }
  return settings;
}

}  // namespace lastin::agent
