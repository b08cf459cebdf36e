// IPv4 addresses and the sockets bound to them. What the user can mend is thrown as BadInput.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"
#include "os/fd.h"
#include "os/host.h"

namespace lastin {

sockaddr_in loopback(std::uint16_t port = 0);
bool is_loopback(const sockaddr_in& address);
// "HOST" or "HOST:PORT".
sockaddr_in resolve(const std::string& text, std::uint16_t default_port = 0);

struct Interface {
  std::string name;
  sockaddr_in address;
  in_addr_t mask = 0;
  bool is_bridge = false;
};
// Those that are up, other than loopback. One with several addresses comes once for each.
std::vector<Interface> outward_interfaces();
// "eth0 (10.0.0.7), ib0 (10.1.0.7)", or "none".
std::string describe(const std::vector<Interface>& interfaces);
// The one of `interfaces`, which must not be empty, that most likely leads to a host with the
// addresses `peer`, if those are known. A bridge for containers has the same address on each host,
// or a subnet of its own.
const Interface& leading_to(const std::vector<Interface>& interfaces,
                            const std::vector<in_addr_t>& peer);
// For other machines to reach this one. Many systems map their own name to loopback, and then
// this gives the interface that leads to `peer` in its place.
sockaddr_in outward(sockaddr_in own, const std::vector<in_addr_t>& peer);
std::string to_string(in_addr host);
std::string to_string(const sockaddr_in& address);

class PortTaken : public BadInput {
  using BadInput::BadInput;
};

// `type` is SOCK_DGRAM, or SOCK_STREAM, which also listens. `remedy` ends the error's message.
Fd bind_socket(int type, const sockaddr_in& address, const char* remedy);
void set_socket_option(const Fd& socket, int name, int value);
sockaddr_in address_of(const Fd& socket);

}  // namespace lastin
