#include "net/stream_server.h"

namespace lastin {
namespace {

constexpr std::size_t kMaxUnproved = 512;
constexpr std::size_t kMaxClients = 8192;
constexpr int kIdleMs = 300'000;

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
  for (;;) {
    while (const std::optional<std::string> request = stream.pump())
      stream.send(handler_(*request));
    std::array watched{stop_.watch(), pollfd{stream.fd(), stream.events(), 0}};
    if (::poll(watched.data(), watched.size(), kIdleMs) == 0 || watched[0].revents != 0) return;
  }
}

}  // namespace lastin
