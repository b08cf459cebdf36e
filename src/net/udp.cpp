#include "net/udp.h"

#include <linux/filter.h>
#include <linux/net_tstamp.h>

#include <algorithm>
#include <cstring>

#include "net/address.h"

namespace lastin {
namespace {

// The kernel grants no more than its own limits, and a full buffer only costs a resend.
constexpr int kBufferBytes = 4 << 20;
// A stamp that has not come by then never will: its packet was dropped, or the driver gives none.
constexpr Nanos kStampPatienceNs = 50 * kMilli;

void set_option(const Fd& socket, int name, int value) {
  checked(setsockopt(socket.get(), SOL_SOCKET, name, &value, sizeof value), "setsockopt");
}

}  // namespace

UdpPort::UdpPort(Fd socket, const Signer& signer, const MachineClock& clock, bool stamps)
    : socket_(std::move(socket)),
      signer_(signer),
      clock_(clock),
      stamps_(stamps),
      inbox_(std::make_unique_for_overwrite<Inbox>()),
      emptied_(clock.reading()) {
  sockaddr_in own = address_of(socket_);
  own.sin_port = 0;
  sender_ = bind_socket(SOCK_DGRAM, own, "free some UDP ports");
  set_option(socket_, SO_RCVBUF, kBufferBytes);
  set_option(sender_, SO_SNDBUF, kBufferBytes);
  if (stamps_) {
    set_option(socket_, SO_TIMESTAMPING, SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE);
    set_option(sender_, SO_TIMESTAMPING, SOF_TIMESTAMPING_SOFTWARE);
    // Strangers' datagrams would otherwise fill the buffer that the stamps come back in.
    sock_filter drop_all{BPF_RET | BPF_K};
    const sock_fprog filter{1, &drop_all};
    checked(setsockopt(sender_.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter),
            "setsockopt");
  }
  for (std::size_t i = 0; i < kBatch; ++i) {
    inbox_->parts[i] = {inbox_->packets[i].data(), kPacketBytes};
    inbox_->headers[i] = {{.msg_iov = &inbox_->parts[i],
                           .msg_iovlen = 1,
                           .msg_control = &inbox_->controls[i],
                           .msg_controllen = sizeof(Control)}};
  }
  const cmsghdr request{CMSG_LEN(sizeof(std::uint32_t)), SOL_SOCKET, SO_TIMESTAMPING};
  const std::uint32_t flags = SOF_TIMESTAMPING_TX_SOFTWARE;
  std::memcpy(stamp_request_.bytes.data(), &request, sizeof request);
  std::memcpy(stamp_request_.bytes.data() + CMSG_LEN(0), &flags, sizeof flags);
}

std::size_t UdpPort::read_batch(int descriptor, int flags) {
  for (mmsghdr& header : inbox_->headers) header.msg_hdr.msg_controllen = sizeof(Control);
  const int count =
      recvmmsg(descriptor, inbox_->headers.data(), kBatch, flags | MSG_DONTWAIT, nullptr);
  return static_cast<std::size_t>(std::max(count, 0));
}

std::string_view UdpPort::packet(std::size_t index) const {
  return {inbox_->packets[index].data(), inbox_->headers[index].msg_len};
}

std::optional<WallTime> UdpPort::stamp_of(std::size_t index) const {
  msghdr& header = inbox_->headers[index].msg_hdr;
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_TIMESTAMPING) continue;
    timespec software{};  // The first of three.
    std::memcpy(&software, CMSG_DATA(item), sizeof software);
    if (software.tv_sec != 0) return clock_.wall(software);
  }
  return std::nullopt;
}

std::span<const UdpPort::Received> UdpPort::receive() {
  const std::size_t count = read_batch(socket_.get(), 0);
  drained_ = count < kBatch;
  received_.clear();
  if (count == 0) return {};
  ClockReading now;
  if (stamps_) {
    now = clock_.reading();
  } else {
    now.local.latest = clock_.now();
  }
  for (std::size_t i = 0; i < count; ++i) {
    const std::optional<std::string_view> bytes = signer_.verify(packet(i));
    if (!bytes) continue;
    // The kernel starts stamping a little after it is asked to.
    const std::optional<WallTime> stamp = stamp_of(i);
    const LocalTime previous =
        received_.empty() ? emptied_.local.earliest : received_.back().stamp.estimate;
    received_.push_back({*bytes, stamp ? place_stamp(*stamp, emptied_, now, previous)
                                       : Stamp::exactly(now.local.latest)});
  }
  if (drained_) emptied_ = now;
  return received_;
}

void UdpPort::queue(NodeId to, const sockaddr_in& address, std::string_view bytes,
                    std::uint64_t number) {
  const Signature signature = signer_.sign(bytes);
  queued_.push_back({address, outgoing_.size(), bytes.size() + signature.size(), number != 0});
  outgoing_.bytes(bytes);
  outgoing_.fixed(signature);
  if (number != 0) awaited_.push_back({to, number, signature, clock_.reading()});
}

std::span<const UdpPort::Departed> UdpPort::send() {
  departed_.clear();
  if (queued_.empty()) return {};
  parts_.resize(queued_.size());
  headers_.resize(queued_.size());
  for (std::size_t i = 0; i < queued_.size(); ++i) {
    Queued& one = queued_[i];
    // NOLINTNEXTLINE(*-const-cast): iovec has no const form.
    parts_[i] = {const_cast<char*>(outgoing_.view().data()) + one.begin, one.size};
    headers_[i] = {{&one.address, sizeof one.address, &parts_[i], 1,
                    one.stamped ? &stamp_request_ : nullptr,
                    one.stamped ? CMSG_SPACE(sizeof(std::uint32_t)) : 0}};
  }
  // A datagram that the kernel refuses is as good as lost, and is sent again like one.
  for (std::size_t next = 0; next < headers_.size();) {
    const auto left = static_cast<unsigned>(headers_.size() - next);
    next += std::max(1, sendmmsg(sender_.get(), &headers_[next], left, MSG_DONTWAIT));
  }
  queued_.clear();
  outgoing_.clear();
  if (!awaited_.empty()) collect_stamps();
  return departed_;
}

// Each stamp comes with a copy of its packet, whose signature says which one it was. The kernel's
// own numbering would be cheaper, but can slip when a send fails.
void UdpPort::collect_stamps() {
  for (std::size_t count = kBatch; count == kBatch;) {
    count = read_batch(sender_.get(), MSG_ERRQUEUE);
    const ClockReading now = clock_.reading();
    for (std::size_t i = 0; i < count; ++i) {
      const auto sent = std::ranges::find_if(awaited_, [&](const Awaited& one) {
        return packet(i).ends_with({one.signature.data(), one.signature.size()});
      });
      const std::optional<WallTime> stamp = stamp_of(i);
      if (sent == awaited_.end() || !stamp) continue;
      departed_.push_back({sent->to, sent->number, place_stamp(*stamp, sent->before, now)});
      awaited_.erase(sent);
    }
    std::erase_if(awaited_, [&](const Awaited& one) {
      return now.local.latest - one.before.local.latest > kStampPatienceNs;
    });
  }
}

}  // namespace lastin
