#include "serve/viewer.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include "net/key.h"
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

Viewer::Viewer(const Reader::Connect& store, const std::string& address, const std::string& token)
    : host_(host_for_links(address)),
      access_{token.empty() ? random_key() : token, !token.empty() || !is_loopback(address)},
      api_(store),
      server_(address, kViewerThreads, std::bind_front(&Viewer::answer, this), Api::kLaneThreads) {}

std::string Viewer::link(std::string_view run, bool with_token) const {
  std::string link = fmt::format("http://{}:{}/", host_, server_.port());
  if (with_token) link += "?token=" + url_encode(access_.token);
  if (!run.empty()) link += "#/overview?run=" + url_encode(run);
  return link;
}

Response Viewer::answer(const Request& request) {
  if (auto part = page_part(request)) return *std::move(part);
  if (!request.path.empty() && request.path[0] != "api" &&
      request.header("accept").starts_with("text/html")) {
    return no_such_page(request);
  }
  try {
    check_access(request, access_);
  } catch (const HttpError& refusal) {
    if (!request.path.empty()) throw;
    // The page holds no data, and explains the refusal that its first question gets.
    Response explaining = page();
    explaining.status = refusal.status();
    return explaining;
  }
  return request.path.empty() ? page() : api_.answer(request);
}

}  // namespace lastin::serve
