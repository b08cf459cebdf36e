// Which user is at the other end of a TCP connection within this machine.
#pragma once

namespace lastin::serve {

// True only if the kernel says that a process of this one's user holds the other end of `socket`.
// The ssh server makes a tunnel's connections as the user who logged in. Root is no exception,
// since a proxy that runs as root connects for anyone.
bool peer_is_own_user(int socket);

}  // namespace lastin::serve
