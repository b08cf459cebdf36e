// The processes that a launcher starts. They form a process group that ends with this object, or
// with the launcher however it dies, and so do their own children.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "job/environment.h"
#include "job/launch/shared.h"
#include "job/launch/signals.h"

namespace lastin {

// Plus the signal's number.
inline constexpr int kSignalledStatus = 128;

struct Termination {
  int status = 0;   // As a shell would give it.
  std::string how;  // For example "was killed by signal 9 (Killed)".
};

class Children {
 public:
  struct Exit {
    std::size_t index;  // In the order of starting.
    Termination ending;
    bool signalled_by_launcher = false;
  };

  // A child gets `death_signal` at once if the launcher dies.
  explicit Children(int death_signal);
  ~Children();
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;

  // Runs `body` in a forked process, which exits with 0 if it returns. Only the first child reads
  // the launcher's input, and only if that is no terminal.
  void start(const std::function<void()>& body);
  // The first exception that any body threw.
  [[nodiscard]] std::optional<Termination> thrown() const;

  Signals& signals() { return signals_; }
  // The children that have ended since the last call, `first` before the others. Does not block.
  std::vector<Exit> reap(pid_t first);
  void signal(int signal) const;
  [[nodiscard]] std::size_t alive() const { return alive_; }
  // Whether any is alive and not stopped.
  [[nodiscard]] bool any_running() const;

 private:
  struct Child {
    pid_t pid;  // Zero once it has been reaped.
    bool stopped = false;
  };
  struct Thrown {
    std::atomic<bool> claimed;
    std::atomic<int> status;  // Set after the text.
    std::array<char, 2'048> text;
  };

  [[noreturn]] void run_child(const std::function<void()>& body, pid_t launcher);
  void check_on(Child& child, std::vector<Exit>& exits);

  int death_signal_;
  Signals signals_;
  Shared<Thrown> thrown_;
  Fd lifeline_;
  pid_t guardian_;  // Leads the group, and ends it once the lifeline closes.
  std::vector<Child> children_;
  std::size_t alive_ = 0;
};

// Throws BadInput unless exec() would find the program, so that a slip takes no run's name.
void check_program(const std::string& name);
// For a body: becomes that program, or throws BadInput.
[[noreturn]] void exec(const std::vector<std::string>& command, const Variables& variables);

}  // namespace lastin
