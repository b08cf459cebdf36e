// The viewer: its page and its API behind the access rules, served until this is destroyed.
#pragma once

#include <string>

#include "serve/api.h"
#include "serve/http.h"

namespace lastin::serve {

// A browser keeps up to six open, so this is room for twenty readers at their busiest.
inline constexpr int kMaxConnections = 128;

class Viewer {
 public:
  // With an empty token, any address but loopback gets a random one.
  Viewer(Reader& reader, const std::string& address, std::string token);

  // The page's address, with the token if there is one. An empty `run` opens the newest.
  [[nodiscard]] std::string link(std::string_view run) const;

 private:
  Response answer(const Request& request);

  std::string host_;
  std::string token_;
  Api api_;
  HttpServer server_;  // Last, since its threads use the others.
};

}  // namespace lastin::serve
