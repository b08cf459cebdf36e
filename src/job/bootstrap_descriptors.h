// How `lastin run` hands each of its nodes a socket, the address table and the key: as open files,
// so that the key is in no command line, no environment and no folder.
#pragma once

#include <optional>

#include "job/address_table.h"
#include "job/environment.h"

namespace lastin {

class BootstrapDescriptors {
 public:
  BootstrapDescriptors(const AddressTable& table, std::string_view key);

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
