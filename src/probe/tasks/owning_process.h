// A forked child has a copy of the node, without its threads, and with the parent's sockets. So
// when the child ends, it must leave that copy alone.
#pragma once

#include <unistd.h>

namespace lastin {

// The process that made this.
class OwningProcess {
 public:
  [[nodiscard]] bool is_this_one() const { return getpid() == pid_; }

 private:
  pid_t pid_ = getpid();
};

}  // namespace lastin
