#include "net/mesh.h"

#include <deque>
#include <random>

#include "support/drifting_clock.h"

namespace lastin {
namespace {

struct Weather {
  double loss = 0;
  double repeats = 0;
  Nanos jitter_ns = 0;
};

// Meshes on drifting clocks, in a line, over a network that loses, repeats and reorders.
class Network {
 public:
  struct End final : Wire, Mesh::Receiver {
    End(Network& owner, NodeId self, bool crowded)
        : network(owner),
          mesh({self, &owner.layout_, 1, true, 100 * kMilli, ClockId::own, false, crowded}, *this,
               *this) {}

    LocalTime now() override { return {clock.read(network.now_ns)}; }
    void transmit(NodeId to, std::string_view datagram, std::uint64_t stamp) override {
      if (dead || (network.deaf.contains(to) && !network.deaf.contains(mesh.self()))) return;
      said.emplace_back(datagram);
      if (network.cut == mesh.self() || network.cut == to) {
        network.held_.emplace_back(
            [this, to, bytes = said.back()] { network.carry(*this, to, bytes, 0); });
        return;
      }
      network.carry(*this, to, datagram, stamp);
    }
    void on_message(MessageType type, const Envelope& envelope, ByteReader& in) override {
      heard[raw(lane_of(type))].emplace_back(in.rest());
      bracket = envelope.bracket;
    }
    void on_broken(Lane /*lane*/, NodeId /*node*/, const std::string& how) override {
      broken = how;
    }

    Network& network;
    DriftingClock clock;
    Mesh mesh;
    std::array<std::vector<std::string>, kLanes> heard;
    const Bracket* bracket = nullptr;
    std::string broken;
    bool dead = false;
    std::vector<std::string> said;
  };

  Network(std::uint32_t nodes, bool far, Weather weather, std::uint32_t nodes_per_host = 1,
          bool crowded = false)
      : layout_(run_of(nodes, far, nodes_per_host), 1),
        far_(far),
        weather_(weather),
        random_(*rc::gen::arbitrary<std::uint32_t>()) {
    for (std::uint32_t node = 0; node < nodes; ++node)
      ends.emplace_back(*this, NodeId{node}, crowded);
  }

  void run_for(Nanos length_ns) {
    for (const Nanos until_ns = now_ns + length_ns; now_ns < until_ns;) {
      for (End& end : ends) {
        end.mesh.on_timer(end.now());
        while (end.mesh.deliver_deferred()) continue;
        end.mesh.flush();
      }
      now_ns = std::min(now_ns + 5 * kMilli, due_.empty() ? until_ns : due_.begin()->first);
      if (!due_.empty() && due_.begin()->first == now_ns) due_.extract(due_.begin()).mapped()();
    }
  }

  void watch_the_tree() {
    for (End& end : ends) {
      if (const auto parent = layout_.world().parent(end.mesh.self())) end.mesh.watch(*parent);
    }
  }
  void deafen_host_of(NodeId victim) {
    for (End& end : ends) {
      if (layout_.same_host(end.mesh.self(), victim)) deaf.add(end.mesh.self());
    }
  }

  void mend() {
    cut.reset();
    for (const auto& carry_on : std::exchange(held_, {})) carry_on();
  }

  // That node's datagrams, both ways, wait for mend(), as they do for an address to be resolved.
  std::optional<NodeId> cut;
  NodeSet deaf;  // These hear only each other.
  Nanos now_ns = 0;
  std::deque<End> ends;

 private:
  static RunInfo run_of(std::uint32_t nodes, bool far, std::uint32_t per_host) {
    RunInfo run{.nodes = nodes};
    for (std::uint32_t node = 0; far && node < nodes; node += per_host) {
      run.hosts.push_back({"", NodeSet::of_range(NodeId{node}, NodeId{node + per_host - 1})});
    }
    return run;
  }
  bool chance(double odds) { return std::bernoulli_distribution(odds)(random_); }

  // A datagram spends 20 us in the kernel before it is stamped, and 1 us or more on the wire.
  void carry(End& from, NodeId to, std::string_view datagram, std::uint64_t stamp) {
    RC_ASSERT(datagram.size() <= (far_ ? kFarDatagramBytes : kNearDatagramBytes));
    const Nanos left_ns = now_ns + 20 * kMicro;
    if (stamp != 0) {
      due_.emplace(left_ns, [&from, to, stamp] {
        from.mesh.on_transmit_stamp(to, stamp, Stamp::exactly(from.now()));
      });
    }
    for (bool again = !chance(weather_.loss); again; again = chance(weather_.repeats)) {
      const Nanos delay_ns = std::uniform_int_distribution<Nanos>(0, weather_.jitter_ns)(random_);
      due_.emplace(left_ns + kMicro + delay_ns,
                   [&end = ends[raw(to)], bytes = std::string(datagram)] {
                     end.mesh.on_datagram(bytes, Stamp::exactly(end.now()));
                   });
    }
  }

