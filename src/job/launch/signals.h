// Turns the signals that a launcher acts on into a readable file, for as long as it lives.
// There can be one at a time.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <csignal>
#include <map>
#include <optional>
#include <vector>

#include "os/fd.h"

namespace lastin {

constexpr bool ends_a_run(int signal) {
  return signal == SIGINT || signal == SIGTERM || signal == SIGHUP || signal == SIGQUIT;
}

class Signals {
 public:
  struct Caught {
    int signal;
    pid_t from = 0;             // For SIGCHLD, the first of the children that have changed.
    bool typed = false;         // At a terminal.
    bool group_has_it = typed;  // The launcher's process group.
    bool job_has_it = false;    // All of its processes.
    std::chrono::steady_clock::time_point at = std::chrono::steady_clock::now();
  };

  // A launcher adds those that mean nothing to it, but may to its job.
  explicit Signals(std::vector<int> more = {});
  ~Signals() { restore(); }
  Signals(const Signals&) = delete;
  Signals& operator=(const Signals&) = delete;

  [[nodiscard]] int fd() const { return read_end_.get(); }
  // Does not block.
  std::optional<Caught> next();
  // After SIGTSTP. It returns at once if SIGCONT has come since.
  static void stop_until_continued();
  // fork(), with the child's signals as they were before. Throws std::system_error.
  [[nodiscard]] pid_t fork() const;

 private:
  void restore() const;

  Fd read_end_;
  Fd write_end_;
  std::map<int, struct sigaction> before_;
  sigset_t mask_before_{};
};

// So that the job is run, and its status given, even if nobody reads the launcher's lines, its
// files pass `ulimit -f`, or a batch system's warning comes before the job has begun or after its
// end. Programs that the launcher starts still get those signals.
void outlive_stray_signals();

}  // namespace lastin
