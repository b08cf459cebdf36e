#include "serve/http.h"

#include <fmt/format.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <charconv>
#include <future>
#include <list>
#include <thread>

#include "base/error.h"
#include "serve/peer.h"

namespace lastin::serve {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;
using ErrorCode = boost::system::error_code;

struct Connection {
  explicit Connection(tcp::socket accepted) : socket(std::move(accepted)) {}

  tcp::socket socket;
  bool from_owner = false;
  bool keep_alive = false;
  bool takes_chunks = false;  // Otherwise a stream ends with the connection.
  std::string input;
};
using Client = std::shared_ptr<Connection>;

namespace {

// A stream holds a thread, so its client may not stall for ever.
constexpr std::chrono::seconds kStreamTimeout{30};
constexpr std::chrono::milliseconds kAcceptRetry{10};
// Otherwise the kernel takes megabytes for each client that never reads, and we must make them.
constexpr int kKernelUnsentBytes = 65'536;

tcp::acceptor listen_on(asio::io_context& io, const std::string& address) try {
  const auto colon = address.rfind(':');
  const char* const end = address.data() + address.size();
  std::uint16_t port = 0;
  if (colon == 0 || colon == std::string::npos ||
      std::from_chars(&address[colon + 1], end, port) != std::from_chars_result{end, {}}) {
    throw BadInput(fmt::format("{:?} is no address: give HOST:PORT", address));
  }
  if (address.starts_with('[') && address[colon - 1] == ']') {
    return {io, {asio::ip::make_address_v6(address.substr(1, colon - 2)), port}};
  }
  return {io, *tcp::resolver(io)
                   .resolve(tcp::v4(), address.substr(0, colon), std::to_string(port), {})
                   .begin()};
} catch (const boost::system::system_error& error) {
  throw BadInput(fmt::format("cannot listen on {:?}: choose another address or port ({})", address,
                             error.code().message()));
}

// Takes one request from the input, and notes whether another may follow it.
Request take_request(Connection& connection) {
  connection.keep_alive = false;
  http::request_parser<http::empty_body> parser;
  parser.header_limit(kMaxRequestBytes);
  parser.body_limit(UINT64_MAX);  // No body is read.
  ErrorCode error;
  connection.input.erase(0, parser.put(asio::buffer(connection.input), error));
  if (error)
    throw BadInput(fmt::format("that is no HTTP request of at most {} bytes", kMaxRequestBytes));
  const auto& message = parser.get();
  if (message.method() != http::verb::get) throw HttpError(405, "this server only reads: use GET");
  connection.keep_alive = parser.is_done() && parser.keep_alive();
  connection.takes_chunks = message.version() >= 11;

  Request request = Request::for_target(message.target());
  request.from_owner = connection.from_owner;
  for (const auto& field : message) {
    std::string name(field.name_string());
    std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
    request.headers[name] = field.value();
  }
  return request;
}

std::string head_of(const Response& response, const Connection& client) {
  const std::string framing = !response.stream
                                  ? fmt::format("Content-Length: {}\r\n", response.body.size())
                              : client.takes_chunks ? "Transfer-Encoding: chunked\r\n"
                                                    : "";
  return fmt::format("HTTP/1.1 {} {}\r\n{}{}Connection: {}\r\n\r\n", response.status,
                     http::obsolete_reason(http::int_to_status(response.status)),
                     header_lines(response), framing, client.keep_alive ? "keep-alive" : "close");
}

}  // namespace

// A connection lives for as long as an operation on it is under way. Only the loop's thread touches
// its socket.
class HttpServer::Loop {
 public:
  Loop(const std::string& address, int threads, Handler handler, std::span<const int> lanes)
      : handler_(std::move(handler)), lanes_(lanes.size()) {
    acceptor_ = listen_on(io_, address);
    port_ = acceptor_.local_endpoint().port();
    accept();
    for (int i = 0; i < threads; ++i) start_thread(work_);
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      for (int i = 0; i < lanes[lane]; ++i) start_thread(lanes_[lane]);
    }
    start_thread(io_);
  }

  [[nodiscard]] std::uint16_t port() const { return port_; }

 private:
  // A client that the server is waiting for, and the size of the response kept for it meanwhile.
  struct Wait {
    Client client;
    std::size_t bytes;
  };
  using Done = std::function<void()>;
  using Parts = std::array<std::string, 2>;  // So that a body is not copied to follow its head.

  void start_thread(asio::io_context& context) {
    threads_.emplace_back([&context](const std::stop_token& stop) {
      const auto busy = asio::make_work_guard(context);
      const std::stop_callback end(stop, [&] { context.stop(); });
      while (!context.stopped()) try {
          context.run();
        } catch (const std::exception&) {
          // Only a lack of memory gets here, and it has cost one client its connection.
        }
    });
  }

  void accept() {
    acceptor_.async_accept([this](ErrorCode error, tcp::socket socket) {
      if (error) {  // Such as a lack of descriptors.
        if (!waits_.empty()) drop_longest_wait();
        retry_.expires_after(kAcceptRetry);
        return retry_.async_wait([this](ErrorCode) { accept(); });
      }
      accept();
      const auto client = std::make_shared<Connection>(std::move(socket));
      client->socket.set_option(tcp::no_delay(true), error);
      setsockopt(client->socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
                 &kKernelUnsentBytes, sizeof kKernelUnsentBytes);
      client->from_owner = peer_users_.is_own(client->socket.native_handle());
      read_request(client);
    });
  }

