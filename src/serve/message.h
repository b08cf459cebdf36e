// HTTP requests and responses as handlers see them, and their form on the wire.
#pragma once

#include <exception>
#include <functional>
#include <map>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace lastin::serve {

struct Request {
  using Fields = std::map<std::string, std::string, std::less<>>;

  std::vector<std::string> path;  // Split before it is decoded, so a name may hold a slash.
  Fields query;
  Fields headers;           // By lower-case name.
  bool from_owner = false;  // The client is a process of the server's own user, on this machine.

  // The path and the query of "/PATH?QUERY".
  static Request for_target(std::string_view target);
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
  std::string download_as;  // A file name, of any text, or empty.
  // If set, this makes the real response once a thread of the server's `lane` is free.
  std::function<Response()> later;
  std::size_t lane = 0;
  bool in_doubt = false;  // The body says that too few collectors answered.
};

// A refusal with a status of its own.
class HttpError : public std::runtime_error {
 public:
  HttpError(int status, const std::string& message) : runtime_error(message), status_(status) {}
  [[nodiscard]] int status() const { return status_; }

 private:
  int status_;
};

// {"error": message}. BadInput gives 400, Unsure and a lack of memory 503, and all else 500.
Response error_response(const std::exception& error);

// The header lines that describe a response, but for those of its framing.
std::string header_lines(const Response& response);

// Makes any text fit to be a part of a path, or a parameter.
std::string url_encode(std::string_view text);

}  // namespace lastin::serve
