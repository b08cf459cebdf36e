// The viewer: its page and its API behind the access rules, served until this is destroyed.
#pragma once

#include <string>

#include "serve/access.h"
#include "serve/api.h"
#include "serve/http.h"

namespace lastin::serve {

// For downloads, and for what needs no query.
inline constexpr int kViewerThreads = kMaxDownloads + 4;

class Viewer {
 public:
  // An empty token is replaced by a random one, which on loopback the owner does not need.
  Viewer(const Reader::Connect& store, const std::string& address, const std::string& token);

  // The page's address. An empty `run` opens the newest.
  [[nodiscard]] std::string link(std::string_view run, bool with_token) const;
  [[nodiscard]] const Access& access() const { return access_; }

 private:
  Response answer(const Request& request);

  std::string host_;
  Access access_;
  Api api_;
  HttpServer server_;  // Last, since its threads use the others.
};

}  // namespace lastin::serve
