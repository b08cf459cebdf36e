// The HTTP API: each route reads its parameters and calls one function of src/query, so a browser
// and a terminal get the same answers. docs/http-api.md describes the routes.
#pragma once

#include "base/places.h"
#include "serve/call.h"
#include "serve/message.h"
#include "serve/sources.h"

namespace lastin::serve {

// These bound the server's memory. A query past its bound waits its turn, since queries are short.
// Those about one generation have as many places again, so that they never wait behind rankings.
// Those that read a run's totals can take 100 MB, and go one at a time.
// So few list all of a run's barriers, which may be tens of thousands.
// A download may last minutes, so one too many is refused.
inline constexpr int kMaxQueries = 12;
inline constexpr int kMaxDownloads = 12;

class Api {
 public:
  explicit Api(const Reader::Connect& store) : sources_(store) {}

  // From any thread. Throws as HttpServer::Handler may.
  Response answer(const Request& request);

 private:
  Places& places_for_totals(const Call& call);

  Sources sources_;
  Places queries_{kMaxQueries};
  Places totals_{1};
  Places small_totals_{4};
  Places listings_{2};
  Places run_states_{3};  // They read all of a run's barriers too, and the viewer keeps asking.
  Places lookups_{kMaxQueries};
  Places downloads_{kMaxDownloads};
  Places rank_tables_{2};  // Downloads that hold all of a run's totals.
};

}  // namespace lastin::serve
