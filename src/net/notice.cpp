#include "net/notice.h"

#include <sys/socket.h>

#include "net/fd.h"
#include "net/signer.h"
#include "record/bytes.h"

namespace lastin {
namespace {

// Where a node's datagram has its version.
constexpr char kNoticeMark = 0;

}  // namespace

void send_exit_notice(std::string_view key, RunId run, std::span<const sockaddr_in> survivors,
                      NodeId dead, std::string_view how) {
  ByteWriter out;
  out.u8(kNoticeMark);
  out.fixed(dead);
  out.bytes(how);
  out.fixed(Signer(key, run).sign(out.view()));
  const Fd sender(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  for (const sockaddr_in& survivor : survivors) {
    sendto(sender.get(), out.view().data(), out.size(), MSG_DONTWAIT,
           reinterpret_cast<const sockaddr*>(&survivor), sizeof survivor);
  }
}

std::optional<ExitNotice> decode_exit_notice(std::string_view bytes) {
  if (bytes.size() <= sizeof(NodeId) || bytes.front() != kNoticeMark) return std::nullopt;
  ByteReader in(bytes.substr(1));
  return ExitNotice{in.fixed<NodeId>(), in.rest()};
}

}  // namespace lastin
