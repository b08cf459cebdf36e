#include "cli/doctor/link_test.h"

#include <poll.h>

#include "job/membership.h"
#include "net/address.h"
#include "net/mesh.h"
#include "net/udp.h"

namespace lastin::cli {
namespace {

constexpr std::uint32_t kNeighboursEachWay = 8;
// A bracket is at its usual width after a second or so.
constexpr std::size_t kMessages = 80;
constexpr Nanos kMessageEveryNs = 25 * kMilli;
constexpr Nanos kLongestTestNs = 5 * kSecond;
constexpr Nanos kLastAnswersNs = 100 * kMilli;

RunInfo one_node_each(std::uint32_t hosts) {
  RunInfo run{.nodes = hosts};
  for (std::uint32_t i = 0; i < hosts; ++i) {
    run.hosts.push_back({std::to_string(i), NodeSet::of_range(NodeId{i}, NodeId{i})});
  }
  return run;
}

Fd start_call(const sockaddr_in& address) {
  Fd call(checked(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  const int result =
      connect(call.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  return result == 0 || errno == EINPROGRESS ? std::move(call) : Fd();
}

// Nobody accepts the call, so it is reset if the other host has ended its test.
bool got_through(const Fd& call) {
  pollfd done{call.get(), POLLOUT};
  int error = 0;
  socklen_t size = sizeof error;
  return poll(&done, 1, 0) == 1 &&
         getsockopt(call.get(), SOL_SOCKET, SO_ERROR, &error, &size) == 0 &&
         (error == 0 || error == ECONNRESET);
}

class LinkTest final : Wire, Mesh::Receiver {
 public:
  struct Link {
    sockaddr_in udp;
    Fd call;
    std::vector<Nanos> errors_ns;  // Of the time in each message that came.
  };

  LinkTest(const std::vector<Findings>& hosts, std::uint32_t self, Fd udp, std::string_view key)
      : layout_(one_node_each(hosts.size()), 0),
        port_(std::move(udp), Signer(key, RunId{}), clock_, true),
        mesh_({NodeId{self}, &layout_, 1, true, RunSettings().stamp_period_ns}, *this, *this) {
    const auto count = static_cast<std::uint32_t>(hosts.size());
    for (std::uint32_t other = 0; other < count; ++other) {
      const std::uint32_t ahead = (other + count - self) % count;
      if (ahead == 0 || std::min(ahead, count - ahead) > kNeighboursEachWay) continue;
      if (hosts[other].udp.empty()) continue;
      links[NodeId{other}] = {resolve(hosts[other].udp), start_call(resolve(hosts[other].tcp))};
      if (other < self) mesh_.watch(NodeId{other});
    }
  }

  void run() {
    LocalTime end = now() + kLongestTestNs;
    LocalTime due = now();
    for (std::size_t sent = 0; now() < end; wait(std::min(due, mesh_.next_timer()))) {
      if (now() < due) continue;
      due = now() + kMessageEveryNs;
      const bool more = sent++ < kMessages;
      bool done = !more;
      for (const auto& [peer, link] : links) {
        done = done && link.errors_ns.size() == kMessages && !mesh_.awaits(peer);
        ByteWriter& out = mesh_.compose(MessageType::samples);
        encode(now(), out);
        if (more) mesh_.send(peer, out.view());
      }
      if (done) end = std::min(end, now() + kLastAnswersNs);
    }
  }

  std::map<NodeId, Link> links;
  std::optional<bool> stamped_by_driver;

 private:
  void wait(LocalTime until) {
    mesh_.flush();
    for (const UdpPort::Departed& sent : port_.collect_stamps()) {
      stamped_by_driver = stamped_by_driver.value_or(false) || sent.by_driver;
      mesh_.on_transmit_stamp(sent.to, sent.number, sent.stamp);
    }
    pollfd readable{port_.descriptor(), POLLIN};
    poll(&readable, 1, static_cast<int>(std::max<Nanos>(until - now(), 0) / kMilli) + 1);
    for (const auto& [bytes, stamp] : port_.receive()) mesh_.on_datagram(bytes, stamp);
    while (mesh_.deliver_deferred()) continue;
    mesh_.on_timer(now());
  }

  LocalTime now() override { return clock_.now(); }
  void transmit(NodeId to, std::string_view datagram, std::uint64_t stamp) override {
    if (links.contains(to)) port_.send(to, links.at(to).udp, datagram, stamp);
  }
  void on_message(MessageType /*type*/, const Envelope& envelope, ByteReader& in) override {
    if (!links.contains(envelope.from)) return;
    const Stamp sent = envelope.bracket->to_local(decode_peer_time(in));
    links.at(envelope.from).errors_ns.push_back(sent.bounds.error_ns());
  }
  void on_broken(Lane /*lane*/, NodeId /*node*/, const std::string& /*how*/) override {}

  MachineClock clock_{{}};
  Layout layout_;
  UdpPort port_;
  Mesh mesh_;
};

// The median of the later half. Empty unless datagrams went both ways.
std::optional<Nanos> usual_error_ns(std::vector<Nanos> errors_ns) {
  const std::span later = std::span(errors_ns).subspan(errors_ns.size() / 2);
  std::ranges::sort(later);
  if (later.empty() || later.front() > kSecond) return std::nullopt;
  return later[later.size() / 2];
}

}  // namespace

void test_links(std::vector<Findings>& hosts, std::uint32_t self, Fd udp, std::string_view key) {
  LinkTest test(hosts, self, std::move(udp), key);
  if (test.links.empty()) return;
  test.run();
  Findings& own = hosts[self];
  own.stamps = !test.stamped_by_driver ? "none" : *test.stamped_by_driver ? "driver" : "scheduler";
  for (const auto& [peer, link] : test.links) {
    const std::optional<Nanos> error_ns = usual_error_ns(link.errors_ns);
    own.error_ns = std::max(own.error_ns, error_ns.value_or(0));
    if (!error_ns) own.no_udp_with.push_back(hosts[raw(peer)].host);
    if (!got_through(link.call)) own.no_tcp_to.push_back(hosts[raw(peer)].host);
  }
}

std::uint32_t tree_levels(std::uint32_t hosts) {
  const Layout layout(one_node_each(hosts), 0);
  std::uint32_t most = 0;
  for (std::uint32_t host = 0; host < hosts; ++host) {
    std::uint32_t levels = 0;
    for (auto at = layout.world().parent(NodeId{host}); at; at = layout.world().parent(*at))
      ++levels;
    most = std::max(most, levels);
  }
  return most;
}

}  // namespace lastin::cli
