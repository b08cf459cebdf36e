#include "agent/process/error_relay.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <cstdio>

#include "job/launch/children.h"

namespace lastin::agent {
namespace {

// An agent takes less to save what its ranks have left, and to say where.
constexpr unsigned kLastWordsSeconds = 10;

[[noreturn]] void relay(const Fd& words, const Fd& starter) {
  prctl(PR_SET_NAME, kRelayProcessName);
  close_all_but({words.get(), starter.get()});
  std::signal(SIGALRM, SIG_DFL);
  std::array<pollfd, 2> sources{{{words.get(), POLLIN, 0}, {starter.get(), POLLIN, 0}}};
  std::array<char, PIPE_BUF> text{};
  while (true) {
    if (poll(sources.data(), sources.size(), -1) < 0) continue;
    if (sources[1].revents != 0) {
      sources[1].fd = -1;
      alarm(kLastWordsSeconds);
    }
    if (sources[0].revents == 0) continue;
    const ssize_t size = read(words.get(), text.data(), text.size());
    if (size <= 0) _exit(0);
    std::fwrite(text.data(), 1, static_cast<std::size_t>(size), stderr);
  }
}

}  // namespace

void relay_standard_error(Fd starter) {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC), "pipe");
  const Fd words(ends[0]);
  const Fd mouth(ends[1]);
  const pid_t child = fork();
  if (child == 0) relay(words, starter);
  // If there is no room for another process, the run is still worth recording.
  if (child > 0) dup2(mouth.get(), STDERR_FILENO);
}

}  // namespace lastin::agent
