#include "serve/http.h"

#include <civetweb.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <nlohmann/json.hpp>
#include <span>
#include <system_error>
#include <thread>

#include "record/error.h"

namespace lastin::serve {
namespace {

// No other site may frame, embed or sniff a response, and the page runs only its own script.
constexpr std::string_view kGuardHeaders =
    "Content-Security-Policy: default-src 'self'; img-src data:; base-uri 'none'; "
    "frame-ancestors 'none'\r\n"
    "Cross-Origin-Resource-Policy: same-origin\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Referrer-Policy: no-referrer\r\n"
    "Cache-Control: no-store\r\n";

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    const auto part = text.substr(0, text.find(separator));
    if (!part.empty()) parts.push_back(part);
    text.remove_prefix(std::min(text.size(), part.size() + 1));
  }
  return parts;
}

std::string decode(std::string_view text, bool plus_is_space) {
  const int size = static_cast<int>(text.size());
  std::string out(text.size() + 1, '\0');
  out.resize(mg_url_decode(text.data(), size, out.data(), size + 1, plus_is_space ? 1 : 0));
  return out;
}

Request parse(const mg_request_info& info) {
  Request request{.method = info.request_method};
  for (const auto part : split(info.local_uri_raw, '/'))
    request.path.push_back(decode(part, false));
  for (const auto pair : split(info.query_string != nullptr ? info.query_string : "", '&')) {
    const auto name = pair.substr(0, pair.find('='));
    request.query[decode(name, true)] =
        decode(pair.substr(std::min(pair.size(), name.size() + 1)), true);
  }
  for (const auto& header : std::span(info.http_headers).first(info.num_headers)) {
    std::string name = header.name;
    std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
    request.headers[name] = header.value;
  }
  return request;
}

// One response on its way to a client.
class Reply {
 public:
  explicit Reply(mg_connection* connection) : connection_(connection) {}

  void send(const Response& response) {
    if (!response.stream) {
      write(head(response, fmt::format("Content-Length: {}", response.body.size())) +
            response.body);
      return;
    }
    const auto chunk = [&](std::string_view piece) {
      if (!begun_) write(head(response, "Transfer-Encoding: chunked"));
      write(fmt::format("{:x}\r\n{}\r\n", piece.size(), piece));
    };
    response.stream([&](std::string_view piece) {
      if (!piece.empty()) chunk(piece);
    });
    chunk("");
  }

  void fail(int status, const std::exception& error) {
    if (begun_) return mg_disable_connection_keep_alive(connection_);
    const auto body = nlohmann::json{{"error", error.what()}}.dump(
        -1, ' ', false, nlohmann::json::error_handler_t::replace);
    try {
      send({.status = status, .body = body + '\n'});
    } catch (const std::exception&) {
      mg_disable_connection_keep_alive(connection_);
    }
  }

 private:
  [[nodiscard]] std::string head(const Response& response, std::string_view framing) const {
    std::string extra;
    if (response.status == 401) extra = "WWW-Authenticate: Bearer\r\n";
    if (response.status == 405) extra = "Allow: GET\r\nConnection: close\r\n";
    if (!response.download_as.empty()) {
      extra =
          fmt::format("Content-Disposition: attachment; filename=\"{}\"\r\n", response.download_as);
    }
    return fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}; charset=utf-8\r\n{}\r\n{}{}\r\n",
                       response.status, mg_get_response_code_text(connection_, response.status),
                       response.type, framing, kGuardHeaders, extra);
  }

  void write(std::string_view bytes) {
    begun_ = true;
    if (mg_write(connection_, bytes.data(), bytes.size()) != static_cast<int>(bytes.size())) {
      throw std::runtime_error("the client has gone");
    }
  }

  mg_connection* connection_;
  bool begun_ = false;
};

void answer(mg_connection* connection) {
  const mg_request_info& info = *mg_get_request_info(connection);
  Reply reply(connection);
  try {
    const Request request = parse(info);
    if (request.method != "GET") {
      mg_disable_connection_keep_alive(connection);  // Or its body, of any size, would be read.
      throw HttpError(405, "this server only reads: use GET");
    }
    reply.send((*static_cast<const HttpServer::Handler*>(info.user_data))(request));
  } catch (const HttpError& error) {
    reply.fail(error.status(), error);
  } catch (const BadInput& error) {
    reply.fail(400, error);
  } catch (const Unsure& error) {
    reply.fail(503, error);
  } catch (const std::exception& error) {
    reply.fail(500, error);
  }
}

// CivetWeb's threads have stacks of only 100 kB, so a thread of the usual size does the work.
int on_request(mg_connection* connection) {
  try {
    std::thread(answer, connection).join();
  } catch (const std::system_error& error) {
    Reply(connection).fail(503, error);
  }
  return 1;  // Answered, so CivetWeb's own handling of files never runs.
}

// CivetWeb tells why it could not start only through its log, on the thread that starts it.
std::string& first_complaint() {
  thread_local std::string complaint;
  return complaint;
}

int on_log(const mg_connection* /*connection*/, const char* message) {
  if (first_complaint().empty()) first_complaint() = message;
  return 1;
}

}  // namespace

std::string_view Request::header(std::string_view name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string_view() : found->second;
}

std::string url_encode(std::string_view text) {
  std::string out(3 * text.size() + 1, '\0');
  out.resize(mg_url_encode(std::string(text).c_str(), out.data(), out.size()));
  return out;
}

HttpServer::HttpServer(const std::string& address, int threads, Handler handler)
    : handler_(std::move(handler)) {
  // CivetWeb would take a bare port to mean every interface, and a comma to start a second address.
  const auto colon = address.rfind(':');
  if (colon == 0 || colon >= address.size() - 1 || address.find(',') != std::string::npos ||
      address.find_first_not_of("0123456789", colon + 1) != std::string::npos) {
    throw BadInput(fmt::format("{:?} is no address: give HOST:PORT", address));
  }
  const std::string thread_count = std::to_string(threads);
  const std::string request_bytes = std::to_string(kMaxRequestBytes);
  // clang-format off
  auto options = std::to_array<const char*>({
      "listening_ports", address.c_str(),
      "num_threads", thread_count.c_str(),
      "max_request_size", request_bytes.c_str(),
      "decode_url", "no",
      "tcp_nodelay", "1",
      "enable_keep_alive", "yes",
      "keep_alive_timeout_ms", "2000",
      "request_timeout_ms", "30000",
      nullptr});
  // clang-format on
  const mg_callbacks callbacks{.begin_request = on_request, .log_message = on_log};
  first_complaint().clear();
  context_ = mg_start(&callbacks, &handler_, options.data());
  if (context_ == nullptr) {
    throw BadInput(fmt::format("cannot listen on {:?}: choose another address or port ({})",
                               address, first_complaint()));
  }
}

HttpServer::~HttpServer() { mg_stop(context_); }

std::uint16_t HttpServer::port() const {
  mg_server_port port{};
  mg_get_server_ports(context_, 1, &port);
  return static_cast<std::uint16_t>(port.port);
}

}  // namespace lastin::serve
