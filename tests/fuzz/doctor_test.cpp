// Whatever the other ranks of `lastin doctor` say, it ends with a report or says whom it cannot
// understand.
#include <gmock/gmock.h>

#include "arrival/post.h"
#include "cli/doctor/entry.h"
#include "cli/doctor/link_test.h"
#include "cli/doctor/report.h"
#include "meddler.h"
#include "net/address.h"
#include "net/udp.h"
#include "search.h"

namespace lastin::cli {
namespace {

Findings healthy_host(std::uint32_t index) {
  return {.host = "host" + std::to_string(index),
          .mpi = "Open MPI v4.1.4",
          .clock = "the kernel's",
          .stamps = "driver",
          .shared_memory = true,
          .file_system = "nfs4",
          .sync_ns = kMilli,
          .interfaces = "none",
          .udp = "127.0.0.1:1",
          .tcp = "127.0.0.1:2",
          .error_ns = 20 * kMicro};
}

// Damage to its bytes seldom leaves it JSON.
std::string with_an_odd_field(const std::string& entry, std::mt19937_64& random) {
  static const auto odd = nlohmann::json::parse(R"([null, true, -1, 0.5, 1e300, "", "none",
      "\u001b[2J\n{}", 9223372036854775807, -9223372036854775808, 18446744073709551615, [], {},
      [7], ["a", "b", "c", "d", "\u009b"]])");
  auto fields = nlohmann::json::parse(entry);
  const auto field = std::next(fields.begin(), static_cast<int>(random() % fields.size()));
  if (const std::size_t which = random() % (odd.size() + 1); which < odd.size()) {
    *field = odd[which];
  } else {
    fields.erase(field);
  }
  return fields.dump();
}

TEST(DoctorFuzz, DamagedFindings) {
  constexpr std::uint32_t kHosts = 3;
  std::array<int, 2> outcomes{};
  const auto [first, last] = fuzz_seeds();
  for (std::uint64_t seed = first; seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Meddler meddler(seed, {}, 0);
    std::mt19937_64 random(seed);
    for (int i = 0; i < 200 && !HasFailure(); ++i) {
      Entries entries;
      for (std::uint32_t rank = 0; rank < kHosts; ++rank)
        entries[rank] = to_entry(healthy_host(rank));
      const auto victim = static_cast<std::uint32_t>(random() % kHosts);
      std::string& entry = entries[victim];
      entry = i % 2 == 0 ? meddler.spoil(entry) : with_an_odd_field(entry, random);
      try {
        std::vector<Findings> hosts = from_entries(entries);
        add_joint_problems(hosts);
        const std::string report = report_text(hosts);
        EXPECT_THAT(report, testing::Not(testing::ContainsRegex("\x1b|\xc2\x9b|(of|to) -[0-9]")));
        ++outcomes[1];
      } catch (const BadInput& refusal) {
        EXPECT_THAT(refusal.what(), testing::HasSubstr("rank " + std::to_string(victim)));
        ++outcomes[0];
      }
    }
  }
  EXPECT_THAT(outcomes, testing::Each(testing::Gt(0)));
}

// A host's first datagram to host 0: a time, or one that is to be passed on.
std::string first_datagram(std::uint32_t from, std::uint32_t onward_to) {
  ByteWriter message;
  if (onward_to != 0) {
    message.u8(raw(MessageType::routed));
    message.varint(onward_to);
  }
  message.u8(raw(MessageType::samples));
  encode(LocalTime{kSecond}, message);
  ByteWriter framed;
  framed.fixed(static_cast<std::uint32_t>(message.size()));
  framed.bytes(message.view());
  Datagram datagram{.from = NodeId{from}, .incarnation = 1, .answer_now = true, .serial = 1};
  datagram.sent = {1, kSecond};
  datagram.lanes[raw(Lane::profiler)].chunk = {0, framed.view()};
  ByteWriter out;
  datagram.encode(out);
  return out.str();
}

// The datagrams lie in the socket before the test begins, which then takes its five seconds. So
// only the first seed is run. Some are from hosts that are not its neighbours.
TEST(DoctorFuzz, DamagedDatagrams) {
  constexpr std::uint32_t kHosts = 24;
  constexpr std::string_view kKey = "sixteen bytes at least";
  const MachineClock clock({});
  Fd own = bind_socket(SOCK_DGRAM, loopback(), "");
  Fd theirs = bind_socket(SOCK_DGRAM, loopback(), "");
  const Fd listener = bind_socket(SOCK_STREAM, loopback(), "");
  std::vector<Findings> hosts;
  for (std::uint32_t index = 0; index < kHosts; ++index) {
    Findings& host = hosts.emplace_back(healthy_host(index));
    host.udp = to_string(address_of(index == 0 ? own : theirs));
    host.tcp = to_string(address_of(listener));
  }
  UdpPort others(std::move(theirs), Signer(kKey, RunId{}), clock, false);
  Meddler meddler(fuzz_seeds().first, {}, 0);
  for (std::uint32_t i = 0; i < 8 * kHosts; ++i) {
    const std::string datagram =
        first_datagram(2 + i % (kHosts - 2), i % 3 == 0 ? i * 7 % kHosts : 0);
    others.send(NodeId{0}, address_of(own), meddler.spoil(datagram), 0);
  }
  test_links(hosts, 0, std::move(own), kKey);
  EXPECT_THAT(hosts[0].no_udp_with, testing::Contains("host1")) << "which has been silent";
}

}  // namespace
}  // namespace lastin::cli
