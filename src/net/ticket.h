// How `lastin run` hands each of its nodes a socket, the roster and the key: as open files, so
// that the key is in no command line, no environment and no folder.
#pragma once

#include <optional>

#include "net/environment.h"
#include "net/roster.h"

namespace lastin {

class Ticket {
 public:
  Ticket(const Roster& roster, std::string_view key);

  // In a child, before exec: keeps the files open, and gives the variables that name them.
  [[nodiscard]] Variables hand_over(const Membership& node) const;
  // Whether any node has used it.
  [[nodiscard]] bool used() const;

  // In the node. Empty if `lastin run -n` did not start this process.
  static std::optional<Membership> use();

 private:
  Fd file_;  // A byte for each node, set once it has joined, and then the contents.
  std::uint32_t nodes_;
};

}  // namespace lastin
