// How a process and its host's agent meet, over a Unix stream socket. It needs no C++ runtime.
//
//   process                            agent
//   Hello, with its segment's file  ->
//   its settings, once all ranks of the job have said hello
//                                   <- Welcome, then its offer to the other agents or a problem
//   on rank 0: all ranks' offers    ->
//                                   <- on rank 0: the verdict
//   on other leaders: the verdict   ->
//                                   <- on leaders: kHandover, with the files that a keeper needs
//                                   <- kServing, once the host's helpers have started
//
// After that any byte wakes the agent, and the socket closes when either end has gone. An agent
// that has ended its work in good order sends a zero byte last. While it waits for other ranks'
// work, it repeats kServing to those that have finalized.
//
// If the socket closes with no last word, all helpers were killed, and the ranks return:
//
//   Hello, with the segment and those files ->
//                                   <- kServing once all have, or else kGivenUp
#pragma once

#include <sys/socket.h>

#include <cerrno>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

#include "os/cores.h"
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
inline constexpr char kHandover = 2;
inline constexpr char kGivenUp = 3;  // A last word: no keeper can go on with this host.
// In a segment's `finalizing`: a handler has made that call inside another. The library may then
// move no more of its messages, so agents let all ranks off their last meeting.
inline constexpr std::uint32_t kFinalizingInCall = 2;

struct Hello {
  std::uint32_t version = kVersion;
  std::uint32_t rank = 0;
  std::uint32_t ranks = 0;
  std::uint32_t one_machine = 0;  // All ranks of the job share a loopback interface.
  std::uint64_t returning = 0;    // How many do, if its helpers were killed.
  Cores cores;                    // Its own, and its launcher's.
};

struct Welcome {
  std::uint64_t ticks_per_ms = 0;
  std::uint16_t counter = 0;  // Ticks are the processor's counter, and else the raw clock.
  std::uint16_t able = 0;
  std::uint32_t leader = 0;  // The host's lowest rank.
  std::uint64_t ranks_here = 0;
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

// Whether there were any. One is the handover, if it came after MPI_Init had gone on. Its files are
// closed.
inline bool take_words_before_last(int socket) {
  bool any = false;
  for (char next = 0; recv(socket, &next, 1, MSG_DONTWAIT | MSG_PEEK) > 0 &&
                      (next == kServing || next == kHandover);) {
    any = recv(socket, &next, 1, MSG_DONTWAIT) > 0;
  }
  return any;
}
// Of an agent whose socket has closed. It can be asked again.
inline bool ended_in_good_order(int socket) {
  take_words_before_last(socket);
  char last = 0;
  return recv(socket, &last, 1, MSG_DONTWAIT | MSG_PEEK) > 0 && last == 0;
}

// Descriptors, and then -1.
using Files = std::array<int, 4>;
inline constexpr Files kNoFiles{-1, -1, -1, -1};

// As send, without a signal.
inline ssize_t send_with_files(int socket, const void* bytes, std::size_t size,
                               const Files& files) {
  const std::size_t used = std::span(files.begin(), std::ranges::find(files, -1)).size_bytes();
  iovec part{const_cast<void*>(bytes), size};  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof files)> control{};
  const msghdr header{nullptr, 0, &part, 1, control.data(), CMSG_SPACE(used), 0};
  cmsghdr* const rights = CMSG_FIRSTHDR(&header);
  *rights = {CMSG_LEN(used), SOL_SOCKET, SCM_RIGHTS};
  std::memcpy(CMSG_DATA(rights), files.data(), used);
  return sendmsg(socket, &header, MSG_NOSIGNAL);
}

struct Received {
  ssize_t size = 0;
  pid_t sender = 0;  // With SO_PASSCRED, as this process's namespace has it.
  Files files = kNoFiles;
};

// As recv.
inline Received receive_with_files(int socket, void* bytes, std::size_t size, int flags) {
  iovec part{bytes, size};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred)) + CMSG_SPACE(sizeof(Files))> room{};
  msghdr header{nullptr, 0, &part, 1, room.data(), room.size(), 0};
  Received got{recvmsg(socket, &header, flags | MSG_CMSG_CLOEXEC)};
  for (cmsghdr* one = got.size > 0 ? CMSG_FIRSTHDR(&header) : nullptr; one != nullptr;
       one = CMSG_NXTHDR(&header, one)) {
    if (one->cmsg_type == SCM_CREDENTIALS) {
      std::memcpy(&got.sender, CMSG_DATA(one) + offsetof(ucred, pid), sizeof got.sender);
    } else if (one->cmsg_type == SCM_RIGHTS) {
      std::memcpy(got.files.data(), CMSG_DATA(one),
                  std::min<std::size_t>(one->cmsg_len - CMSG_LEN(0), sizeof got.files));
    }
  }
  return got;
}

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
