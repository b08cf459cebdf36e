// Ranks of srun or mpirun know nothing of each other. Those with children in the rendezvous tree
// leave their address in a folder that all can see, and the rest goes along the tree.
#include "net/membership.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cstdio>

#include "net/address.h"
#include "net/environment.h"
#include "net/key.h"
#include "net/small_file.h"
#include "net/ticket.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

// Private to the user, since it may hold the job's key.
fs::path make_meeting_place(const Rank& rank) {
  fs::path parent = variable(kJobDirVariable);
  if (parent.empty()) {
    if (rank.job.empty()) {
      throw BadInput("this launcher gives its job no name; set LASTIN_JOB to one that is unique");
    }
    parent = rank.one_machine ? fs::temp_directory_path() : ".";
  }
  fs::path place = parent / fmt::format(".lastin-{}-{:x}", geteuid(), hash_name(rank.job));
  struct stat status {};
  if ((mkdir(place.c_str(), S_IRWXU) != 0 && errno != EEXIST) ||
      lstat(place.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != geteuid() || (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw BadInput(fmt::format(
        "cannot make the private folder {}; set {} to a writable one that all ranks share",
        place.string(), kJobDirVariable));
  }
  return place;
}

std::string job_key(const fs::path& place) {
  if (const std::string file = variable(kKeyFileVariable); !file.empty())
    return read_key_file(file);
  if (!fs::exists(place / "key")) put_file(place / "key", random_key(), IfPresent::keep);
  return read_key_file(place / "key");
}

RunSettings job_settings(const Rank& rank) {
  RunSettings settings = settings_from_environment();
  if (!settings.profile) return settings;
  if (settings.collectors.empty()) {
    settings.profile = false;
    if (rank.index == 0) {
      std::fputs(
          "lastin: not recording; set LASTIN_COLLECTORS and LASTIN_KEY_FILE, or put "
          "`lastin run --` before srun or mpirun\n",
          stderr);
    }
  } else if (variable(kKeyFileVariable).empty()) {
    throw BadInput("LASTIN_COLLECTORS is set without a key; set LASTIN_KEY_FILE too");
  } else {
    check_reachable(settings.collectors, rank.one_machine);
  }
  return settings;
}

Membership join_job(const Rank& rank) {
  RunSettings settings = job_settings(rank);
  const Deadline deadline =
      std::chrono::steady_clock::now() + std::chrono::nanoseconds(settings.node_timeout_ns);
  const fs::path place = make_meeting_place(rank);
  std::string key = job_key(place);
  const sockaddr_in own = rank_address(rank.one_machine);
  Fd socket = bind_socket(SOCK_DGRAM, own, kListenRemedy);

  const Rendezvous::Party self{"rank", rank.index, rank.count};
  Fd listener;
  if (self.has_children()) {
    listener = bind_socket(SOCK_STREAM, own, kListenRemedy);
    put_file(place / std::to_string(self.index), to_string(address_of(listener)));
  }
  const auto find_parent = [&]() -> std::optional<sockaddr_in> {
    const std::string address = get_file(place / std::to_string(self.parent()));
    return address.empty() ? std::nullopt : std::optional(resolve(address));
  };
  Rendezvous ranks(self, key, std::move(listener), find_parent, deadline);
  // By now every rank has found its parent, and none has gone on to the job's next program.
  if (std::error_code ignored; rank.index == 0) fs::remove_all(place, ignored);

  Roster roster = agree_on_roster(
      ranks, {host_name(), {address_of(socket)}, hash_name(rank.job)}, settings,
      new_run(variable(kRunVariable)), [](const Roster& agreed) { publish_run(agreed.run); },
      deadline);
  return {NodeId{rank.index}, std::move(roster.run), std::move(roster.addresses),
          socket.release(),   std::move(key),        std::move(settings)};
}

}  // namespace

Membership join_run() {
  if (auto membership = Ticket::use()) return std::move(*membership);
  if (const auto rank = launched_rank()) return join_job(*rank);
  throw BadInput(
      "this program is a node of a run; start it with `lastin run -n N --`, srun or mpirun");
}

}  // namespace lastin
