// Messages over a TCP socket, which only holders of the key can read or write. Only the calls
// that take a deadline block.
//
// Each end sends a random greeting. From both and the key come two session keys, one a direction,
// and each message is sealed with ChaCha20-Poly1305 under its number. The client's first message
// is empty and proves that it has the key. Until then the server keeps a few dozen bytes for it
// and sends nothing that depends on the key.
#pragma once

#include <netinet/in.h>

#include <array>
#include <chrono>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "os/fd.h"

namespace lastin {

using Deadline = std::chrono::steady_clock::time_point;

// For poll().
int milliseconds_until(Deadline deadline);

// The connection is of no more use.
class StreamError : public std::runtime_error {
  using runtime_error::runtime_error;
};

// The other end has another key or is another program, so connecting again will not help.
class StreamRefused : public StreamError {
  using StreamError::StreamError;
};

class Stream {
 public:
  enum class Role : std::uint8_t { client, server };

  // The socket is non-blocking, and may still be connecting. Longer messages are refused.
  Stream(Fd socket, Role role, std::string_view key, std::size_t max_message_bytes);
  // Starts to connect. Throws StreamError if that fails at once.
  static Stream connect(const sockaddr_in& address, std::string_view key,
                        std::size_t max_message_bytes);

  // One at a time: the last must have been answered, or flushed.
  void send(std::string message);
  // Moves what bytes it can, and gives a message once one is whole. Throws StreamError.
  std::optional<std::string> pump();

  // Once greeted. Nothing is reported here: a stream that is broken fails the next receive().
  void send(std::string message, Deadline deadline);
  // Nothing if it is late or the stream is broken.
  std::optional<std::string> receive(Deadline deadline);

  // For poll().
  [[nodiscard]] int fd() const { return socket_.get(); }
  [[nodiscard]] short events() const;
  [[nodiscard]] bool greeted() const { return greeted_; }
  // The other end has shown that it holds the key.
  [[nodiscard]] bool trusted() const { return received_ > 0; }
  [[nodiscard]] std::uint64_t bytes_moved() const { return bytes_moved_; }

 private:
  using Key = std::array<unsigned char, 32>;

  [[nodiscard]] bool await(short wanted, Deadline deadline) const;
  void flush();
  bool fill(std::size_t bytes);
  void take_greeting();
  std::optional<std::string> take_message();
  void seal(std::string_view message);
  [[noreturn]] void refuse();

  Fd socket_;
  Role role_;
  std::size_t max_message_bytes_;
  Key secret_;
  Key send_key_{};
  Key receive_key_{};
  std::string greeting_;
  std::optional<std::string> waiting_;  // Given to send() before the greetings were exchanged.
  std::string in_;
  std::size_t filled_ = 0;
  std::string out_;
  std::size_t flushed_ = 0;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  std::uint64_t bytes_moved_ = 0;
  bool greeted_ = false;
};

}  // namespace lastin
