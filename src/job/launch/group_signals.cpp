#include "job/launch/group_signals.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <array>

#include "job/launch/children.h"

namespace lastin {
namespace {

constexpr timeval kWitnessLimit{1, 0};

[[noreturn]] void bear_witness(int link) {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  dup2(link, STDIN_FILENO);
  close(STDOUT_FILENO);
  close(STDERR_FILENO);
  close_all_but({});
  for (int signal = 0; read(STDIN_FILENO, &signal, sizeof signal) == sizeof signal;) {
    sigemptyset(&signals);
    sigaddset(&signals, signal);
    const timespec at_once{};
    const int had = sigtimedwait(&signals, nullptr, &at_once);
    send(STDIN_FILENO, &had, sizeof had, MSG_NOSIGNAL);
  }
  _exit(0);
}

}  // namespace

GroupSignals::Witness::Witness(const Signals& signals, bool own_group) {
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "socketpair");
  link_ = Fd(ends[0]);
  const Fd far_end(ends[1]);
  setsockopt(link_.get(), SOL_SOCKET, SO_RCVTIMEO, &kWitnessLimit, sizeof kWitnessLimit);
  pid_ = signals.fork();
  if (pid_ == 0) bear_witness(far_end.get());
  if (own_group) setpgid(pid_, pid_);
}

GroupSignals::Witness::~Witness() {
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool GroupSignals::Witness::take(int signal) const {
  int had = 0;
  while (recv(link_.get(), &had, sizeof had, MSG_DONTWAIT) > 0)
    continue;  // Answers that were late.
  send(link_.get(), &signal, sizeof signal, MSG_NOSIGNAL | MSG_DONTWAIT);
  ssize_t size = 0;
  while ((size = recv(link_.get(), &had, sizeof had, 0)) < 0 && errno == EINTR) continue;
  return size == sizeof had && had == signal;
}

// The kernel signals a group's youngest first, so the witness has had it before this process.
bool GroupSignals::reached_group(int signal) const {
  const bool inside = inside_.take(signal);
  return !outside_.take(signal) && inside;
}

}  // namespace lastin
