#include "serve/viewer.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include "net/key.h"
#include "serve/access.h"
#include "serve/page.h"

namespace lastin::serve {
namespace {

// "Every interface" is no name that a browser can open.
std::string host_for_links(const std::string& address) {
  std::string host = address.substr(0, address.rfind(':'));
  if (host != "0.0.0.0" && host != "[::]") return host;
  utsname machine{};
  uname(&machine);
  return machine.nodename;
}

}  // namespace

Viewer::Viewer(Reader& reader, const std::string& address, std::string token)
    : host_(host_for_links(address)),
      token_(token.empty() && !is_loopback(address) ? random_key() : std::move(token)),
      api_(reader),
      server_(address, kMaxConnections, std::bind_front(&Viewer::answer, this)) {}

std::string Viewer::link(std::string_view run) const {
  std::string link = fmt::format("http://{}:{}/", host_, server_.port());
  if (!token_.empty()) link += "?token=" + url_encode(token_);
  if (!run.empty()) link += "#/overview?run=" + url_encode(run);
  return link;
}

Response Viewer::answer(const Request& request) {
  if (auto part = page_part(request)) return *std::move(part);
  check_access(request, token_);
  return request.path.empty() ? page() : api_.answer(request);
}

}  // namespace lastin::serve
