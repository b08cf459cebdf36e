#include "net/stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <limits>

#include "net/sodium.h"

namespace lastin {
namespace {

// The digit is the version of this framing.
constexpr std::string_view kClientMagic = "lastin1?";
constexpr std::string_view kServerMagic = "lastin1!";
constexpr std::size_t kRandomBytes = 32;
constexpr std::size_t kGreetingBytes = kClientMagic.size() + kRandomBytes;
constexpr std::size_t kTagBytes = crypto_aead_chacha20poly1305_ABYTES;
using Length = std::uint32_t;  // Of a message with its tag. Zero is the server's refusal.

const unsigned char* nonce_of(const std::uint64_t& number) {
  return reinterpret_cast<const unsigned char*>(&number);
}

[[noreturn]] void throw_errno() { throw StreamError(std::generic_category().message(errno)); }

}  // namespace

int milliseconds_until(Deadline deadline) {
  using std::chrono::milliseconds;
  const auto now = std::chrono::steady_clock::now();
  const auto left = std::chrono::ceil<milliseconds>(std::max(deadline, now) - now);
  return static_cast<int>(
      std::min<milliseconds::rep>(left.count(), std::numeric_limits<int>::max()));
}

Stream Stream::connect(const sockaddr_in& address, std::string_view key,
                       std::size_t max_message_bytes) {
  Fd socket(checked(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
  // So that the port which this end happens to get cannot keep a server from starting.
  const int on = 1;
  setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    throw_errno();
  }
  return {std::move(socket), Role::client, key, max_message_bytes};
}

Stream::Stream(Fd socket, Role role, std::string_view key, std::size_t max_message_bytes)
    : socket_(std::move(socket)),
      role_(role),
      max_message_bytes_(max_message_bytes),
      secret_(derive_key<sizeof(Key)>(key)) {
  const int on = 1;
  setsockopt(fd(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  greeting_ = role == Role::client ? kClientMagic : kServerMagic;
  greeting_.resize(kGreetingBytes);
  randombytes_buf(&greeting_[kClientMagic.size()], kRandomBytes);
  out_ = greeting_;
}

short Stream::events() const { return out_.empty() ? POLLIN : POLLIN | POLLOUT; }

void Stream::send(std::string message) {
  if (greeted_) {
    seal(message);
  } else {
    waiting_ = std::move(message);
  }
}

void Stream::seal(std::string_view message) {
  const auto length = static_cast<Length>(message.size() + kTagBytes);
  const std::size_t at = out_.size();
  out_.resize(at + sizeof length + length);
  std::memcpy(&out_[at], &length, sizeof length);
  crypto_aead_chacha20poly1305_encrypt(bytes_of(&out_[at + sizeof length]), nullptr,
                                       bytes_of(message.data()), message.size(), nullptr, 0,
                                       nullptr, nonce_of(sent_), send_key_.data());
  ++sent_;
}

void Stream::flush() {
  while (flushed_ < out_.size()) {
    const ssize_t count = ::send(fd(), &out_[flushed_], out_.size() - flushed_, MSG_NOSIGNAL);
    if (count < 0 && errno == EAGAIN) return;
    if (count < 0) throw_errno();
    flushed_ += static_cast<std::size_t>(count);
    bytes_moved_ += static_cast<std::size_t>(count);
  }
  std::string().swap(out_);
  flushed_ = 0;
}

// Reads no further than `bytes`, and takes memory only as they arrive.
bool Stream::fill(std::size_t bytes) {
  constexpr std::size_t kStepBytes = 256U << 10;
  while (filled_ < bytes) {
    in_.resize(std::min(bytes, filled_ + kStepBytes));
    const ssize_t count = ::recv(fd(), &in_[filled_], in_.size() - filled_, 0);
    if (count < 0 && errno == EAGAIN) return false;
    if (count < 0) throw_errno();
    if (count == 0) throw StreamError("the connection was closed");
    filled_ += static_cast<std::size_t>(count);
    bytes_moved_ += static_cast<std::size_t>(count);
  }
  return true;
}

void Stream::take_greeting() {
  const bool client = role_ == Role::client;
  // A socket that connects to a free port of its own machine can, rarely, reach itself.
  if (in_ == greeting_) throw StreamError("Connection refused");
  if (!in_.starts_with(client ? kServerMagic : kClientMagic)) {
    throw StreamRefused("it is not a collector of this version of lastin; check --collectors");
  }
  const std::string both = client ? greeting_ + in_ : in_ + greeting_;
  std::array<Key, 2> keys{};
  crypto_generichash(reinterpret_cast<unsigned char*>(&keys), sizeof keys, bytes_of(both.data()),
                     both.size(), secret_.data(), secret_.size());
  send_key_ = keys[client ? 0 : 1];
  receive_key_ = keys[client ? 1 : 0];
  filled_ = 0;
  greeted_ = true;
  if (client) seal("");
  if (waiting_) seal(*std::exchange(waiting_, std::nullopt));
}

void Stream::refuse() {
  if (role_ == Role::server && !trusted()) {
    out_.append(sizeof(Length), '\0');
    flush();
  }
  throw StreamError("a message was too long, or not sealed with the key");
}

std::optional<std::string> Stream::take_message() {
  Length length = 0;
  if (!fill(sizeof length)) return std::nullopt;
  std::memcpy(&length, in_.data(), sizeof length);
  if (length == 0 && role_ == Role::client) {
    throw StreamRefused("it has another key; give the --key-file that the collectors have");
  }
  const bool proof = role_ == Role::server && !trusted();
  if (length < kTagBytes || length - kTagBytes > (proof ? 0 : max_message_bytes_)) refuse();
  if (!fill(sizeof length + length)) return std::nullopt;
  std::string message(length - kTagBytes, '\0');
  if (crypto_aead_chacha20poly1305_decrypt(bytes_of(message.data()), nullptr, nullptr,
                                           bytes_of(&in_[sizeof length]), length, nullptr, 0,
                                           nonce_of(received_), receive_key_.data()) != 0) {
    refuse();
  }
  ++received_;
  std::string().swap(in_);
  filled_ = 0;
  if (proof) return std::nullopt;
  return message;
}

std::optional<std::string> Stream::pump() {
  if (!greeted_) {
    flush();
    if (!fill(kGreetingBytes)) return std::nullopt;
    take_greeting();
  }
  // Read first: a refusal must be seen even though the server has stopped taking our bytes.
  std::optional<std::string> message = take_message();
  flush();
  return message;
}

bool Stream::await(short wanted, Deadline deadline) const {
  pollfd watched{fd(), wanted, 0};
  int ready = 0;
  do {
    ready = ::poll(&watched, 1, milliseconds_until(deadline));
  } while (ready < 0 && errno == EINTR);
  return ready > 0;
}

void Stream::send(std::string message, Deadline deadline) try {
  send(std::move(message));
  for (flush(); !out_.empty(); flush()) {
    if (!await(POLLOUT, deadline)) throw StreamError("no answer");
  }
} catch (const StreamError&) {
  shutdown(fd(), SHUT_RDWR);
}

std::optional<std::string> Stream::receive(Deadline deadline) try {
  for (;;) {
    if (std::optional<std::string> message = pump()) return message;
    if (!await(events(), deadline)) return std::nullopt;
  }
} catch (const StreamError&) {
  return std::nullopt;
}

}  // namespace lastin
