#include "job/launch/placement.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <limits>
#include <set>

#include "base/error.h"
#include "net/address.h"

namespace lastin {
namespace {

// For the launcher's links, pipes and collectors.
constexpr rlim_t kSpareFiles = 64;

void allow_open_files(std::uint32_t nodes) {
  const rlim_t needed = nodes + kSpareFiles;
  rlimit limit{};
  checked(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  if (limit.rlim_max < needed) {
    throw BadInput(fmt::format(
        "{} nodes need {} open files, but the limit is {}; raise it with `ulimit -n {}`", nodes,
        needed, limit.rlim_max, needed));
  }
  limit.rlim_cur = std::max(limit.rlim_cur, needed);
  checked(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
}

}  // namespace

Placement::Placement(PlacementOptions options, std::uint32_t nodes,
                     const RecordingOptions& recording)
    : options_(std::move(options)),
      nodes_(nodes),
      party_{"host", options_.host_index,
             std::max(1U, static_cast<std::uint32_t>(options_.hosts.size()))} {
  check(recording);
  asked_to_profile_ = recording.settings.profile;
  settings_hash_ = hash_of_shared_settings(recording.settings);
  const std::uint32_t count = local_nodes().last - local_nodes().first + 1;
  allow_open_files(count);
  if (options_.first_port != 0 &&
      options_.first_port + count - 1 > std::numeric_limits<std::uint16_t>::max()) {
    throw BadInput(fmt::format("{} ports do not fit from {} on; give a lower --port", count,
                               options_.first_port));
  }

  sockaddr_in address = own_address();
  if (party_.has_children()) {
    listener_ = bind_socket(SOCK_STREAM, address,
                            "check --host-index, or give another HOST:PORT in --hosts");
  }
  const RunSettings site = party_.count > 1 ? recording.settings : RunSettings();
  ports_ = site.ports;
  if (!site.network.text().empty()) address = site.network.own_address();
  for (std::uint32_t i = 0; i < count; ++i) {
    address.sin_port = htons(options_.first_port == 0 ? 0 : options_.first_port + i);
    sockets_.push_back(ports_.bind(
        SOCK_DGRAM, address,
        options_.hosts.empty() ? "give another --port" : "check --host-index and --port"));
  }
}

void Placement::check(const RecordingOptions& recording) const {
  if (party_.index >= party_.count) {
    throw BadInput(
        fmt::format("--host-index is {}; give one from 0 to {}", party_.index, party_.count - 1));
  }
  if (party_.count == 1) return;
  if (nodes_ < party_.count) {
    throw BadInput(
        fmt::format("{} nodes cannot cover {} hosts; give fewer --hosts", nodes_, party_.count));
  }
  if (std::set(options_.hosts.begin(), options_.hosts.end()).size() != party_.count) {
    throw BadInput("--hosts names a machine twice; give each entry its own HOST:PORT");
  }
  if (recording.store.key_file.empty()) {
    throw BadInput(
        "the hosts of a run need a shared secret; give --key-file, with a --store that they share "
        "or with --collectors");
  }
}

NodeRange Placement::nodes_of(std::uint32_t host) const {
  const auto first_of = [&](std::uint64_t index) {
    return static_cast<std::uint32_t>(index * nodes_ / party_.count);
  };
  return {first_of(host), first_of(host + 1) - 1};
}

sockaddr_in Placement::address_of_host(std::uint32_t host) const {
  return resolve(options_.hosts[host], kDefaultLauncherPort);
}

sockaddr_in Placement::own_address() const {
  if (party_.count == 1) return loopback();
  const sockaddr_in own = address_of_host(party_.index);
  const sockaddr_in next = address_of_host((party_.index + 1) % party_.count);
  return is_loopback(next) ? own : outward(own, {next.sin_addr.s_addr});
}

Offer Placement::offer(std::uint64_t job_hash, JobCollectors& collectors,
                       const RunSettings& settings) const {
  Offer offer{party_.count == 1 ? host_name() : options_.hosts[party_.index],
              {},
              job_hash ^ nodes_ ^ settings_hash_,
              &collectors,
              asked_to_profile_ && !settings.profile};
  for (const Fd& socket : sockets_) offer.addresses.push_back(address_of(socket));
  return offer;
}

Fd Placement::listen() const {
  sockaddr_in address = address_of(sockets_.front());
  address.sin_port = 0;
  return ports_.bind(SOCK_STREAM, address, "check --host-index");
}

Rendezvous Placement::meet(std::string_view key, Deadline deadline) {
  return {party_, key, std::move(listener_), [&] { return address_of_host(party_.parent()); },
          deadline};
}

}  // namespace lastin
