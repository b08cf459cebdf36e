#include "job/launch/signals.h"

#include <fcntl.h>

#include <array>
#include <atomic>

namespace lastin {
namespace {

std::atomic<int> caught_fd = -1;

void pass_on(int signal, siginfo_t* info, void* /*context*/) {
  const int saved = errno;
  const Signals::Caught caught{signal, info->si_pid};
  // A full pipe already wakes the launcher.
  [[maybe_unused]] const ssize_t written = write(caught_fd, &caught, sizeof caught);
  errno = saved;
}

}  // namespace

Signals::Signals() {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "pipe");
  read_end_ = Fd(ends[0]);
  write_end_ = Fd(ends[1]);
  caught_fd = ends[1];

  struct sigaction action {};
  action.sa_sigaction = pass_on;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  for (const int signal : {SIGCHLD, SIGINT, SIGTERM, SIGHUP, SIGTSTP, SIGUSR1, SIGUSR2}) {
    sigaction(signal, nullptr, &before_[signal]);
    // Under nohup, a hang-up must stay ignored.
    if (signal != SIGHUP || before_[signal].sa_handler != SIG_IGN)
      sigaction(signal, &action, nullptr);
  }
}

std::optional<Signals::Caught> Signals::next() {
  Caught caught{};
  if (read(fd(), &caught, sizeof caught) != sizeof caught) return std::nullopt;
  return caught;
}

pid_t Signals::fork() const {
  // Blocked meanwhile, so that the child never runs the launcher's handler.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, &before);
  const pid_t pid = ::fork();
  if (pid == 0) {
    restore();
    // A shell starts background jobs with this ignored, but one that is passed on is meant.
    std::signal(SIGINT, SIG_DFL);
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return checked(pid, "cannot start a process (is `ulimit -u` too low?)");
}

void Signals::restore() const {
  for (const auto& [signal, action] : before_) sigaction(signal, &action, nullptr);
}

}  // namespace lastin
