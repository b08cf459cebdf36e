#include "store/collector/presence.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include "store/log/socket_channel.h"

namespace lastin {
namespace {

// For other hosts' processes to connect again, if they are still there.
constexpr Nanos kAfterLauncher = 3 * kSecond;
// A launcher that was never connected, or another agent, may yet say how the run ended.
constexpr Nanos kAfterWriters = 10 * kSecond;
// An answer that comes sooner may be from before the end of all the run's processes.
constexpr Nanos kPeersHaveSeenEnd = 1500 * kMilli;

bool comes_straight_from(std::uint64_t origin, int socket) {
  sockaddr_in peer{};
  socklen_t size = sizeof peer;
  return getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
         origin == as_origin(peer);
}

bool was_closed_in_good_order(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_state == TCP_CLOSE_WAIT;
}

}  // namespace

std::shared_ptr<void> Presence::enter(const Heartbeat& heartbeat, int socket) {
  const bool straight = comes_straight_from(heartbeat.origin(), socket);
  const auto leave = [this, socket, straight, node = heartbeat.node](Run* run) {
    const std::lock_guard lock(mutex_);
    --run->connections;
    run->left_at = SocketChannel::steady_now();
    if (straight && was_closed_in_good_order(socket)) run->ended.insert(node);
  };
  std::unique_lock lock(mutex_);
  Run& run = runs_[heartbeat.run];
  ++run.connections;
  if (heartbeat.node != kLauncher) run.ended.erase(heartbeat.node);
  lock.unlock();
  return std::shared_ptr<Run>(&run, leave);
}

std::vector<RunId> Presence::connected_runs() const {
  std::vector<RunId> found;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, run] : runs_) {
    if (run.connections > 0) found.push_back(id);
  }
  return found;
}

void Presence::note_connected_elsewhere(RunId run, LocalTime now) {
  const std::lock_guard lock(mutex_);
  const auto found = runs_.find(run);
  if (found == runs_.end() || found->second.connections > 0) return;
  if (now - found->second.left_at >= kPeersHaveSeenEnd) runs_.erase(found);
}

std::map<RunId, std::set<NodeId>> Presence::take_deserted(LocalTime now) {
  std::map<RunId, std::set<NodeId>> found;
  const std::lock_guard lock(mutex_);
  std::erase_if(runs_, [&](const auto& entry) {
    const auto& [id, run] = entry;
    const Nanos quiet_ns = run.ended.contains(kLauncher) ? kAfterLauncher : kAfterWriters;
    if (run.connections > 0 || now - run.left_at < quiet_ns) return false;
    found.emplace(id, run.ended);
    return true;
  });
  return found;
}

}  // namespace lastin
