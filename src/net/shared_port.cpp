#include "net/shared_port.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/bytes.h"
#include "net/sodium.h"

namespace lastin {
namespace {

// Where a node's datagram has its version.
constexpr std::uint8_t kOfferMark = 255;

struct RingOffer {
  ClockId clock;
  std::uint64_t token;
  NodeId from;
  NodeId to;
  std::uint64_t ring;
  pid_t process;
  int descriptor;
};

// Never zero, which a ring has until it is offered.
std::uint64_t ends_of(NodeId reader, NodeId writer) {
  return (std::uint64_t{raw(reader)} << 32 | raw(writer)) + 1;
}

std::string inbox_name(std::uint64_t token) { return fmt::format("lastin-inbox-{:x}", token); }

}  // namespace

void SharedPort::open_inbox() {
  if (clock_id_ == ClockId::own) return;
  token_ = random_value<std::uint64_t>();
  Fd file = create_shared_file(inbox_name(token_), sizeof(Inbox));
  inbox_ = map_shared_file<Inbox>(file);
  if (!inbox_) return;
  inbox_->signals = kAsleep;
  file_ = std::move(file);
  buffer_ = std::make_unique_for_overwrite<DatagramReader::Buffer>();
  // So that an offer made while a ring is being read does not move its reader.
  readers_.reserve(kRings);
}

std::string SharedPort::offer(NodeId peer) {
  if (!inbox_ || offered_.size() == kRings || std::ranges::count(offered_, peer) > 0) return "";
  const std::size_t ring = offered_.size();
  offered_.push_back(peer);
  inbox_->ends[ring] = ends_of(self_, peer);
  readers_.emplace_back(inbox_->rings[ring]);
  ByteWriter out;
  out.u8(kOfferMark);
  out.fixed(RingOffer{clock_id_, token_, self_, peer, ring, getpid(), file_.get()});
  return out.str();
}

bool SharedPort::on_offer(std::string_view packet) {
  if (packet.size() != 1 + sizeof(RingOffer)) return false;
  ByteReader in(packet);
  if (in.u8() != kOfferMark) return false;
  const auto offer = in.fixed<RingOffer>();
  if (offer.to != self_ || clock_id_ == ClockId::own || offer.clock != clock_id_ ||
      offer.ring >= kRings || links_.contains(offer.from)) {
    return true;
  }
  // In another container those numbers could be of any file.
  const std::string path = fmt::format("/proc/{}/fd/{}", offer.process, offer.descriptor);
  // Any other ring would swallow this node's datagrams, and their resends too.
  if (auto inbox = map_shared_file<Inbox>(open_shared_file(path, inbox_name(offer.token)));
      inbox && inbox->ends[offer.ring] == ends_of(offer.from, self_)) {
    const DatagramWriter writer(inbox->rings[offer.ring]);
    links_.emplace(offer.from, Link{std::move(inbox), writer, std::uint64_t{1} << offer.ring});
  }
  return true;
}

SharedPort::Link* SharedPort::awake(NodeId to) {
  const auto found = links_.find(to);
  if (found == links_.end()) return nullptr;
  Link& link = found->second;
  return (link.inbox->signals.load(std::memory_order_relaxed) & kAsleep) == 0 ? &link : nullptr;
}

}  // namespace lastin
