// The HTTP API: each route reads its parameters and calls one function of src/query, so a browser
// and a terminal get the same answers. docs/http-api.md describes the routes.
#pragma once

#include <array>

#include "base/places.h"
#include "serve/call.h"
#include "serve/message.h"
#include "serve/sources.h"

namespace lastin::serve {

// These bound the server's memory. A query past its bound waits its turn, since queries are short.
// Those about one generation have as many threads again, so that they never wait behind rankings.
// Those that read a run's totals can take 100 MB, and go one at a time.
// So few list all of a run's barriers, which may be tens of thousands.
// A download may last minutes, so one too many is refused.
inline constexpr int kMaxQueries = 12;
inline constexpr int kMaxDownloads = 12;

class Api {
 public:
  enum class Lane : std::uint8_t {
    queries,
    lookups,
    totals,
    small_totals,
    listings,
    run_states  // They read all of a run's barriers too, and the viewer keeps asking.
  };
  static constexpr std::array kLaneThreads{kMaxQueries, kMaxQueries, 1, 4, 2, 3};

  explicit Api(const Reader::Connect& store) : sources_(store) {}

  // From any thread. Throws as HttpServer::Handler may.
  Response answer(const Request& request);

 private:
  Response run_query(const Request& request);

  Sources sources_;
  Places downloads_{kMaxDownloads};
  Places rank_tables_{2};  // Downloads that hold all of a run's totals.
};

}  // namespace lastin::serve