  // The wait lasts until the last copy of the result is destroyed, or the client is dropped.
  std::shared_ptr<void> wait_for(const Client& client, std::size_t bytes) {
    while (!waits_.empty() &&
           (waits_.size() >= kMaxConnections || unsent_bytes_ + bytes > kMaxUnsentBytes)) {
      drop_longest_wait();
    }
    const auto wait = waits_.insert(waits_.end(), {client, bytes});
    unsent_bytes_ += bytes;
    return {nullptr, [this, client, wait](void*) {
              if (client->socket.is_open()) end(wait);
            }};
  }

  void end(std::list<Wait>::iterator wait) {
    unsent_bytes_ -= wait->bytes;
    waits_.erase(wait);
  }

  void drop_longest_wait() {
    ErrorCode ignored;
    waits_.front().client->socket.close(ignored);
    end(waits_.begin());
  }

  void read_request(const Client& client) {
    asio::async_read_until(
        client->socket, asio::dynamic_buffer(client->input, kMaxRequestBytes), "\r\n\r\n",
        [this, client, wait = wait_for(client, 0)](ErrorCode error, std::size_t) mutable {
          wait.reset();
          if (client->socket.is_open() && (!error || error == asio::error::not_found)) {
            asio::post(work_, [this, client] {
              answer(client, [&] { return handler_(take_request(*client)); });
            });
          }
        });
  }

  // On a worker's thread.
  void answer(const Client& client, const std::function<Response()>& make) try {
    Response response = make();
    if (response.later) {
      asio::post(lanes_.at(response.lane),
                 [this, client, later = std::move(response.later)] { answer(client, later); });
    } else if (response.stream) {
      asio::post(work_, [this, client, whole = std::move(response)] { stream(client, whole); });
    } else {
      respond(client, std::move(response));
    }
  } catch (const std::exception& error) {
    respond(client, error_response(error));
  }

  void stream(const Client& client, const Response& response) {
    bool begun = false;
    try {
      client->keep_alive &= client->takes_chunks;
      const auto chunk = [&](std::string_view piece) {
        const std::string head = std::exchange(begun, true) ? "" : head_of(response, *client);
        return client->takes_chunks ? fmt::format("{}{:x}\r\n{}\r\n", head, piece.size(), piece)
                                    : fmt::format("{}{}", head, piece);
      };
      response.stream([&](std::string_view piece) {
        if (!piece.empty()) send_and_wait(client, chunk(piece));
      });
      send_last(client, {chunk("")});
    } catch (const std::exception& error) {
      if (!begun) return respond(client, error_response(error));
      asio::post(io_, [client] {
        // Only a reset tells such a client that it has not had all.
        ErrorCode ignored;
        client->socket.set_option(tcp::socket::linger(!client->takes_chunks, 0), ignored);
        client->socket.close(ignored);
      });
    }
  }

  void respond(const Client& client, Response response) {
    send_last(client, {head_of(response, *client), std::move(response.body)});
  }

  void send_last(const Client& client, Parts bytes) {
    asio::post(io_, [this, client, bytes = std::move(bytes)]() mutable {
      const std::size_t size = bytes[0].size() + bytes[1].size();
      write(client, std::move(bytes), [this, client, wait = wait_for(client, size)]() mutable {
        wait.reset();
        if (client->keep_alive && client->socket.is_open()) read_request(client);
      });
    });
  }

  // Streams are few, and are never dropped to make room.
  void send_and_wait(const Client& client, std::string bytes) {
    auto sent = std::make_shared<std::promise<void>>();
    auto result = sent->get_future();
    asio::post(io_, [client, bytes = std::move(bytes), sent = std::move(sent)]() mutable {
      write(client, {std::move(bytes)}, [sent = std::move(sent)] { sent->set_value(); });
    });
    if (result.wait_for(kStreamTimeout) == std::future_status::timeout) {
      throw std::runtime_error("the client has stopped reading");
    }
    result.get();  // Throws if the write failed, which breaks the promise.
  }

  // Calls `done` unless it fails.
  static void write(const Client& client, Parts bytes, Done done) {
    const auto kept = std::make_shared<Parts>(std::move(bytes));
    asio::async_write(client->socket,
                      std::array{asio::buffer((*kept)[0]), asio::buffer((*kept)[1])},
                      [client, kept, done = std::move(done)](ErrorCode error, std::size_t) {
                        if (!error) done();
                      });
  }

  Handler handler_;
  std::uint16_t port_ = 0;
  // Longest first. Operations under way own the waits, so `io_` empties this as it is destroyed.
  std::list<Wait> waits_;
  std::size_t unsent_bytes_ = 0;
  asio::io_context io_;
  asio::io_context work_;
  std::vector<asio::io_context> lanes_;
  tcp::acceptor acceptor_{io_};
  PeerUsers peer_users_;
  asio::steady_timer retry_{io_};
  std::vector<std::jthread> threads_;
};

HttpServer::HttpServer(const std::string& address, int threads, Handler handler,
                       std::span<const int> lanes)
    : loop_(std::make_unique<Loop>(address, threads, std::move(handler), lanes)) {}

HttpServer::~HttpServer() = default;

std::uint16_t HttpServer::port() const { return loop_->port(); }

}  // namespace lastin::serve
