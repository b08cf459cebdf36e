// The HTTP API: each route reads its parameters and calls one function of src/query, so a browser
// and a terminal get the same answers. docs/http-api.md describes the routes.
#pragma once

#include <array>

#include "base/places.h"
#include "serve/call.h"
#include "serve/message.h"
#include "serve/shared_answers.h"
#include "serve/sources.h"

namespace lastin::serve {

// These bound the server's memory. A query past its bound waits its turn, since queries are short.
// Those about one generation have as many threads again, so that they never wait behind rankings.
// Those that read a run's totals can take 100 MB, so only one view's worth go at a time, and those
// who ask the same share an answer.
// So few list all of a run's barriers, which may be tens of thousands.
// A download may last minutes, so one too many is refused.
inline constexpr int kMaxQueries = 12;
inline constexpr int kMaxDownloads = 12;
inline constexpr std::size_t kMaxSharedBytes = std::size_t{16} << 20;

class Api {
 public:
  enum class Lane : std::uint8_t {
    queries,
    lookups,
    totals,
    many_totals,  // Of all barriers, or of a chain of jobs.
    small_totals,
    listings,
    run_states,  // They read all of a run's barriers too, and the viewer keeps asking.
    waits        // For another reader's answer.
  };
  static constexpr std::array kLaneThreads{kMaxQueries, kMaxQueries, 4, 1, 4, 2, 3, 1};

  explicit Api(const Reader::Connect& store) : sources_(store) {}

  // From any thread. Throws as HttpServer::Handler may.
  Response answer(const Request& request);

 private:
  Response run_query(const Request& request);
  Response run_shared(const Request& request, Lane lane, SharedAnswers::Clock::time_point asked_at,
                      SharedAnswers::State state);

  Sources sources_;
  SharedAnswers answers_{kMaxSharedBytes};
  Places downloads_{kMaxDownloads};
  Places rank_tables_{2};  // Downloads that hold all of a run's totals.
};

}  // namespace lastin::serve
