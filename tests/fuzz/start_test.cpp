// What the parties of a run tell each other as it starts is either refused or safe to act on.
#include <gmock/gmock.h>

#include <deque>

#include "arrival/layout.h"
#include "job/address_table.h"
#include "meddler.h"
#include "net/address.h"
#include "net/shared_port.h"
#include "search.h"

namespace lastin {
namespace {

constexpr int kTriesForASeed = 500;

// One party, which hears what it is given.
class ScriptedParties final : public Parties {
 public:
  static constexpr std::uint32_t kCount = 12;

  explicit ScriptedParties(std::uint32_t index) : self_{"rank", index, kCount} {}

  // Hosts have parties in turn, so that their sets of nodes take both encodings.
  AddressTable agree(std::uint32_t hosts) {
    Offer offer{"host" + std::to_string(self_.index % hosts), {own_address()}};
    if (self_.index % 5 == 0) offer.addresses.push_back(loopback(100 + self_.index));
    return agree_on_addresses(*this, offer, {}, {RunId{7}, "run", 1}, [](const AddressTable&) {},
                              {});
  }
  [[nodiscard]] sockaddr_in own_address() const { return loopback(1 + self_.index); }

  std::string offers;   // The others', encoded.
  std::string verdict;  // Party 0 writes it, and the others read it.
  std::string own_offer;

 private:
  [[nodiscard]] const Party& self() const override { return self_; }
  Entries gather(std::string mine, Deadline /*deadline*/) override {
    Entries entries = decode_entries(offers);
    entries[self_.index] = own_offer = std::move(mine);
    return entries;
  }
  std::string broadcast(std::string message, Deadline /*deadline*/) override {
    if (self_.index == 0) verdict = std::move(message);
    return verdict;
  }

  Party self_;
};

Entries true_offers(std::uint32_t hosts) {
  Entries offers;
  for (std::uint32_t index = 1; index < ScriptedParties::kCount; ++index) {
    ScriptedParties party(index);
    EXPECT_THROW(party.agree(hosts), Malformed);
    offers[index] = party.own_offer;
  }
  return offers;
}

// False if the party refuses. Otherwise checks all that nodes and agents take for granted.
bool agrees_soundly(ScriptedParties& party, std::uint32_t hosts) try {
  const AddressTable table = party.agree(hosts);
  EXPECT_GE(table.run.nodes, ScriptedParties::kCount);
  EXPECT_EQ(table.addresses.size(), table.run.nodes);
  EXPECT_LE(table.run.name.size(), kMaxNameBytes);
  std::vector<NodeId> placed;
  for (const HostInfo& host : table.run.hosts) {
    EXPECT_FALSE(host.nodes.empty());
    std::ranges::copy(host.nodes.nodes(), std::back_inserter(placed));
  }
  std::ranges::sort(placed);
  EXPECT_TRUE(placed ==
              NodeSet::of_range(NodeId{0}, NodeId{std::max(table.run.nodes, 1U) - 1}).nodes());
  if (!testing::Test::HasFailure()) {
    EXPECT_EQ(Layout(table.run, 0).world().members().size(), table.run.nodes);
  }
  return true;
} catch (const BadInput&) {
  return false;
} catch (const Malformed&) {
  return false;
}

// `hear(party, meddler, true_offers, true_verdict)` gives the party something damaged.
void fuzz_party(std::uint32_t index, auto hear) {
  std::array<int, 2> outcomes{};
  const auto [first, last] = fuzz_seeds();
  for (std::uint64_t seed = first; seed <= last && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const auto hosts = static_cast<std::uint32_t>(1 + seed % 5);
    const Entries offers = true_offers(hosts);
    ScriptedParties root(0);
    root.offers = encode_entries(offers);
    ASSERT_TRUE(agrees_soundly(root, hosts));
    Meddler meddler(seed, {}, 0);
    for (int i = 0; i < kTriesForASeed && !testing::Test::HasFailure(); ++i) {
      ScriptedParties party(index);
      hear(party, meddler, offers, root.verdict);
      ++outcomes.at(agrees_soundly(party, hosts) ? 1 : 0);
    }
  }
  EXPECT_THAT(outcomes, testing::Each(testing::Gt(0)));
}

TEST(AddressTableFuzz, DamagedTables) {
  fuzz_party(ScriptedParties::kCount - 1,
             [](ScriptedParties& party, Meddler& meddler, const Entries&,
                const std::string& verdict) { party.verdict = meddler.spoil(verdict); });
}

TEST(AddressTableFuzz, DamagedOffers) {
  std::uint32_t turn = 0;
  fuzz_party(0, [&](ScriptedParties& party, Meddler& meddler, Entries offers, const std::string&) {
    // In party 0's turn, it is the list that is damaged.
    const std::uint32_t victim = turn++ % ScriptedParties::kCount;
    if (victim != 0) offers[victim] = meddler.spoil(offers[victim]);
    party.offers = victim != 0 ? encode_entries(offers) : meddler.spoil(encode_entries(offers));
  });
}

// An offer ends with a process and a descriptor. Any process but this one is made one that cannot
// exist, so that the test looks at nobody else's files.
std::string about_no_other_process(std::string packet, const std::string& true_offer) {
  const std::size_t at = true_offer.size() - sizeof(pid_t) - sizeof(int);
  if (packet.size() == true_offer.size() &&
      packet.compare(at, sizeof(pid_t), true_offer, at, sizeof(pid_t)) != 0) {
    packet[at + sizeof(pid_t) - 1] = 0x40;
  }
  return packet;
}

// Whatever came before the true offers, each datagram then reaches its own node through its ring.
TEST(RingOfferFuzz, DamagedOffersMisleadNoDatagram) {
  constexpr std::uint32_t kPorts = 3;
  const MachineClock clock({});
  const auto [first, last] = fuzz_seeds();
  for (std::uint64_t seed = first; seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::deque<SharedPort> ports;
    for (std::uint32_t node = 0; node < kPorts; ++node) {
      ports.emplace_back(NodeId{node}, ClockId{1}, clock).open_inbox();
      ports.back().wake_up();
    }
    const auto each_pair = [&](auto act) {
      for (std::uint32_t pair = 0; pair < kPorts * kPorts; ++pair) {
        if (pair / kPorts != pair % kPorts) act(pair / kPorts, pair % kPorts);
      }
    };
    Meddler meddler(seed, {}, 0);
    std::map<std::pair<std::uint32_t, std::uint32_t>, std::string> offers;
    each_pair([&](auto from, auto to) { offers[{from, to}] = ports[to].offer(NodeId{from}); });
    for (const auto& [pair, offer] : offers) {
      for (int i = 0; i < kTriesForASeed; ++i) {
        ports[i % kPorts].on_offer(about_no_other_process(meddler.spoil(offer), offer));
      }
    }
    each_pair([&](auto from, auto to) { ASSERT_TRUE(ports[from].on_offer(offers[{from, to}])); });

    each_pair([&](std::uint32_t from, std::uint32_t to) {
      const std::string datagram = std::to_string(from) + " to " + std::to_string(to);
      ports[from].send(NodeId{to}, datagram, [](std::string_view) { ADD_FAILURE(); });
      std::vector<std::string> got;
      ports[to].receive([] {},
                        [&](std::string_view bytes, const Stamp&) { got.emplace_back(bytes); });
      EXPECT_THAT(got, testing::ElementsAre(datagram));
    });
  }
}

}  // namespace
}  // namespace lastin
