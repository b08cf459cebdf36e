#include "agent/process/error_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstdio>
#include <utility>

#include "job/launch/children.h"
#include "os/process_title.h"

namespace lastin::agent {
namespace {

// An agent takes less to save what its ranks have left, and to say where.
constexpr itimerspec kLastWords{{}, {10, 0}};

bool relays = false;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

// No other signal ends a process that is stopped.
void die_after_last_words() {
  sigevent death{};
  death.sigev_notify = SIGEV_SIGNAL;
  death.sigev_signo = SIGKILL;
  int timer = 0;
  if (syscall(SYS_timer_create, CLOCK_MONOTONIC, &death, &timer) != 0) _exit(0);
  syscall(SYS_timer_settime, timer, 0, &kLastWords, nullptr);
}

// The kernel does it, so none of these processes need be running.
void continue_group_when_closed(const Fd& pipe) {
  fcntl(pipe.get(), F_SETOWN, -getpgrp());
  fcntl(pipe.get(), F_SETSIG, SIGCONT);
  fcntl(pipe.get(), F_SETFL, O_ASYNC);
}

[[noreturn]] void relay(const Fd& words, const Fd& starter) {
  ProcessTitle::current().replaced_by(kRelayProcessName).show();
  close_all_but({words.get(), starter.get()});
  std::array<pollfd, 2> sources{{{words.get(), POLLIN, 0}, {starter.get(), POLLIN, 0}}};
  std::array<char, PIPE_BUF> text{};
  while (true) {
    if (poll(sources.data(), sources.size(), -1) < 0) continue;
    if (sources[1].revents != 0) {
      sources[1].fd = -1;
      die_after_last_words();
    }
    if (sources[0].revents == 0) continue;
    const ssize_t size = read(words.get(), text.data(), text.size());
    if (size <= 0) _exit(0);
    const std::string_view said(text.data(), static_cast<std::size_t>(size));
    const std::size_t length = std::min(said.find('\0'), said.size());
    std::fwrite(said.data(), 1, length, stderr);
    if (length < said.size()) _exit(0);
  }
}

}  // namespace

void relay_standard_error(Fd starter) {
  continue_group_when_closed(starter);
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const Fd words(ends[0]);
  const Fd mouth(ends[1]);
  const pid_t child = fork();
  if (child == 0) relay(words, starter);
  // If there is no room for another process, the run is still worth recording.
  relays = child > 0 && dup2(mouth.get(), STDERR_FILENO) >= 0;
}

void end_relay() {
  if (std::exchange(relays, false)) std::ignore = write(STDERR_FILENO, "", 1);
}

}  // namespace lastin::agent
