#include "net/site_network.h"

#include <gtest/gtest.h>

namespace lastin {
namespace {

TEST(SiteNetwork, IsAnInterfaceOrASubnet) {
  for (const char* good : {"", "ib0", "eth0.12", "10.1.0.0/16", "0.0.0.0/0", "10.1.2.3/32"}) {
    EXPECT_EQ(SiteNetwork(good).text(), good);
  }
  for (const char* bad : {"10.1.0.7", "10.1.0.0/", "10.1.0.0/33", "10.1/16", "ib0/8", "::/0"}) {
    EXPECT_THROW(SiteNetwork{bad}, BadInput) << bad;
  }
}

TEST(SiteNetwork, IsNeverLoopback) {
  EXPECT_THROW(std::ignore = SiteNetwork("lo").own_address(), BadInput);
  EXPECT_THROW(std::ignore = SiteNetwork("127.0.0.0/8").own_address(), BadInput);
}

TEST(Interfaces, TheOneThatLeadsToThePeerIsChosen) {
  const auto ip = [](const char* text) { return resolve(text).sin_addr.s_addr; };
  const in_addr_t mask = ip("255.255.255.0");
  const std::vector<Interface> all{{"cni0", resolve("10.244.1.1"), mask, true},
                                   {"usb0", resolve("169.254.3.1"), mask, false},
                                   {"eth0", resolve("10.1.0.1"), mask, false},
                                   {"br0", resolve("10.9.0.1"), mask, true}};
  EXPECT_EQ(leading_to(all, {ip("169.254.3.1"), ip("10.244.2.1"), ip("10.9.0.2")}).name, "br0");
  EXPECT_EQ(leading_to(all, {ip("169.254.3.1"), ip("10.244.2.1"), ip("10.2.0.1")}).name, "eth0");
  EXPECT_EQ(leading_to({all[0], all[2]}, {}).name, "eth0");
}

TEST(PortRange, RefusesWhatIsNoRange) {
  for (const char* bad : {"0", "0-9", "9-8", "-9", "9-", "1-65536", "1-2-3", "7400,7401", "a"}) {
    EXPECT_THROW(PortRange{bad}, BadInput) << bad;
  }
}

TEST(PortRange, PassesOverTakenPortsAndNeverLeavesTheRange) {
  for (const int type : {SOCK_DGRAM, SOCK_STREAM}) {
    const Fd taken = bind_socket(type, loopback(), "");
    const std::string port = std::to_string(ntohs(address_of(taken).sin_port));
    EXPECT_THROW(std::ignore = PortRange(port).bind(type, loopback(), ""), BadInput);
    const Fd next = PortRange(port + "-65535").bind(type, loopback(), "");
    EXPECT_GT(ntohs(address_of(next).sin_port), std::stoi(port));
  }
}

}  // namespace
}  // namespace lastin
