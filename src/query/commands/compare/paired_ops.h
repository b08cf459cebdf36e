// Matches the ops of one run with those of another build.
#pragma once

#include <array>
#include <map>
#include <string>

#include "record/path_shares.h"

namespace lastin::query {

// One op or node in both runs: index 0 is before, and 1 after.
struct PairedTimes {
  std::array<Nanos, 2> total_ns{};
  std::array<double, 2> runs{};
  std::array<std::string, 2> names;
  std::string source;

  [[nodiscard]] const std::string& name(std::size_t side) const {
    return names.at(names.at(side).empty() ? 1 - side : side);
  }
};

using PairedOp = std::pair<PathKind, std::string>;
using PairedOps = std::map<PairedOp, PairedTimes>;

// Takes them by their whole names.
PairedOps paired_across_builds(const PairedOps& by_name);

}  // namespace lastin::query
