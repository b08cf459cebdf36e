// Which ops of an experiment's jobs are one, though an edit between two jobs has moved their lines.
#pragma once

#include <map>
#include <set>

#include "query/read/source.h"

namespace lastin::query {

class MovedOps {
 public:
  struct Op {
    std::string name;
    std::string source;
    auto operator<=>(const Op&) const = default;
  };

  // Jobs come in the order in which they ran. Gives the ops that have moved, by their former names.
  std::map<Op, Op> add_job(const Source& job);

 private:
  std::set<Op> known_;  // By their latest names.
};

}  // namespace lastin::query
