// Turns the signals that a launcher acts on into a readable file, for as long as it lives.
// There can be one at a time.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <map>
#include <optional>
#include <vector>

#include "net/fd.h"

namespace lastin {

class Signals {
 public:
  struct Caught {
    int signal;
    pid_t from;                // For SIGCHLD, the first of the children that have changed.
    bool from_kernel = false;  // As those that are typed at a terminal.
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

}  // namespace lastin
