// Connected sockets to a node's first few peers. Sending on one spares the kernel its route lookup.
// They all share the port of the node's unconnected sender, so that a peer's datagrams are one flow
// whichever socket sends them, and no more ports are used up.
#pragma once

#include <netinet/in.h>

#include <string_view>
#include <unordered_map>

#include "base/ids.h"
#include "os/fd.h"

namespace lastin {

class ConnectedSockets {
 public:
  // Enough for a node's tree and its neighbours, and few beside the application's own files.
  static constexpr std::size_t kMost = 32;

  ConnectedSockets(const Fd& sender, int buffer_bytes);

  // False if the packet has not been sent, and should go by the unconnected sender.
  bool send(NodeId to, const sockaddr_in& address, std::string_view packet);

 private:
  [[nodiscard]] Fd open(const sockaddr_in& address) const;

  sockaddr_in own_;
  int buffer_bytes_;
  std::unordered_map<NodeId, Fd> sockets_;  // Not open if that failed, as when files ran out.
};

}  // namespace lastin
