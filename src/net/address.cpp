#include "net/address.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netdb.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <memory>

namespace lastin {
namespace {

sockaddr_in copy_of(const sockaddr* address) {
  sockaddr_in copy{};
  std::memcpy(&copy, address, sizeof copy);
  return copy;
}

// /sys may show another network namespace.
bool is_bridge(std::string_view interface) {
  ethtool_drvinfo driver{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&driver);
  const Fd any(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return ioctl(any.get(), SIOCETHTOOL, &request) == 0 && std::strcmp(driver.driver, "bridge") == 0;
}

}  // namespace

sockaddr_in loopback(std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

bool is_loopback(const sockaddr_in& address) {
  return ntohl(address.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

sockaddr_in resolve(const std::string& text, std::uint16_t default_port) {
  const std::size_t colon = text.find(':');
  std::uint16_t port = default_port;
  if (colon != std::string::npos) {
    const char* const end = text.data() + text.size();
    const auto parsed = std::from_chars(text.data() + colon + 1, end, port);
    if (parsed.ec != std::errc() || parsed.ptr != end || port == 0) {
      throw BadInput(fmt::format("\"{}\" has no valid port; give HOST or HOST:PORT", text));
    }
  }
  const std::string host = text.substr(0, colon);
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    throw BadInput(fmt::format("cannot find the host \"{}\": {}; give its IPv4 address", host,
                               gai_strerror(error)));
  }
  sockaddr_in address = copy_of(found->ai_addr);
  freeaddrinfo(found);
  address.sin_port = htons(port);
  return address;
}

std::vector<Interface> outward_interfaces() {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(first, freeifaddrs);
  std::vector<Interface> interfaces;
  for (const ifaddrs* at = first; at != nullptr; at = at->ifa_next) {
    if (at->ifa_addr != nullptr && at->ifa_addr->sa_family == AF_INET &&
        (at->ifa_flags & (IFF_RUNNING | IFF_LOOPBACK)) == IFF_RUNNING) {
      interfaces.push_back({at->ifa_name, copy_of(at->ifa_addr),
                            copy_of(at->ifa_netmask).sin_addr.s_addr, is_bridge(at->ifa_name)});
    }
  }
  return interfaces;
}

std::string describe(const std::vector<Interface>& interfaces) {
  std::string text;
  for (const Interface& one : interfaces) {
    text += fmt::format("{}{} ({})", text.empty() ? "" : ", ", one.name,
                        to_string(one.address.sin_addr));
  }
  return text.empty() ? "none" : text;
}

const Interface& leading_to(const std::vector<Interface>& interfaces,
                            const std::vector<in_addr_t>& peer) {
  return *std::ranges::min_element(interfaces, {}, [&](const Interface& one) {
    const in_addr_t own = one.address.sin_addr.s_addr;
    const auto in_subnet = [&](in_addr_t other) { return ((own ^ other) & one.mask) == 0; };
    return std::tuple(std::ranges::count(peer, own) > 0, std::ranges::none_of(peer, in_subnet),
                      one.is_bridge);
  });
}

sockaddr_in outward(sockaddr_in own, const std::vector<in_addr_t>& peer) {
  if (!is_loopback(own)) return own;
  const std::vector<Interface> interfaces = outward_interfaces();
  if (interfaces.empty()) {
    throw BadInput("this machine has no IPv4 network to reach the others by; bring one up");
  }
  own.sin_addr = leading_to(interfaces, peer).address.sin_addr;
  return own;
}

std::string to_string(in_addr host) {
  std::array<char, INET_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET, &host, text.data(), text.size());
}

std::string to_string(const sockaddr_in& address) {
  return fmt::format("{}:{}", to_string(address.sin_addr), ntohs(address.sin_port));
}

Fd bind_socket(int type, const sockaddr_in& address, const char* remedy) {
  Fd socket(checked(::socket(AF_INET, type | SOCK_CLOEXEC, 0), "cannot open a socket"));
  // Lets a port be used again straight after a run. For UDP it would share the port instead.
  const int reuse = type == SOCK_STREAM ? 1 : 0;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      (type == SOCK_STREAM && listen(socket.get(), SOMAXCONN) != 0)) {
    const int error = errno;
    const auto failure = [&](const std::string& cause) {
      return fmt::format("cannot listen on {}: {}; {}", to_string(address), cause, remedy);
    };
    if (error == EADDRINUSE) throw PortTaken(failure("the port is taken"));
    throw BadInput(failure(error == EADDRNOTAVAIL ? "that is not this machine's address"
                                                  : std::generic_category().message(error)));
  }
  return socket;
}

void set_socket_option(const Fd& socket, int name, int value) {
  checked(setsockopt(socket.get(), SOL_SOCKET, name, &value, sizeof value), "setsockopt");
}

sockaddr_in address_of(const Fd& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  checked(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return address;
}

}  // namespace lastin
