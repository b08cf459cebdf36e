#include "serve/peer.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>
#include <fstream>
#include <optional>
#include <span>

namespace lastin::serve {
namespace {

template <class Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

void copy_address(const SocketAddress& address, std::span<__be32> host, __be16& port) {
  if (address.any.sa_family == AF_INET) {
    host[0] = address.v4.sin_addr.s_addr;
    port = address.v4.sin_port;
  } else {
    std::memcpy(host.data(), &address.v6.sin6_addr, host.size_bytes());
    port = address.v6.sin6_port;
  }
}

// The kernel's entry for the socket whose addresses mirror this one's. See sock_diag(7).
std::optional<inet_diag_msg> other_end(const Fd& kernel, int socket) {
  SocketAddress here{};
  SocketAddress there{};
  socklen_t size = sizeof(SocketAddress);
  if (getsockname(socket, &here.any, &size) != 0 || getpeername(socket, &there.any, &size) != 0) {
    return std::nullopt;
  }
  NetlinkMessage<inet_diag_req_v2> question{
      {.nlmsg_len = sizeof question,
       .nlmsg_type = SOCK_DIAG_BY_FAMILY,
       .nlmsg_flags = NLM_F_REQUEST},
      {.sdiag_family = static_cast<__u8>(here.any.sa_family),
       .sdiag_protocol = IPPROTO_TCP,
       .id = {.idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  inet_diag_sockid& id = question.body.id;
  copy_address(there, id.idiag_src, id.idiag_sport);
  copy_address(here, id.idiag_dst, id.idiag_dport);

  NetlinkMessage<inet_diag_msg> reply{};
  if (send(kernel.get(), &question, sizeof question, 0) < 0 ||
      recv(kernel.get(), &reply, sizeof reply, MSG_DONTWAIT) != sizeof reply ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return reply.body;
}

// In a user namespace, all the users that it does not map appear under one id.
bool stands_for_unmapped_users(uid_t user) {
  uid_t overflow = 65'534;
  std::ifstream("/proc/sys/kernel/overflowuid") >> overflow;
  std::uint64_t first = 0;
  std::uint64_t mapped = 0;
  std::ifstream("/proc/self/uid_map") >> first >> first >> mapped;
  return user == overflow && mapped != UINT32_MAX;
}

}  // namespace

PeerUsers::PeerUsers()
    : ambiguous_(stands_for_unmapped_users(geteuid())),
      kernel_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)) {}

bool PeerUsers::is_own(int socket) const {
  const auto peer = other_end(kernel_, socket);
  // With no such connection the kernel gives whatever listens on that port. A socket that has been
  // closed has no inode, and reads as root's.
  return peer && peer->idiag_state != TCP_LISTEN && peer->idiag_inode != 0 &&
         peer->idiag_uid == geteuid() && !ambiguous_;
}

}  // namespace lastin::serve
