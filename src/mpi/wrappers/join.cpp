#include "mpi/wrappers/join.h"

#include <fmt/format.h>
#include <mpi.h>
#include <sys/socket.h>

#include <fstream>
#include <numeric>

#include "mpi/wrappers/session.h"
#include "net/address.h"
#include "net/environment.h"
#include "net/key.h"

namespace lastin::mpi {
namespace {

class WorldParties final : public Parties {
 public:
  WorldParties() {
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    PMPI_Comm_size(MPI_COMM_WORLD, &size_);
    self_ = {"rank", static_cast<std::uint32_t>(rank_), static_cast<std::uint32_t>(size_)};
  }

  [[nodiscard]] const Party& self() const override { return self_; }

  std::map<std::uint32_t, std::string> gather(std::string mine, Deadline /*deadline*/) override {
    const int length = static_cast<int>(mine.size());
    std::vector<int> lengths(size_);
    PMPI_Gather(&length, 1, MPI_INT, lengths.data(), 1, MPI_INT, 0, MPI_COMM_WORLD);
    std::vector<int> places(size_);
    std::exclusive_scan(lengths.begin(), lengths.end(), places.begin(), 0);
    std::string all(places.back() + lengths.back(), '\0');
    PMPI_Gatherv(mine.data(), length, MPI_BYTE, all.data(), lengths.data(), places.data(), MPI_BYTE,
                 0, MPI_COMM_WORLD);
    std::map<std::uint32_t, std::string> entries;
    for (int i = 0; rank_ == 0 && i < size_; ++i) entries[i] = all.substr(places[i], lengths[i]);
    return entries;
  }

  std::string broadcast(std::string message, Deadline /*deadline*/) override {
    int length = static_cast<int>(message.size());
    PMPI_Bcast(&length, 1, MPI_INT, 0, MPI_COMM_WORLD);
    message.resize(length);
    PMPI_Bcast(message.data(), length, MPI_BYTE, 0, MPI_COMM_WORLD);
    return message;
  }

  // The ranks that are on this machine, and in this rank's namespace of the given kind.
  [[nodiscard]] NodeSet sharing(const std::string& kind) const {
    std::string boot;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
    std::error_code none;
    const std::uint64_t mine = hash_name(
        boot + host_name() + std::filesystem::read_symlink("/proc/self/ns/" + kind, none).string());
    std::vector<std::uint64_t> all(size_);
    PMPI_Allgather(&mine, 1, MPI_UINT64_T, all.data(), 1, MPI_UINT64_T, MPI_COMM_WORLD);
    NodeSet same;
    for (std::uint32_t i = 0; i < self_.count; ++i) {
      if (all[i] == mine) same.add(NodeId{i});
    }
    return same;
  }

  // The lowest rank for which `condition` holds.
  [[nodiscard]] std::optional<std::uint32_t> first_with(bool condition) const {
    int first = condition ? rank_ : size_;
    PMPI_Allreduce(MPI_IN_PLACE, &first, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
    return first < size_ ? std::optional<std::uint32_t>(first) : std::nullopt;
  }

 private:
  int rank_ = 0;
  int size_ = 0;
  Party self_{};
};

struct Preparation {
  RunSettings settings;
  RunInfo run;
  std::string key;
  Fd socket;
};

Preparation prepare(bool one_machine) {
  Preparation ready{settings_from_environment(), new_run(variable(kRunVariable))};
  if (!ready.settings.profile) return ready;
  if (ready.settings.collectors.empty() || variable(kKeyFileVariable).empty()) {
    throw BadInput(
        "set LASTIN_COLLECTORS and LASTIN_KEY_FILE, or put `lastin mpi --` before the launcher");
  }
  if (!one_machine && ready.settings.collectors.front().starts_with("127.")) {
    throw BadInput("a run over several machines cannot use loopback collectors; give --collectors");
  }
  ready.key = read_key_file(variable(kKeyFileVariable));
  ready.socket = bind_socket(SOCK_DGRAM, rank_address(one_machine),
                             "set LASTIN_LISTEN to an address of this machine");
  return ready;
}

}  // namespace

std::optional<std::pair<Membership, World>> join_world() {
  WorldParties ranks;
  const NodeId self{ranks.self().index};
  const auto refuse = [&](std::uint32_t speaker, std::string_view why) {
    if (raw(self) == speaker && !why.empty()) {
      fmt::print(stderr, "lastin: not recording: rank {}: {}\n", speaker, why);
    }
    return std::nullopt;
  };
  const bool one_machine = ranks.sharing("net").size() == ranks.self().count;
  NodeSet same_clock = ranks.sharing("time");

  Preparation ready;
  std::string problem;
  try {
    ready = prepare(one_machine);
  } catch (const std::exception& error) {
    problem = error.what();
  }
  if (const auto unable = ranks.first_with(!ready.socket)) return refuse(*unable, problem);
  try {
    Roster roster = agree_on_roster(ranks, {host_name(), {address_of(ready.socket)}},
                                    ready.settings, std::move(ready.run),
                                    [](const Roster& agreed) { publish_run(agreed.run); }, {});
    PMPI_Barrier(MPI_COMM_WORLD);  // So that all count time from about the same moment.
    return std::pair(Membership{self, std::move(roster.run), std::move(roster.addresses),
                                ready.socket.release(), ready.key, std::move(ready.settings)},
                     World{handle_of(MPI_COMM_WORLD), raw_now(), std::move(same_clock)});
  } catch (const BadInput& error) {
    return refuse(0, error.what());
  }
}

}  // namespace lastin::mpi
