#include "net/signed_link.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <limits>

#include "net/sodium.h"
#include "record/bytes.h"

namespace lastin {
namespace {

// Signed with every message, so that another version or protocol is refused.
constexpr std::string_view kProtocol = "lastin start-up 1";

bool await(const Fd& socket, short events, Deadline deadline) {
  pollfd watched{socket.get(), events};
  int ready = 0;
  do {
    ready = poll(&watched, 1, milliseconds_until(deadline));
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

}  // namespace

int milliseconds_until(Deadline deadline) {
  using std::chrono::milliseconds;
  const auto left = std::chrono::ceil<milliseconds>(deadline - std::chrono::steady_clock::now());
  return static_cast<int>(
      std::clamp<milliseconds::rep>(left.count(), 0, std::numeric_limits<int>::max()));
}

std::optional<SignedLink> SignedLink::call(const sockaddr_in& address, std::string_view key,
                                           Deadline deadline) {
  Fd socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "socket"));
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return std::nullopt;
  }
  // The other side speaks first, so this also waits for the connection.
  if (!await(socket, POLLIN, deadline)) return std::nullopt;
  SignedLink link(std::move(socket), key, true);
  if (!link.hear_challenge(deadline)) return std::nullopt;
  return link;
}

SignedLink::SignedLink(Fd socket, std::string_view key, bool caller)
    : socket_(std::move(socket)),
      caller_(caller),
      key_(derive_key<sizeof(Digest)>(key)),
      mine_(random_value<Challenge>()) {
  const int on = 1;
  setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  write({mine_.data(), mine_.size()}, Deadline());
}

bool SignedLink::hear_challenge(Deadline deadline) {
  Challenge theirs{};
  if (!theirs_ && read(theirs.data(), theirs.size(), deadline)) theirs_ = theirs;
  return theirs_.has_value();
}

SignedLink::Digest SignedLink::sign(std::string_view message, bool by_caller,
                                    std::uint64_t number) const {
  ByteWriter text;
  text.bytes(kProtocol);
  text.fixed(caller_ ? mine_ : *theirs_);
  text.fixed(caller_ ? *theirs_ : mine_);
  text.fixed(by_caller);
  text.fixed(number);
  text.bytes(message);
  Digest digest{};
  crypto_auth(digest.data(), bytes_of(text.view().data()), text.size(), key_.data());
  return digest;
}

void SignedLink::send(std::string_view message, Deadline deadline) {
  if (!hear_challenge(deadline)) return;
  ByteWriter frame;
  frame.fixed(static_cast<std::uint32_t>(message.size()));
  frame.bytes(message);
  frame.fixed(sign(message, caller_, sent_++));
  write(frame.view(), deadline);
}

std::optional<std::string> SignedLink::receive(std::size_t most_bytes, Deadline deadline) {
  std::uint32_t size = 0;
  if (!hear_challenge(deadline) || !read(&size, sizeof size, deadline) || size > most_bytes) {
    return std::nullopt;
  }
  std::string message(size, '\0');
  Digest given{};
  if (!read(message.data(), size, deadline) || !read(given.data(), given.size(), deadline) ||
      crypto_verify_32(given.data(), sign(message, !caller_, received_++).data()) != 0) {
    return std::nullopt;
  }
  return message;
}

bool SignedLink::read(void* data, std::size_t size, Deadline deadline) {
  for (std::size_t done = 0; done < size;) {
    const ssize_t count = recv(fd(), static_cast<char*>(data) + done, size - done, MSG_DONTWAIT);
    if (count > 0) {
      done += static_cast<std::size_t>(count);
    } else if (count == 0 || errno != EAGAIN || !await(socket_, POLLIN, deadline)) {
      return false;
    }
  }
  return true;
}

void SignedLink::write(std::string_view data, Deadline deadline) {
  while (!data.empty()) {
    const ssize_t count = ::send(fd(), data.data(), data.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count >= 0) {
      data.remove_prefix(static_cast<std::size_t>(count));
    } else if (errno != EAGAIN || !await(socket_, POLLOUT, deadline)) {
      shutdown(fd(), SHUT_RDWR);
      return;
    }
  }
}

}  // namespace lastin
