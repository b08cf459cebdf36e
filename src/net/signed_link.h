// A TCP connection between two holders of the key, for the few messages of a run's start and end.
// Each side sends a random challenge, so that nothing can be replayed. Calls block.
#pragma once

#include <netinet/in.h>

#include <array>
#include <chrono>
#include <optional>
#include <string>

#include "net/fd.h"

namespace lastin {

using Deadline = std::chrono::steady_clock::time_point;

// For poll().
int milliseconds_until(Deadline deadline);

class SignedLink {
 public:
  // Of what a caller sends first: its challenge, and a message of four bytes.
  static constexpr int kGreetingBytes = 16 + 4 + 4 + 32;

  // Empty if nobody answers there in time.
  static std::optional<SignedLink> call(const sockaddr_in& address, std::string_view key,
                                        Deadline deadline);
  // For a connection just accepted. It sends this side's challenge, and does not wait.
  SignedLink(Fd socket, std::string_view key, bool caller = false);

  // Nothing is reported here: a link that is broken fails the next receive().
  void send(std::string_view message, Deadline deadline);
  // Empty if the link is closed, late, or not signed with the key.
  std::optional<std::string> receive(std::size_t most_bytes, Deadline deadline);

  [[nodiscard]] int fd() const { return socket_.get(); }

 private:
  using Digest = std::array<unsigned char, 32>;
  using Challenge = std::array<char, 16>;

  bool hear_challenge(Deadline deadline);
  [[nodiscard]] Digest sign(std::string_view message, bool by_caller, std::uint64_t number) const;
  bool read(void* data, std::size_t size, Deadline deadline);
  void write(std::string_view data, Deadline deadline);

  Fd socket_;
  bool caller_;
  Digest key_;
  Challenge mine_;
  std::optional<Challenge> theirs_;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
};

}  // namespace lastin
