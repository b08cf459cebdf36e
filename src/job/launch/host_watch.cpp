#include "job/launch/host_watch.h"

#include <fmt/format.h>
#include <sys/socket.h>

namespace lastin {
namespace {

constexpr std::chrono::seconds kSayBusyEvery{1};

}  // namespace

void HostWatch::tick() {
  for (const auto& [host, news] : hosts_.take_news()) {
    ByteReader in(news);
    const bool from_parent = host < hosts_.self().index;
    if (news.empty()) {
      if (!from_parent) busy_below_at_ = Deadline::clock::now();
    } else if (const Termination told{in.u8(), std::string(in.text())}; in.u8() != 0) {
      settle(told);
    } else if (told.status != 0) {
      if (!in.done()) notifier_.heard_of(FailureReason::decode(in));
      announce(told);
    } else {
      ended_well_.insert(host);
      tell_gone(host, "exited with status 0");
      if (from_parent) say_busy_at_ = Deadline::clock::now() + kSayBusyEvery;
    }
  }
  say_busy_if_due();
  for (const std::uint32_t host : hosts_.unlinked()) {
    if (lost_a_host_ || ended_well_.contains(host) || !refuses_datagrams(host)) continue;
    lost_a_host_ = true;
    tell_gone(host, fmt::format("is gone, with the launcher of host {}", host));
  }
  // It may have ended well after its link was lost. The nodes know.
  if (lost_a_host_ && !failure_ && notifier_.nodes_have_failed())
    announce({1, notifier_.sentence()});
}

void HostWatch::announce(const Termination& ending) {
  if (failure_) return;
  if (ending.status != 0) failure_ = ending;
  tell(ending, false);
}

void HostWatch::settle(const Termination& ending) {
  if (settled_ && (settled_->status != 0 || ending.status == 0)) return;
  settled_ = ending;
  tell(ending, true);
}

bool HostWatch::awaits_settling() const {
  if (settled_ || lost_a_host_) return false;
  NodeSet awaited = notifier_.failed_nodes();
  const auto leave_out = [&](std::uint32_t host) {
    const NodeRange nodes = placement_.nodes_of(host);
    awaited = awaited.without(NodeSet::of_range(NodeId{nodes.first}, NodeId{nodes.last}));
  };
  leave_out(hosts_.self().index);
  for (const std::uint32_t host : ended_well_) leave_out(host);
  return !awaited.empty();
}

void HostWatch::tell(const Termination& ending, bool settles) {
  ByteWriter out;
  out.u8(static_cast<std::uint8_t>(ending.status));
  out.text(ending.how);
  out.u8(settles ? 1 : 0);
  if (!notifier_.failure().empty()) notifier_.failure().encode(out);
  hosts_.tell_neighbours(out.str());
}

void HostWatch::say_busy_if_due() {
  if (failure_ || Deadline::clock::now() < say_busy_at_) return;
  say_busy_at_ = Deadline::clock::now() + kSayBusyEvery;
  hosts_.tell_neighbours("");
}

void HostWatch::tell_gone(std::uint32_t host, std::string_view how) {
  const NodeRange gone = placement_.nodes_of(host);
  notifier_.left(NodeSet::of_range(NodeId{gone.first}, NodeId{gone.last}), how);
}

// Nodes pass over an empty datagram. A kernel's refusal of one fails the next call.
bool HostWatch::refuses_datagrams(std::uint32_t host) {
  Fd& probe = probes_[host];
  if (!probe) {
    const sockaddr_in& node = table_.addresses[placement_.nodes_of(host).first];
    probe = Fd(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    if (connect(probe.get(), reinterpret_cast<const sockaddr*>(&node), sizeof node) != 0) {
      probe = Fd();
    }
  }
  return send(probe.get(), "", 0, MSG_DONTWAIT) < 0 && errno == ECONNREFUSED;
}

}  // namespace lastin
