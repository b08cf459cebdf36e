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

TEST_F(Port, LosesNothingToAnErrorAboutAnEarlierDatagram) {
  const sockaddr_in address = unused_address();
  sender_.send(NodeId{1}, address, "too early", 0);
  UdpPort receiver = open(address);
  sender_.send(NodeId{1}, address, "in time", 0);
  EXPECT_EQ(next(receiver), "in time");
}

}  // namespace
}  // namespace lastin
