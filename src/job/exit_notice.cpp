#include "job/exit_notice.h"

#include <sys/socket.h>

#include "base/bytes.h"
#include "net/signer.h"
#include "os/fd.h"

namespace lastin {
namespace {

// Where a node's datagram has its version.
constexpr char kNoticeMark = 0;

}  // namespace

void send_exit_notice(std::string_view key, RunId run, std::span<const sockaddr_in> survivors,
                      const ExitNotice& notice) {
  ByteWriter out;
  out.u8(kNoticeMark);
  notice.reason.encode(out);
  out.u8(notice.clean ? 1 : 0);
  out.fixed(Signer(key, run).sign(out.view()));
  const Fd sender(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  for (const sockaddr_in& survivor : survivors) {
    sendto(sender.get(), out.view().data(), out.size(), MSG_DONTWAIT,
           reinterpret_cast<const sockaddr*>(&survivor), sizeof survivor);
  }
}

std::optional<ExitNotice> decode_exit_notice(std::string_view bytes) try {
  if (!bytes.starts_with(kNoticeMark)) return std::nullopt;
  ByteReader in(bytes.substr(1));
  return ExitNotice{FailureReason::decode(in), !in.done() && in.u8() != 0};
} catch (const Malformed&) {
  return std::nullopt;
}

}  // namespace lastin
