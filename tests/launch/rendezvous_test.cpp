#include <gmock/gmock.h>
#include <sys/socket.h>

#include <future>

#include "job/address_table.h"
#include "net/address.h"

namespace lastin {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kKey = "sixteen bytes at least";

// Parties on threads. Party i is on host i % 3, and brings two nodes with ports 2i and 2i + 1.
class Meeting {
 public:
  explicit Meeting(std::uint32_t count) {
    for (std::uint32_t i = 0; i < count; ++i) {
      listeners_.push_back(bind_socket(SOCK_STREAM, loopback(), ""));
      addresses.push_back(address_of(listeners_.back()));
    }
  }

  std::future<AddressTable> join(std::uint32_t index, std::string_view key = kKey,
                                 std::uint64_t job = 0, std::chrono::milliseconds patience = 60s) {
    return std::async(
        std::launch::async, [=, this, listener = std::move(listeners_[index])]() mutable {
          const Deadline deadline = std::chrono::steady_clock::now() + patience;
          const Rendezvous::Party self{"host", index, static_cast<std::uint32_t>(addresses.size())};
          Rendezvous parties(
              self, key, std::move(listener), [&] { return addresses[self.parent()]; }, deadline);
          const Offer offer{
              std::to_string(index % 3), {loopback(2 * index), loopback(2 * index + 1)}, job};
          return agree_on_addresses(
              parties, offer, {}, new_run(""), [](const AddressTable&) {}, deadline);
        });
  }

  std::vector<sockaddr_in> addresses;

 private:
  std::vector<Fd> listeners_;
};

std::string error_of(std::future<AddressTable> party) {
  try {
    party.get();
  } catch (const std::exception& error) {
    return error.what();
  }
  return "joined";
}

TEST(Rendezvous, ThreeLevelsOfPartiesAgreeOnOneAddressTable) {
  constexpr std::uint32_t kParties = 80;
  Meeting meeting(kParties);
  std::vector<std::future<AddressTable>> parties;
  for (std::uint32_t i = kParties; i > 0; --i) parties.push_back(meeting.join(i - 1));
  std::optional<RunInfo> first;
  for (auto& party : parties) {
    const AddressTable table = party.get();
    if (!first) first = table.run;
    EXPECT_EQ(table.run, *first);
    ASSERT_EQ(table.addresses.size(), 2 * kParties);
    for (std::uint32_t node = 0; node < 2 * kParties; ++node) {
      EXPECT_EQ(ntohs(table.addresses[node].sin_port), node);
      EXPECT_TRUE(table.run.hosts.at(node / 2 % 3).nodes.contains(NodeId{node}));
    }
  }
  EXPECT_NE(first->id, new_run("").id);
}

TEST(Rendezvous, StrangersNeitherJoinNorHoldUpTheRun) {
  Meeting meeting(2);
  auto root = meeting.join(0);
  EXPECT_THAT(error_of(meeting.join(1, "some other long secret")), HasSubstr("the same key"));
  std::vector<Fd> strangers;
  for (std::size_t bytes = 0; bytes < 100; ++bytes) {
    const int fd = strangers.emplace_back(socket(AF_INET, SOCK_STREAM, 0)).get();
    ASSERT_EQ(
        connect(fd, reinterpret_cast<sockaddr*>(meeting.addresses.data()), sizeof(sockaddr_in)), 0);
    send(fd, std::string(bytes, '\xff').data(), bytes, MSG_NOSIGNAL);
  }
  const AddressTable joined = meeting.join(1).get();
  EXPECT_EQ(joined.run, root.get().run);
}

TEST(Rendezvous, APartyWithAnotherJobStopsThemAll) {
  Meeting meeting(3);
  std::array parties{meeting.join(0), meeting.join(1), meeting.join(2, kKey, 7)};
  for (auto& party : parties) {
    EXPECT_THAT(error_of(std::move(party)), HasSubstr("host 2 was started unlike host 0"));
  }
}

TEST(Rendezvous, APartyThatIsMissingLowInTheTreeIsNamedAtItsRoot) {
  constexpr std::uint32_t kMissing = 10;
  Meeting meeting(12);
  std::vector<std::future<AddressTable>> parties;
  for (std::uint32_t i = 0; i < 12; ++i) {
    if (i != kMissing) parties.push_back(meeting.join(i, kKey, 0, 5s));
  }
  EXPECT_THAT(error_of(std::move(parties.front())), HasSubstr("host 10 did not join"));
}

TEST(Rendezvous, AMissingPartyIsNamed) {
  Meeting meeting(2);
  EXPECT_THAT(error_of(meeting.join(0, kKey, 0, 50ms)), HasSubstr("host 1 did not join"));
  EXPECT_THAT(error_of(meeting.join(1, kKey, 0, 50ms)), HasSubstr("host 0 did not answer"));
}

}  // namespace
}  // namespace lastin
