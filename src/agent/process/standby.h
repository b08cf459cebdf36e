// A sleeping fork of a keeper, which holds all that the keeper does, in case that is killed
// together with its agent. It waits for the end of a pipe that only those two can write to. That
// proves both dead, so a log still never has two authors.
#pragma once

#include <sys/types.h>

#include <functional>

#include "os/fd.h"
#include "os/process_title.h"

namespace lastin::agent {

// Its command line too, so that it is spared when agents are killed by theirs.
inline constexpr const char* kStandbyProcessName = "lastin-standby";

class Standby {
 public:
  // For a new keeper, before it forks an agent. `take_over` runs in the standby, and never returns.
  explicit Standby(std::function<void()> take_over);

  // Forks it, unless it is there or was dismissed. If there is no room, call this again later.
  void post();
  // Takes the wait status of any of the keeper's children. A standby that was killed is replaced.
  void on_child(pid_t child, int status);
  // For the keeper's end. It ends one that is stopped, too.
  void end() const;
  // For the keeper's other descendants.
  void dismiss() const;

 private:
  [[noreturn]] void stand_by();

  std::function<void()> take_over_;
  ProcessTitle keepers_title_ = ProcessTitle::current();
  Fd watched_;
  Fd lifeline_;
  pid_t process_ = 0;
  bool dismissed_ = false;
};

}  // namespace lastin::agent
