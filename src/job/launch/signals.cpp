#include "job/launch/signals.h"

#include <fcntl.h>

#include <array>
#include <atomic>

#include "base/start.h"

namespace lastin {
namespace {

std::atomic<int> caught_fd = -1;
std::atomic<bool> continued = false;  // Since the last SIGTSTP.

void pass_on(int signal, siginfo_t* info, void* /*context*/) {
  if (signal == SIGTSTP || signal == SIGCONT) continued = signal == SIGCONT;
  if (signal == SIGCONT) return;
  const int saved = errno;
  const bool has_key = signal == SIGINT || signal == SIGQUIT || signal == SIGTSTP;
  const Signals::Caught caught{signal, info->si_pid, has_key && info->si_code == SI_KERNEL};
  // A full pipe already wakes the launcher.
  [[maybe_unused]] const ssize_t written = write(caught_fd, &caught, sizeof caught);
  errno = saved;
}

}  // namespace

Signals::Signals(std::vector<int> more) {
  std::array<int, 2> ends{};
  checked(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "pipe");
  read_end_ = Fd(ends[0]);
  write_end_ = Fd(ends[1]);
  caught_fd = ends[1];

  struct sigaction action {};
  action.sa_sigaction = pass_on;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaddset(&action.sa_mask, SIGCONT);  // Or it could overtake the SIGTSTP before it.
  more.insert(more.end(), {SIGCHLD, SIGINT, SIGTERM, SIGHUP, SIGTSTP, SIGCONT, SIGUSR1, SIGUSR2});
  for (const int signal : more) {
    sigaction(signal, nullptr, &before_[signal]);
    // Under nohup or in the background, these must stay ignored.
    if ((signal != SIGHUP && signal != SIGQUIT) || before_[signal].sa_handler != SIG_IGN)
      sigaction(signal, &action, nullptr);
  }
  // Whoever started the launcher may have left it blocked.
  sigset_t child;
  sigemptyset(&child);
  sigaddset(&child, SIGCHLD);
  pthread_sigmask(SIG_UNBLOCK, &child, &mask_before_);
}

std::optional<Signals::Caught> Signals::next() {
  Caught caught{};
  if (read(fd(), &caught, sizeof caught) != sizeof caught) return std::nullopt;
  return caught;
}

void Signals::stop_until_continued() {
  if (!continued) raise(SIGSTOP);
}

pid_t Signals::fork() const {
  pid_t pid = 0;
  {
    // So that the child never runs the launcher's handler.
    const SignalsBlocked meanwhile;
    pid = ::fork();
    if (pid == 0) {
      restore();
      // A shell starts background jobs with this ignored, but one that is passed on is meant.
      std::signal(SIGINT, SIG_DFL);
    }
  }
  if (pid == 0) pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr);
  return checked(pid, "cannot start a process (is `ulimit -u` too low?)");
}

void Signals::restore() const {
  for (const auto& [signal, action] : before_) sigaction(signal, &action, nullptr);
}

void outlive_stray_signals() {
  for (const int signal : {SIGPIPE, SIGXFSZ, SIGUSR1, SIGUSR2}) {
    if (std::signal(signal, [](int) {}) == SIG_IGN) std::signal(signal, SIG_IGN);
  }
}

}  // namespace lastin
