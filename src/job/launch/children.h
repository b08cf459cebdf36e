// The processes that a launcher starts. They and their descendants end with the launcher if that is
// killed, and nodes also with this object.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "job/environment.h"
#include "job/launch/family.h"
#include "job/launch/shared.h"
#include "job/launch/signal_witness.h"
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

  enum class Kind : std::uint8_t {
    nodes,    // Only the first reads the launcher's input, and only if that is no terminal.
    launcher  // The user's, such as mpirun. In the foreground it may read a terminal too.
  };

  // If the launcher is killed, another process calls `on_killed` before it ends the children.
  explicit Children(
      Kind kind, const std::function<void()>& on_killed = [] {});
  ~Children();
  Children(const Children&) = delete;
  Children& operator=(const Children&) = delete;

  // Runs `body` in a forked process, which exits with 0 if it returns.
  void start(const std::function<void()>& body);
  // The first exception that any body threw.
  [[nodiscard]] std::optional<Termination> thrown() const;

  // Readable when the launcher has caught a signal. Taking one does not wait for another.
  [[nodiscard]] int signal_fd() const { return signals_.fd(); }
  std::optional<Signals::Caught> next_signal();
  // The children that have ended since the last call, `first` before the others. Does not block.
  std::vector<Exit> reap(pid_t first);
  // To the children and those in their process groups, unless they have it already. A signal for
  // the launcher's process alone, which does not end the run, goes to the user's command alone.
  void pass_on(const Signals::Caught& caught) const;
  // To their other descendants too.
  void signal_all(const Signals::Caught& caught);
  [[nodiscard]] bool any_descendant() const { return !family_.members(guardian_).empty(); }
  // The living ones, without the children themselves.
  [[nodiscard]] std::vector<pid_t> further_descendants() const;
  [[nodiscard]] bool are_nodes() const { return kind_ == Kind::nodes; }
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

  void send(const Signals::Caught& caught, bool to_other_groups) const;

  Kind kind_;
  // Only the terminal's foreground group may use it, so children then stay in the launcher's.
  bool at_terminal_;
  Family family_;
  Signals signals_;
  SignalWitness group_witness_;
  SignalWitness job_witness_;
  Shared<Thrown> thrown_;
  Fd lifeline_;
  pid_t guardian_;  // Leads the children's group, and ends them all once the lifeline closes.
  std::vector<Child> children_;
  std::size_t alive_ = 0;
  bool cut_short_ = false;  // A child has failed, or all were told to end.
};

// Whether exec() would find it.
bool is_program(const std::string& name);
// Throws BadInput if not, so that a slip takes no run's name.
void check_program(const std::string& name);
// For a body: becomes that program, or throws BadInput.
[[noreturn]] void exec(const std::vector<std::string>& command, const Variables& variables);

}  // namespace lastin