  Layout layout_;
  bool far_;
  Weather weather_;
  std::mt19937 random_;
  std::multimap<Nanos, std::function<void()>> due_;
  std::vector<std::function<void()>> held_;
};

Weather draw_weather() { return {between(0, 3) * 0.1, between(0, 3) * 0.1, up_to(300 * kMilli)}; }

std::string message_of(MessageType type, const std::string& body) {
  return static_cast<char>(type) + body;
}

RC_GTEST_PROP(Mesh, DeliversWhatACutHeldUpAsSoonAsItComes, ()) {
  Network network(3, false, {});
  network.watch_the_tree();
  network.run_for(kSecond + up_to(kSecond));
  const auto earlier = between<std::size_t>(0, 40);
  for (std::size_t i = 0; i < earlier; ++i) {
    network.ends[1].mesh.send(NodeId{2}, message_of(MessageType::mail, ""));
    network.run_for(100 * kMicro);
  }
  network.cut = static_cast<NodeId>(between(1, 2));
  network.ends[1].mesh.send(NodeId{2}, message_of(MessageType::trigger, "go"));
  network.run_for(between(1'020, 4'000) * kMilli);
  network.mend();
  network.run_for(50 * kMicro);
  RC_ASSERT(network.ends[2].heard[0].size() == earlier + 1);
}

RC_GTEST_PROP(Mesh, BothEndsOfEachLinkToADeafHostFindItBrokenAndNoOther, ()) {
  const auto per_host = between<std::uint32_t>(1, 2);
  const std::uint32_t nodes = per_host * between<std::uint32_t>(3, 5);
  Network network(nodes, true, {}, per_host);
  network.watch_the_tree();
  network.run_for(kSecond + up_to(kSecond));
  const auto check = [&] {
    for (Network::End& end : network.ends) {
      NodeSet across;
      for (const NodeId peer : end.mesh.unreachable_since(LocalTime::never()).nodes()) {
        if (network.deaf.contains(peer) != network.deaf.contains(end.mesh.self())) across.add(peer);
      }
      RC_ASSERT(end.mesh.unreachable_since(end.now() - kSilentNs).to_string() ==
                across.to_string());
    }
  };
  network.deafen_host_of(NodeId{between<std::uint32_t>(0, nodes - 1)});
  network.run_for(1'500 * kMilli + up_to(5 * kSecond));
  check();
  network.deaf = {};
  network.run_for(kSecond);
  check();
}

RC_GTEST_PROP(Mesh, SendsOnlyTheMessagesOfSlowStepsOnACrowdedHost, ()) {
  Network network(2, false, {}, 1, true);
  const Nanos half_step_ns = between(45, 110) * kMilli;
  for (std::uint32_t turn = 0; turn < 20; ++turn) {
    network.ends[turn % 2].mesh.send(NodeId{1 - turn % 2}, message_of(MessageType::mail, ""));
    network.run_for(half_step_ns);
  }
  RC_ASSERT(network.ends[0].said.size() + network.ends[1].said.size() == 20U);
}

RC_GTEST_PROP(Mesh, SendsFewReadingsWithinAHostAndKeepsATreesBracketTight, ()) {
  const bool of_tree = one_in(2);
  Network network(2, false, {});
  if (of_tree) network.watch_the_tree();
  Network::End& child = network.ends[1];
  const auto step = [&] {
    for (const std::uint32_t from : {1, 0}) {
      network.ends[from].mesh.send(NodeId{1 - from}, message_of(MessageType::mail, ""));
      network.run_for(13 * kMilli);
    }
  };
  while (network.now_ns < 4 * kSecond) step();
  child.said.clear();
  for (int steps = 0; steps < 80; ++steps) {
    step();
    const Stamp now = network.ends[0].bracket->to_local(PeerTime{child.now().ns});
    RC_ASSERT(now.bounds.error_ns() < (of_tree ? 2 : 30) * kMicro);
  }
  const auto has_reading = [](const std::string& bytes) {
    return Datagram::decode(bytes).sent.has_value();
  };
  RC_ASSERT(std::ranges::count_if(child.said, has_reading) <= (of_tree ? 60 : 11));
}

RC_GTEST_PROP(Mesh, DeliversEachLaneOnceAndInOrderInAnyWeather, ()) {
  Network network(2, one_in(2), draw_weather(), 1, one_in(2));
  if (one_in(2)) network.ends[1].mesh.watch(NodeId{0});
  std::array<std::array<std::vector<std::string>, kLanes>, 2> expected;
  for (int i = 0; i < 40; ++i) {
    const auto from = between<std::uint32_t>(0, 1);
    const MessageType type = one_in(2) ? MessageType::mail : MessageType::walk;
    std::string body = std::to_string(i);
    while (body.size() < static_cast<std::size_t>(up_to(2'000'000) / 8)) body += body + '.';
    network.ends[from].mesh.send(NodeId{1 - from}, message_of(type, body));
    expected[1 - from][raw(lane_of(type))].push_back(body);
    if (one_in(3)) network.run_for(up_to(500 * kMilli));
  }
  const auto done = [&] {
    return network.ends[0].heard == expected[0] && network.ends[1].heard == expected[1] &&
           network.ends[0].mesh.settled({}) && network.ends[1].mesh.settled({});
  };
  while (!done() && network.now_ns < 600 * kSecond) network.run_for(kSecond);
  network.run_for(kSecond);
  RC_ASSERT(done());
  RC_ASSERT(network.ends[0].broken + network.ends[1].broken == std::string());
}

RC_GTEST_PROP(Mesh, ResendsEagerlyEverywhereAfterALossAndOnlyForAWhile, ()) {
  Network network(4, one_in(2), {});
  network.watch_the_tree();
  const auto send = [&](std::uint32_t from, bool lost) {
    network.ends[from].dead = lost;
    network.ends[from].mesh.send(NodeId{from + 1}, message_of(MessageType::mail, ""));
    network.ends[from].mesh.flush();
    network.ends[from].dead = false;
  };
  const auto recovery_ns = [&](std::uint32_t from) {
    for (int i = 0; i < 60; ++i, network.run_for(20 * kMilli)) send(from, false);
    network.run_for(50 * kMilli);
    const std::size_t before = network.ends[from + 1].heard[0].size();
    const Nanos sent_ns = network.now_ns;
    send(from, true);
    while (network.ends[from + 1].heard[0].size() == before) network.run_for(kMilli);
    return network.now_ns - sent_ns;
  };
  RC_ASSERT(recovery_ns(0) >= 99 * kMilli);
  network.run_for(kSecond);
  RC_ASSERT(recovery_ns(2) <= 10 * kMilli);
  network.run_for(32 * kSecond);
  RC_ASSERT(recovery_ns(2) >= 99 * kMilli);
}

RC_GTEST_PROP(Mesh, RoutesAlongTheTreeInOrder, ()) {
  Network network(4, false, draw_weather());
  const std::vector<std::string> bodies{"a", "b", "c"};
  for (const std::string& body : bodies) {
    network.ends[3].mesh.route(NodeId{0}, message_of(MessageType::walk, body));
  }
  const auto& heard = network.ends[0].heard[raw(Lane::profiler)];
  while (heard.size() < 3 && network.now_ns < 600 * kSecond) network.run_for(kSecond);
  RC_ASSERT(heard == bodies);
  RC_ASSERT(network.ends[1].bracket == nullptr && network.ends[2].bracket == nullptr);
}

RC_GTEST_PROP(Mesh, ReportsARouteToNowhereWithoutThrowing, ()) {
  Network network(2, false, {});
  network.ends[0].mesh.route(NodeId{between<std::uint32_t>(2, kMaxNodes - 1)},
                             message_of(MessageType::walk, ""));
  network.run_for(kMilli);
  RC_ASSERT(!network.ends[0].broken.empty());
}

RC_GTEST_PROP(Mesh, TakesRepeatsOfADeadPeersDatagramsForSilence, ()) {
  Network network(2, one_in(2), {});
  Network::End& parent = network.ends[0];
  Network::End& child = network.ends[1];
  child.mesh.watch(NodeId{0});
  network.run_for(2 * kSecond);
  RC_ASSERT(parent.mesh.unreachable_since(parent.now() - kSilentNs).empty());
  child.dead = true;
  for (int i = 0; i < 20; ++i) {
    network.run_for(100 * kMilli);
    const std::string repeat = one_in(2) ? child.said.back() : *rc::gen::elementOf(child.said);
    parent.mesh.on_datagram(repeat, Stamp::exactly(parent.now()));
  }
  RC_ASSERT(parent.mesh.unreachable_since(parent.now() - kSilentNs).contains(NodeId{1}));
}

// Checks each end's bracket in every step, and returns the wider one's last error.
Nanos check_brackets(const Weather& weather) {
  Network network(2, false, weather);
  network.ends[1].mesh.watch(NodeId{0});
  Nanos error_ns = 0;
  for (int step = 0; step < 160; ++step) {
    error_ns = 0;
    for (const std::uint32_t self : {0U, 1U}) {
      Network::End& end = network.ends[self];
      end.mesh.send(NodeId{1 - self}, message_of(MessageType::mail, ""));
      network.run_for(12 * kMilli);
      if (end.bracket == nullptr) continue;
      const Interval now = end.bracket->to_local({network.ends[1 - self].now().ns}).bounds;
      RC_ASSERT(now.earliest <= end.now() && end.now() <= now.latest);
      error_ns = std::max(error_ns, now.error_ns());
    }
  }
  return error_ns;
}

RC_GTEST_PROP(Mesh, PairsStampsSoThatBracketsHoldInAnyWeather, ()) {
  check_brackets(draw_weather());
}

RC_GTEST_PROP(Mesh, TransmitStampsTakeTheKernelsDelayOutOfABracket, ()) {
  RC_ASSERT(check_brackets({}) < 3 * kMicro);
}

}  // namespace
}  // namespace lastin
