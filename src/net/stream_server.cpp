#include "net/stream_server.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <vector>

namespace lastin {
namespace {

constexpr std::size_t kMaxUnproved = 512;
constexpr std::size_t kMaxClients = 8192;
constexpr int kIdleMs = 300'000;

}  // namespace

StreamServer::StreamServer(const Fd& listener, std::string key, std::size_t max_request_bytes,
                           Handler handler)
    : listener_(listener.get()),
      key_(std::move(key)),
      max_request_bytes_(max_request_bytes),
      handler_(std::move(handler)) {
  checked(fcntl(listener_, F_SETFL, O_NONBLOCK), "fcntl");
  acceptor_ = std::jthread([this] { accept_loop(); });
}

StreamServer::~StreamServer() { stop_.wake(); }

void StreamServer::accept_loop() {
  std::list<Stream> unproved;
  for (std::vector<pollfd> watched;;) {
    watched = {stop_.watch(), {listener_, POLLIN, 0}};
    for (const Stream& stream : unproved) watched.push_back({stream.fd(), stream.events(), 0});
    ::poll(watched.data(), watched.size(), -1);
    if (watched[0].revents != 0) return;

    auto stream = unproved.begin();
    for (std::size_t i = 2; i < watched.size(); ++i) {
      const auto current = stream++;
      if (watched[i].revents == 0) continue;
      try {
        current->pump();
        if (!current->trusted()) continue;
        admit(std::move(*current));
      } catch (const std::exception&) {
        ++strangers_;
      }
      unproved.erase(current);
    }

    if (watched[1].revents == 0) continue;
    Fd socket(accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    const bool out_of_files = !socket && (errno == EMFILE || errno == ENFILE);
    if (socket) {
      unproved.emplace_back(std::move(socket), Stream::Role::server, key_, max_request_bytes_);
    }
    if (unproved.size() > (out_of_files ? 0 : kMaxUnproved)) {
      unproved.pop_front();
      ++strangers_;
    } else if (out_of_files) {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }
}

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
