// Turns the signals that a launcher acts on into a readable file, for as long as it lives.
// There can be one at a time.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <map>
#include <optional>
#include <vector>

#include "os/fd.h"

namespace lastin {

class Signals {
 public:
  struct Caught {
    int signal;
    pid_t from = 0;      // For SIGCHLD, the first of the children that have changed.
    bool typed = false;  // At a terminal.
    bool group_has_it = typed;
  };

  // A launcher adds those that mean nothing to it, but may to its job.
  explicit Signals(std::vector<int> more = {});
  ~Signals() { restore(); }
  Signals(const Signals&) = delete;
  Signals& operator=(const Signals&) = delete;

  [[nodiscard]] int fd() const { return read_end_.get(); }
  // Does not block.
  std::optional<Caught> next();
  // fork(), with the child's signals as they were before. Throws std::system_error.
  [[nodiscard]] pid_t fork() const;

 private:
  void restore() const;

  Fd read_end_;
  Fd write_end_;
  std::map<int, struct sigaction> before_;
  sigset_t mask_before_{};
};

// So that the job's status is given even if nobody reads the launcher's lines. Programs that it
// starts still get SIGPIPE.
void outlive_closed_pipes();

}  // namespace lastin
