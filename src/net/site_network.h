// Where a site lets a job listen: on which of a host's networks, and on which ports. One value
// serves every host. What the user can mend is thrown as BadInput.
#pragma once

#include <string>

#include "net/address.h"

namespace lastin {

// An interface's name, as in "ib0", or a subnet, as in "10.1.0.0/16".
class SiteNetwork {
 public:
  SiteNetwork() = default;  // None in particular.
  explicit SiteNetwork(std::string text);

  [[nodiscard]] const std::string& text() const { return text_; }
  // This host's address in it.
  [[nodiscard]] sockaddr_in own_address() const;

 private:
  [[nodiscard]] bool holds(const Interface& interface) const;

  std::string text_;
  bool is_subnet_ = false;
  in_addr_t base_ = 0;
  in_addr_t mask_ = 0;
};

// "FIRST-LAST", both included, or one port. TCP and UDP count apart.
class PortRange {
 public:
  PortRange() = default;  // Any that the kernel hands out.
  explicit PortRange(std::string text);

  [[nodiscard]] const std::string& text() const { return text_; }
  // Like bind_socket(), on the first free port, unless `address` has one.
  [[nodiscard]] Fd bind(int type, sockaddr_in address, const char* remedy) const;

 private:
  std::string text_;
  std::uint16_t first_ = 0;
  std::uint16_t last_ = 0;
};

}  // namespace lastin
