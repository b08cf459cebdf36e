#include "net/stream_server.h"

#include <netinet/tcp.h>

#include <utility>

namespace lastin {
namespace {

constexpr std::size_t kMaxUnproved = 512;
constexpr std::size_t kMaxClients = 8192;
constexpr int kIdleMs = 300'000;

// The kernel of a process that is only stopped answers these.
void probe_while_idle(int socket) {
  const int on = 1;
  const int seconds = 2;
  const int probes = 4;
  setsockopt(socket, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPIDLE, &seconds, sizeof seconds);
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPINTVL, &seconds, sizeof seconds);
  setsockopt(socket, IPPROTO_TCP, TCP_KEEPCNT, &probes, sizeof probes);
  // They are not sent while a reply is unacknowledged.
  const int limit_ms = 1000 * seconds * (1 + probes);
  setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &limit_ms, sizeof limit_ms);
}

}  // namespace

StreamServer::StreamServer(const Fd& listener, std::string key, std::size_t max_request_bytes,
                           Handler handler)
    : acceptor_(listener, std::move(key), max_request_bytes, kMaxUnproved),
      handler_(std::move(handler)),
      accepting_([this] {
        while (auto stream = acceptor_.accept(Deadline::max(), stop_.watch())) {
          try {
            admit(std::move(*stream));
          } catch (const std::exception&) {
            // There is no thread for it now. The client asks again.
          }
        }
      }) {}

StreamServer::~StreamServer() { stop_.wake(); }

void StreamServer::admit(Stream stream) {
  clients_.remove_if([](const Client& client) { return client.gone || !client.thread.joinable(); });
  if (clients_.size() >= kMaxClients) return;
  Client& client = clients_.emplace_back();
  client.thread = std::jthread([this, &client, given = std::move(stream)]() mutable {
    try {
      Stream own = std::move(given);
      converse(own);
    } catch (const std::exception&) {
      // The client sees the connection close, and asks again.
    }
    client.gone = true;
  });
}

void StreamServer::converse(Stream& stream) {
  Caller caller{.reassure = [&] {
    stream.send("", std::chrono::steady_clock::now() + std::chrono::seconds(1));
  }};
  caller.socket = stream.fd();
  for (bool probing = false;;) {
    while (const std::optional<std::string> request = stream.pump())
      stream.send(handler_(*request, caller));
    if (caller.held && !std::exchange(probing, true)) probe_while_idle(stream.fd());
    std::array watched{stop_.watch(), pollfd{stream.fd(), stream.events(), 0}};
    if (::poll(watched.data(), watched.size(), caller.held ? -1 : kIdleMs) == 0 ||
        watched[0].revents != 0)
      return;
  }
}

}  // namespace lastin
