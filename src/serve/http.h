// A small HTTP server for GET requests, on CivetWeb. It knows nothing of lastin's data.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

struct mg_context;

namespace lastin::serve {

// Of the request line and the headers together.
inline constexpr int kMaxRequestBytes = 16 * 1024;

struct Request {
  using Fields = std::map<std::string, std::string, std::less<>>;

  std::string method;
  std::vector<std::string> path;  // Split before it is decoded, so a name may hold a slash.
  Fields query;
  Fields headers;  // By lower-case name.

  // Empty if it is absent.
  [[nodiscard]] std::string_view header(std::string_view name) const;
};

struct Response {
  using Write = std::function<void(std::string_view)>;

  int status = 200;
  std::string type = "application/json";
  std::string body;
  // If set, this makes the body piece by piece. Write throws once the client has gone. An exception
  // before the first piece becomes an error response; a later one cuts the connection, so that the
  // client cannot take the part for the whole.
  std::function<void(const Write&)> stream;
  std::string download_as;  // A file name of plain ASCII, or empty.
};

// A refusal with a status of its own. BadInput gives 400, Unsure 503 and all else 500.
class HttpError : public std::runtime_error {
 public:
  HttpError(int status, const std::string& message) : runtime_error(message), status_(status) {}
  [[nodiscard]] int status() const { return status_; }

 private:
  int status_;
};

// Makes any text fit to be a part of a path, or a parameter.
std::string url_encode(std::string_view text);

class HttpServer {
 public:
  // Called from many threads at once. What it throws is sent as {"error": message}.
  using Handler = std::function<Response(const Request&)>;

  // Serves from now on. `address` is HOST:PORT, and port 0 picks a free one. Each connection holds
  // a thread, and those past `threads` wait. Throws BadInput if the address cannot be had.
  HttpServer(const std::string& address, int threads, Handler handler);
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  ~HttpServer();

  [[nodiscard]] std::uint16_t port() const;

 private:
  Handler handler_;
  mg_context* context_ = nullptr;
};

}  // namespace lastin::serve
