// Ranks of srun or mpirun know nothing of each other. Those with children in the rendezvous tree
// leave their address in a folder that all can see, and the rest goes along the tree.
#include "job/membership.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <cstdio>

#include "job/bootstrap_descriptors.h"
#include "job/environment.h"
#include "job/job_collectors.h"
#include "job/job_holds.h"
#include "job/launchers_cores.h"
#include "net/address.h"
#include "net/key.h"
#include "os/small_file.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

// For a shared file system to show what another host has made.
constexpr std::chrono::seconds kShowLimit{10};

// Private to the user, since it may hold the job's key.
fs::path make_meeting_place(const Rank& rank) {
  fs::path parent = variable(kJobDirVariable);
  if (parent.empty()) {
    if (rank.job.empty()) {
      throw BadInput("this launcher gives its job no name; set LASTIN_JOB to one that is unique");
    }
    parent = rank.one_machine ? fs::temp_directory_path() : ".";
  }
  await_file(parent, kShowLimit);
  fs::path place = parent / fmt::format(".lastin-{}-{:x}", geteuid(), hash_name(rank.job));
  if (!make_private_folder(place)) {
    throw BadInput(fmt::format(
        "cannot make the private folder {}; set {} to a writable one that all ranks share",
        place.string(), kJobDirVariable));
  }
  return place;
}

std::string job_key(const fs::path& place, const RunSettings& settings) {
  const bool own_collectors = settings.profile && settings.collectors.empty();
  if (const std::string file = variable(kKeyFileVariable); !file.empty() && !own_collectors)
    return read_key_file(file);
  if (!fs::exists(place / "key")) put_file(place / "key", random_key(), IfPresent::keep);
  await_file(place / "key", kShowLimit);
  return read_key_file(place / "key");
}

RunSettings job_settings(const Rank& rank) {
  RunSettings settings = rank_settings(rank.one_machine);
  if (!settings.profile || (settings.collectors.empty() && !settings.store.empty()))
    return settings;
  if (settings.collectors.empty()) {
    settings.profile = false;
    if (rank.index == 0) {
      std::fputs(
          "lastin: not recording; put `lastin run --` before srun or mpirun, or set LASTIN_STORE\n",
          stderr);
    }
  } else if (variable(kKeyFileVariable).empty()) {
    throw BadInput("LASTIN_COLLECTORS is set without a key; set LASTIN_KEY_FILE too");
  }
  return settings;
}

// Meanwhile, children may run wherever this thread or its launcher may, so that no one rank pays.
class WiderCores {
 public:
  WiderCores() { launchers_cores().take(); }
  ~WiderCores() { own_.take(); }
  WiderCores(const WiderCores&) = delete;
  WiderCores& operator=(const WiderCores&) = delete;

 private:
  Cores own_ = Cores::of(0);
};

Membership join_job(const Rank& rank) {
  RunSettings settings = job_settings(rank);
  const Deadline deadline =
      std::chrono::steady_clock::now() + std::chrono::nanoseconds(settings.node_timeout_ns);
  const fs::path place = make_meeting_place(rank);
  std::string key = job_key(place, settings);
  Fd socket = bind_job_socket(SOCK_DGRAM, settings, rank.one_machine);

  const Rendezvous::Party self{"rank", rank.index, rank.count};
  Fd listener;
  if (self.has_children()) {
    listener = bind_job_socket(SOCK_STREAM, settings, rank.one_machine);
    put_file(place / std::to_string(self.index), to_string(address_of(listener)));
  }
  const auto find_parent = [&]() -> std::optional<sockaddr_in> {
    const std::string address = get_file(place / std::to_string(self.parent()));
    return address.empty() ? std::nullopt : std::optional(resolve(address));
  };
  Rendezvous ranks(self, key, std::move(listener), find_parent, deadline);
  // By now every rank has found its parent, and none has gone on to the job's next program.
  if (std::error_code ignored; rank.index == 0) fs::remove_all(place, ignored);

  JobCollectors collectors(
      settings, [&] { return bind_job_socket(SOCK_STREAM, settings, rank.one_machine); });
  const auto approve = [&](const AddressTable& agreed) { publish_run(agreed.run); };
  AddressTable table = agree_on_addresses(
      ranks, {host_name(), {address_of(socket)}, hash_name(rank.job), &collectors}, settings,
      new_run(variable(kRunVariable)), approve, deadline);
  if (rank.index == 0 && !table.collectors.empty()) publish_run(table.run, table.collectors);
  const WiderCores for_collectors;
  collectors.start(table.collectors, table.run.id, key, settings);
  collectors.pass_on_messages();
  collectors.take_lifeline().release();  // It closes when this process ends.
  Membership own{NodeId{rank.index}, std::move(table.run), std::move(table.addresses),
                 socket.release(),   std::move(key),       std::move(settings)};
  if (own.settings.profile) own.hold = std::make_shared<Fd>(hold_run(own.run.id));
  return own;
}

}  // namespace

Membership join_run() {
  if (auto membership = BootstrapDescriptors::use()) return std::move(*membership);
  if (const auto rank = launched_rank()) return join_job(*rank);
  throw BadInput(
      "this program is a node of a run; start it with `lastin run -n N --`, srun or mpirun");
}

}  // namespace lastin
