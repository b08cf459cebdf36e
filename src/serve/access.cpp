#include "serve/access.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sodium.h>

namespace lastin::serve {
namespace {

bool same_secret(std::string_view given, std::string_view token) {
  return given.size() == token.size() &&
         sodium_memcmp(given.data(), token.data(), token.size()) == 0;
}

bool holds_token(const Request& request, std::string_view token) {
  const auto in_link = request.query.find("token");
  return same_secret(request.header("authorization"), fmt::format("Bearer {}", token)) ||
         (in_link != request.query.end() && same_secret(in_link->second, token));
}

// Browsers say where a request comes from. Other sites may link to the page, and nothing more.
bool from_other_site(const Request& request) {
  const auto site = request.header("sec-fetch-site");
  if (site.empty()) {
    const auto origin = request.header("origin");
    return !origin.empty() && origin != fmt::format("http://{}", request.header("host"));
  }
  const bool opens_page = request.path.empty() && request.header("sec-fetch-dest") == "document";
  return site != "same-origin" && site != "none" && !opens_page;
}

}  // namespace

bool is_loopback(std::string_view address) {
  if (address == "[::1]" || address.starts_with("[::1]:")) return true;
  const std::string host(address.substr(0, address.rfind(':')));
  in_addr parsed{};
  return host == "localhost" || (inet_pton(AF_INET, host.c_str(), &parsed) == 1 &&
                                 ntohl(parsed.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
}

void check_access(const Request& request, const Access& access) {
  if (holds_token(request, access.token)) return;
  if (access.owner_needs_token || !request.from_owner) {
    throw HttpError(401,
                    "this viewer needs its token: open the link with '?token=' that `lastin serve` "
                    "printed, or send the header 'Authorization: Bearer TOKEN'");
  }
  if (!is_loopback(request.header("host"))) {
    throw HttpError(403,
                    "without a token this viewer answers only as localhost or 127.0.0.1: use one "
                    "of those, or the link with the token");
  }
  if (from_other_site(request)) throw HttpError(403, "other web sites may not read this viewer");
}

}  // namespace lastin::serve
