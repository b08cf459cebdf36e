#include "net/udp.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <filesystem>

#include "net/address.h"

namespace lastin {
namespace {

class Port : public testing::Test {
 protected:
  UdpPort open(const sockaddr_in& address) {
    return {bind_socket(SOCK_DGRAM, address, ""), signer_, clock_, false};
  }
  static sockaddr_in unused_address() {
    return address_of(bind_socket(SOCK_DGRAM, loopback(), ""));
  }
  static std::string next(UdpPort& port) {
    pollfd readable{port.descriptor(), POLLIN, 0};
    if (poll(&readable, 1, 5'000) != 1) return "nothing";
    const auto batch = port.receive();
    return batch.size() == 1 ? std::string(batch.front().bytes) : "not one";
  }

  Signer signer_{"sixteen bytes or more", RunId{7}};
  MachineClock clock_{{}};
  UdpPort sender_ = open(loopback());
};

std::ptrdiff_t open_files() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

TEST_F(Port, ReachesAnyNumberOfPeersWithABoundedNumberOfSockets) {
  Fd socket = bind_socket(SOCK_DGRAM, loopback(), "");
  const sockaddr_in address = address_of(socket);
  UdpPort receiver(std::move(socket), signer_, clock_, false);
  const std::ptrdiff_t files = open_files();
  for (std::uint32_t peer = 0; peer < 3 * ConnectedSockets::kMost; ++peer) {
    sender_.send(NodeId{peer}, address, std::to_string(peer), 0);
    ASSERT_EQ(next(receiver), std::to_string(peer));
  }
  EXPECT_EQ(open_files() - files, ConnectedSockets::kMost);
}

TEST_F(Port, ReceivesPacketsOfEveryLengthInOneBatch) {
  Fd socket = bind_socket(SOCK_DGRAM, loopback(), "");
  const sockaddr_in address = address_of(socket);
  UdpPort receiver(std::move(socket), signer_, clock_, true);
  std::string text;
  for (int i = 0; text.size() < kNearDatagramBytes; ++i) text += std::to_string(i);
  for (std::size_t length = 1; length < 600; ++length) {
    const std::vector<std::string> sent{text.substr(1, length),
                                        text.substr(0, kNearDatagramBytes - length + 1),
                                        text.substr(2, 600 - length)};
    for (const std::string& bytes : sent) sender_.send(NodeId{1}, address, bytes, 0);
    std::vector<std::string> received;
    for (pollfd readable{receiver.descriptor(), POLLIN, 0};
         received.size() < sent.size() && poll(&readable, 1, 5'000) == 1;) {
      for (const UdpPort::Received& one : receiver.receive()) received.emplace_back(one.bytes);
    }
    ASSERT_EQ(received, sent);
  }
}

TEST_F(Port, GetsTheStampsOfPeersWithAndWithoutASocketOfTheirOwn) {
  const Fd receiver = bind_socket(SOCK_DGRAM, loopback(), "");
  UdpPort stamping(bind_socket(SOCK_DGRAM, loopback(), ""), signer_, clock_, true);
  std::vector<Interval> calls;
  for (std::uint32_t peer = 0; peer < 2 * ConnectedSockets::kMost; ++peer) {
    const LocalTime before = clock_.now();
    stamping.send(NodeId{peer}, address_of(receiver), std::to_string(peer), peer + 1);
    calls.push_back({before, clock_.now()});
  }
  std::size_t by_driver = 0;
  for (const UdpPort::Departed& sent : stamping.collect_stamps()) {
    by_driver += sent.by_driver ? 1 : 0;
    EXPECT_EQ(sent.number, raw(sent.to) + 1);
    EXPECT_LE(sent.stamp.bounds.earliest, calls.at(raw(sent.to)).latest);
    EXPECT_GE(sent.stamp.bounds.latest, calls.at(raw(sent.to)).earliest);
  }
  EXPECT_EQ(by_driver, calls.size());
}

TEST_F(Port, LosesNothingToAnErrorAboutAnEarlierDatagram) {
  const sockaddr_in address = unused_address();
  sender_.send(NodeId{1}, address, "too early", 0);
  UdpPort receiver = open(address);
  sender_.send(NodeId{1}, address, "in time", 0);
  EXPECT_EQ(next(receiver), "in time");
}

}  // namespace
}  // namespace lastin
