// Connected sockets to a node's first few peers. Sending on one spares the kernel its route lookup.
// They all share the port of the node's unconnected sender, so that a peer's datagrams are one flow
// whichever socket sends them, and no more ports are used up.
#pragma once

#include <netinet/in.h>

#include "base/hot_heap.h"
#include "base/ids.h"
#include "os/fd.h"

namespace lastin {

class ConnectedSockets {
 public:
  // Enough for a node's tree and its neighbours, and few beside the application's own files.
  static constexpr std::size_t kMost = 32;

  ConnectedSockets(const Fd& sender, int buffer_bytes);

  // Negative if that peer has none, and is for the unconnected sender.
  int to(NodeId peer, const sockaddr_in& address);

 private:
  [[nodiscard]] Fd open(const sockaddr_in& address) const;

  sockaddr_in own_;
  int buffer_bytes_;
  HotHashMap<NodeId, Fd> sockets_;  // Not open if that failed, as when files ran out.
};

}  // namespace lastin
