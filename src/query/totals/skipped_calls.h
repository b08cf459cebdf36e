// A rank at an edge of the domain leaves some calls out. Its op from one call to another is then
// what its peers do in several, under other names.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "base/label.h"

namespace lastin::query {

// How some ops follow each other. Only the names of MPI ops tell where they begin and end.
class OpWays {
 public:
  // They must outlive it.
  explicit OpWays(std::span<const Label> ops);

  // Each way from the start of `op` to its end by two or more of them, as their indices.
  [[nodiscard]] std::vector<std::vector<std::uint32_t>> detours_of(const Label& op) const;

 private:
  // By its function and first line: an op's index and last line.
  std::multimap<std::pair<std::string_view, std::string_view>,
                std::pair<std::uint32_t, std::string_view>>
      ops_;
};

}  // namespace lastin::query
