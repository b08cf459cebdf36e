#include "net/connected_sockets.h"

#include <sys/socket.h>

#include "net/address.h"

namespace lastin {

ConnectedSockets::ConnectedSockets(const Fd& sender, int buffer_bytes)
    : own_(address_of(sender)), buffer_bytes_(buffer_bytes) {
  set_socket_option(sender, SO_REUSEADDR, 1);
}

Fd ConnectedSockets::open(const sockaddr_in& address) const {
  Fd connected(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!connected) return {};
  set_socket_option(connected, SO_REUSEADDR, 1);
  set_socket_option(connected, SO_SNDBUF, buffer_bytes_);
  if (bind(connected.get(), reinterpret_cast<const sockaddr*>(&own_), sizeof own_) != 0 ||
      connect(connected.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
    return {};
  }
  return connected;
}

int ConnectedSockets::to(NodeId peer, const sockaddr_in& address) {
  auto connected = sockets_.find(peer);
  if (connected == sockets_.end()) {
    if (sockets_.size() == kMost) return -1;
    connected = sockets_.emplace(peer, open(address)).first;
  }
  return connected->second.get();
}

}  // namespace lastin
