// The HTTP API: each route reads its parameters and calls one function of src/query, so a browser
// and a terminal get the same answers. docs/http-api.md describes the routes.
#pragma once

#include <semaphore>

#include "serve/http.h"
#include "serve/sources.h"

namespace lastin::serve {

// These bound the server's memory. A query past its bound waits its turn, since queries are short.
// A download may last minutes, so it is refused.
inline constexpr int kMaxQueries = 12;
inline constexpr int kMaxDownloads = 12;

class Api {
 public:
  explicit Api(Reader& reader) : sources_(reader) {}

  // From any thread. Throws as HttpServer::Handler may.
  Response answer(const Request& request);

 private:
  Sources sources_;
  std::counting_semaphore<> queries_{kMaxQueries};
  std::counting_semaphore<> downloads_{kMaxDownloads};
};

}  // namespace lastin::serve
