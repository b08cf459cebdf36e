// Which user is at the other end of a TCP connection within this machine.
#pragma once

#include "os/fd.h"

namespace lastin::serve {

// It opens what it needs at once, since a burst of clients can take every descriptor.
class PeerUsers {
 public:
  PeerUsers();

  // True only if the kernel says that a process of this one's user holds the other end of `socket`.
  // The ssh server makes a tunnel's connections as the user who logged in. Root is no exception,
  // since a proxy that runs as root connects for anyone. For one thread at a time.
  [[nodiscard]] bool is_own(int socket) const;

 private:
  bool ambiguous_;
  Fd kernel_;
};

}  // namespace lastin::serve
