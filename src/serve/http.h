// A small HTTP server for GET requests, on Boost.Beast. It knows nothing of lastin's data.
//
// One thread does all the waiting for clients, so an idle or slow one holds no thread. Past either
// bound below, the client that has kept the server waiting longest is dropped.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "serve/message.h"

namespace lastin::serve {

// This leaves half of the usual limit on open files to the store.
inline constexpr std::size_t kMaxConnections = 512;
// Of responses that clients have yet to take.
inline constexpr std::size_t kMaxUnsentBytes = std::size_t{32} << 20;
// Of the request line and the headers together.
inline constexpr std::size_t kMaxRequestBytes = std::size_t{16} << 10;

class HttpServer {
 public:
  // Called from many threads at once. What it throws is sent as its error_response().
  using Handler = std::function<Response(const Request&)>;

  // Serves from now on. `address` is HOST:PORT, and port 0 picks a free one. Requests beyond
  // `threads` wait for one. `lanes` says how many further threads each lane of Response::later has.
  // Throws BadInput if the address cannot be had.
  HttpServer(const std::string& address, int threads, Handler handler,
             std::span<const int> lanes = {});
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  [[nodiscard]] std::uint16_t port() const;

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace lastin::serve
