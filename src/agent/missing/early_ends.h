// Which rank ended first, in a job that ends without MPI_Finalize. Each end is known only to lie in
// an interval of the run's time, so the answer is the set of those that can have been first.
// Agents' sets merge in any order to the same result.
#pragma once

#include <string>
#include <vector>

#include "agent/run_clock.h"
#include "timeline/format.h"

namespace lastin::agent {

class EarlyEnds {
 public:
  struct End {
    RunTime earliest;
    NodeId rank{};
    timeline::Ending how{};  // Still `running` if it vanished.
    std::int32_t abort_code = 0;
    auto operator<=>(const End&) const = default;
  };

  // These give whether anything has changed.
  bool add(const End& end, RunTime latest);
  bool merge(ByteReader& in);
  void encode(ByteWriter& out) const;

  [[nodiscard]] bool empty() const { return candidates_.empty(); }
  // Needs an end.
  [[nodiscard]] std::string sentence() const;

 private:
  std::vector<End> candidates_;  // Ascending. One more than are ever named.
  RunTime over_by_;              // Some rank had ended by then.
};

}  // namespace lastin::agent
