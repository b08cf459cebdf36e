#include "net/site_network.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>
#include <optional>

#include "base/error.h"

namespace lastin {
namespace {

constexpr std::uint16_t kAddressBits = 32;

std::optional<std::uint16_t> small_number(std::string_view text) {
  std::uint16_t value = 0;
  const char* const end = text.data() + text.size();
  const auto parsed = std::from_chars(text.data(), end, value);
  return parsed.ec == std::errc() && parsed.ptr == end ? std::optional(value) : std::nullopt;
}

}  // namespace

SiteNetwork::SiteNetwork(std::string text) : text_(std::move(text)) {
  const std::size_t slash = text_.find('/');
  is_subnet_ = inet_pton(AF_INET, text_.substr(0, slash).c_str(), &base_) == 1;
  if (!is_subnet_ && slash == std::string::npos) return;
  const auto bits = small_number(std::string_view(text_).substr(slash + 1));
  if (!is_subnet_ || !bits || *bits > kAddressBits) {
    throw BadInput(
        fmt::format("\"{}\" is no network; give an interface, such as ib0, or an IPv4 subnet, such "
                    "as 10.1.0.0/16",
                    text_));
  }
  mask_ = htonl(static_cast<in_addr_t>(~std::uint64_t{0} << (kAddressBits - *bits)));
}

bool SiteNetwork::holds(const Interface& interface) const {
  if (!is_subnet_) return interface.name == text_;
  return ((interface.address.sin_addr.s_addr ^ base_) & mask_) == 0;
}

sockaddr_in SiteNetwork::own_address() const {
  const std::vector<Interface> all = outward_interfaces();
  for (const Interface& interface : all) {
    if (holds(interface)) return interface.address;
  }
  throw BadInput(fmt::format("host {} has no address on {}, and has {}; give another --network",
                             host_name(), text_, describe(all)));
}

PortRange::PortRange(std::string text) : text_(std::move(text)) {
  if (text_.empty()) return;
  const std::size_t dash = text_.find('-');
  first_ = small_number(std::string_view(text_).substr(0, dash)).value_or(0);
  last_ = small_number(std::string_view(text_).substr(dash + 1)).value_or(0);
  if (first_ == 0 || last_ < first_) {
    throw BadInput(fmt::format(
        "\"{}\" is no range of ports; give FIRST-LAST, from 1 to 65535, such as 7400-7499", text_));
  }
}

Fd PortRange::bind(int type, sockaddr_in address, const char* remedy) const {
  if (text_.empty() || address.sin_port != 0) return bind_socket(type, address, remedy);
  for (unsigned port = first_; port <= last_; ++port) {
    address.sin_port = htons(port);
    try {
      return bind_socket(type, address, "give another --ports");
    } catch (const PortTaken&) {
      continue;
    }
  }
  throw BadInput(
      fmt::format("the {} ports {} are all taken on host {}; give a wider range with --ports",
                  type == SOCK_DGRAM ? "UDP" : "TCP", text_, host_name()));
}

}  // namespace lastin
