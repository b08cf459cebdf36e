// How a process and its host's agent meet, over a Unix stream socket. It needs no C++ runtime.
//
//   process                            agent
//   Hello, with its segment's file  ->
//   its settings, once all ranks of the job have said hello
//                                   <- Welcome, then its offer to the other agents or a problem
//   on rank 0: all ranks' offers    ->
//                                   <- on rank 0: the verdict
//   on other leaders: the verdict   ->
//                                   <- kServing, once the host's helpers have started
//
// After that any byte wakes the agent, and the socket closes when either end has gone. An agent
// that has ended its work in good order sends a zero byte last. While it waits for other ranks'
// work, it repeats kServing to those that have finalized.
#pragma once

#include <sched.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstdint>
#include <string_view>

#include "timeline/format.h"

namespace lastin::timeline {

inline constexpr const char* kAgentProgram = "lastin-agent";
// The agent goes by its lowest rank's variables, whichever rank started it. They are sent as
// "NAME=VALUE", each with a zero after it.
constexpr bool is_setting(std::string_view variable) {
  return variable.starts_with("LASTIN_") || variable.starts_with("OMPI_LASTIN_") ||
         variable.starts_with("SLURM_LASTIN_");
}
// Where the agent finds its listening socket.
inline constexpr int kListenerDescriptor = 3;
// And a pipe that closes when the process that started it, whose standard error it has, is gone.
inline constexpr int kStarterDescriptor = 4;
inline constexpr char kServing = 1;

struct Hello {
  std::uint32_t version = kVersion;
  std::uint32_t rank = 0;
  std::uint32_t ranks = 0;
  std::uint32_t one_machine = 0;  // All ranks of the job share a loopback interface.
  cpu_set_t cores{};              // Its own, and its launcher's.
};

struct Welcome {
  std::uint64_t ticks_per_ms = 0;
  std::uint16_t counter = 0;  // Ticks are the processor's counter, and else the raw clock.
  std::uint16_t able = 0;
  std::uint32_t leader = 0;  // The host's lowest rank.
};

// Each of these is false if the peer has gone, or the socket's time limit has passed.
inline bool send_all(int socket, const void* bytes, std::size_t size) {
  for (const char* next = static_cast<const char*>(bytes); size > 0;) {
    const ssize_t sent = send(socket, next, size, MSG_NOSIGNAL);
    if (sent < 0 && errno == EINTR) continue;
    if (sent <= 0) return false;
    next += sent;
    size -= static_cast<std::size_t>(sent);
  }
  return true;
}
inline bool receive_all(int socket, void* bytes, std::size_t size) {
  for (char* next = static_cast<char*>(bytes); size > 0;) {
    const ssize_t got = recv(socket, next, size, 0);
    if (got < 0 && errno == EINTR) continue;
    if (got <= 0) return false;
    next += got;
    size -= static_cast<std::size_t>(got);
  }
  return true;
}
// A message is its length in 32 bits, and its bytes.
inline bool send_message(int socket, std::string_view message) {
  const auto size = static_cast<std::uint32_t>(message.size());
  return send_all(socket, &size, sizeof size) && send_all(socket, message.data(), size);
}

// For sendmsg and recvmsg: a Hello, and room for one file.
struct HelloPacket {
  Hello hello;
  iovec part{&hello, sizeof hello};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{nullptr, 0, &part, 1, control.data(), control.size(), 0};
};

// No user, and no process, if it is not known.
inline ucred peer_of_socket(int socket) {
  ucred peer{0, ~uid_t{0}, ~gid_t{0}};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}
// Whether the other end of the socket is a process of this user.
inline bool peer_is_own_user(int socket, uid_t user) { return peer_of_socket(socket).uid == user; }

}  // namespace lastin::timeline
