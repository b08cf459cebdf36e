// A delay on a rank that is no member of a barrier can hold up two of its generations: one
// directly, and the next by way of other ranks. Together they are charged no more than it lasted.
#pragma once

#include <vector>

#include "record/path_shares.h"

namespace lastin::agent {

class ChargedDelays {
 public:
  // Takes one barrier's walked records in order. With Walk::spare_ns, the record's causes keep only
  // what earlier records have left of them, and the rest of that time goes back to `shares`.
  void add(Record& record, std::optional<Nanos> spare_ns, PathShares& shares);

 private:
  struct Charge {
    CauseKind kind{};
    CauseScope scope{};
    NodeId rank{};
    OpId run{};
    Nanos excess_ns = 0;
  };

  [[nodiscard]] Nanos charged_ns(const Cause& cause) const;
  void trim(Record& record, Nanos spare_ns, PathShares& shares) const;

  std::vector<Charge> charges_;  // Oldest first.
};

}  // namespace lastin::agent
