// lastin doctor: run like a job, it says whether that job could be recorded.
#include <fmt/format.h>

#include <memory>

#include "cli/commands.h"
#include "cli/doctor/entry.h"
#include "cli/doctor/link_test.h"
#include "cli/doctor/meeting.h"
#include "cli/doctor/report.h"
#include "cli/options.h"
#include "net/key.h"

namespace lastin::cli {
namespace {

struct DoctorArguments {
  std::string program;
  std::filesystem::path store = StoreAddress().dir;
  RunSettings settings;
  bool json = false;
};

// The doctor makes no store, so it tries the folder in which one would be made.
std::filesystem::path nearest_folder(const std::filesystem::path& store) {
  std::filesystem::path folder = absolute(store);
  for (std::error_code unseen; !exists(folder, unseen);) folder = folder.parent_path();
  return folder;
}

// All hosts' findings on rank 0, and none elsewhere. The lowest rank on a host speaks for it.
std::vector<Findings> examine_job(const DoctorArguments& arguments, const Rank& rank,
                                  const std::filesystem::path& folder) {
  FolderMeeting meeting(folder, rank);
  NodeSet missing = NodeSet::of_range(NodeId{0}, NodeId{rank.count - 1});
  // The random part tells this run's entry from an earlier one's, and rank 0's is the key.
  const Entries present = meeting.exchange(host_name() + '\0' + random_key(), missing);
  std::map<std::string, std::uint32_t> lowest;
  NodeSet came;
  NodeSet speakers;
  for (const auto& [index, entry] : present) {
    came.add(NodeId{index});
    speakers.add(
        NodeId{lowest.try_emplace(entry.substr(0, entry.find('\0')), index).first->second});
  }
  meeting.gather("read", came);  // So that rank 0 removes nothing too soon.
  if (!speakers.contains(NodeId{rank.index})) return {};

  Findings own = examine_host(arguments.program, folder);
  if (missing = missing.without(came); !missing.empty() && rank.index == 0) {
    own.problems.push_back(fmt::format("{} did not show up in {}; give a --store that all share",
                                       missing.phrase("rank"), folder.string()));
  }
  Fd udp;
  Fd tcp;
  try {
    tcp = bind_job_socket(SOCK_STREAM, arguments.settings, speakers.size() == 1);
    udp = bind_job_socket(SOCK_DGRAM, arguments.settings, speakers.size() == 1);
    own.tcp = to_string(address_of(tcp));
    own.udp = to_string(address_of(udp));
  } catch (const BadInput& error) {
    own.problems.emplace_back(error.what());
  }
  const Entries entries = meeting.exchange(to_entry(own), speakers);
  std::vector<Findings> hosts = from_entries(entries);
  const auto self = std::distance(entries.begin(), entries.find(rank.index));
  if (udp) test_links(hosts, self, std::move(udp), present.at(0));
  hosts = from_entries(meeting.gather(to_entry(hosts[self]), speakers));
  if (rank.index == 0 && hosts.size() < speakers.size()) {
    hosts.front().problems.emplace_back("some hosts left before the end; see their own errors");
  }
  return hosts;
}

int examine(const DoctorArguments& arguments) {
  const Rank rank = launched_rank().value_or(Rank{});
  const std::filesystem::path folder = nearest_folder(arguments.store);
  std::vector<Findings> hosts;
  try {
    hosts = examine_job(arguments, rank, folder);
  } catch (const BadInput& alone) {
    hosts = {examine_host(arguments.program, folder)};
    hosts.front().problems.emplace_back(alone.what());
  }
  if (hosts.empty()) return 0;
  add_joint_problems(hosts);
  for (const Findings& host : hosts) {
    if (arguments.json) fmt::print("{}\n", to_entry(host));
  }
  if (!arguments.json) fmt::print("{}", report_text(hosts));
  // Another rank's failure would have the launcher end rank 0 before it has spoken.
  const auto is_well = [](const Findings& host) { return host.problems.empty(); };
  return rank.index != 0 || std::ranges::all_of(hosts, is_well) ? 0 : 1;
}

}  // namespace

Action define_doctor(CLI::App& command) {
  const auto arguments = std::make_shared<DoctorArguments>();
  command.add_option("PROGRAM", arguments->program, "An MPI program, whose library is checked")
      ->check(CLI::ExistingFile);
  add_store_folder_option(command, arguments->store);
  add_network_options(command, arguments->settings);
  add_json_flag(command, arguments->json);
  return [arguments] {
    if (!arguments->program.empty())
      arguments->program = std::filesystem::absolute(arguments->program);
    return examine(*arguments);
  };
}

}  // namespace lastin::cli
