#include "net/stream_acceptor.h"

#include <fcntl.h>
#include <sys/socket.h>

#include <thread>
#include <vector>

namespace lastin {

StreamAcceptor::StreamAcceptor(const Fd& listener, std::string key, std::size_t max_message_bytes,
                               std::size_t max_unproved)
    : listener_(listener.get()),
      key_(std::move(key)),
      max_message_bytes_(max_message_bytes),
      max_unproved_(max_unproved) {
  checked(fcntl(listener_, F_SETFL, O_NONBLOCK), "fcntl");
}

std::optional<Stream> StreamAcceptor::accept(Deadline deadline, pollfd stop) {
  for (std::vector<pollfd> watched; std::chrono::steady_clock::now() < deadline;) {
    watched = {stop, {listener_, POLLIN, 0}};
    for (const Stream& stream : unproved_) watched.push_back({stream.fd(), stream.events(), 0});
    ::poll(watched.data(), watched.size(), milliseconds_until(deadline));
    if (watched[0].revents != 0) break;

    auto next = unproved_.begin();
    for (std::size_t i = 2; i < watched.size(); ++i) {
      const auto stream = next++;
      if (watched[i].revents == 0) continue;
      try {
        stream->pump();
      } catch (const std::exception&) {
        ++strangers_;
        unproved_.erase(stream);
        continue;
      }
      if (!stream->trusted()) continue;
      Stream proved = std::move(*stream);
      unproved_.erase(stream);
      return proved;
    }
    if (watched[1].revents != 0) take_connection();
  }
  return std::nullopt;
}

void StreamAcceptor::take_connection() {
  Fd socket(accept4(listener_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  const bool out_of_files = !socket && (errno == EMFILE || errno == ENFILE);
  if (socket) {
    unproved_.emplace_back(std::move(socket), Stream::Role::server, key_, max_message_bytes_);
  }
  if (unproved_.size() > (out_of_files ? 0 : max_unproved_)) {
    unproved_.pop_front();
    ++strangers_;
  } else if (out_of_files) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

}  // namespace lastin
