// A step's causes, summed over one routine. Work that seldom runs, such as output, is many ops,
// each of which may be smaller than a pause in the same step.
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"
#include "record/routines.h"

namespace lastin::query {

// It reads a run's routines when a step first needs them.
class StepRoutines {
 public:
  // {routine, excess_ns, ops}, for the deepest routine whose ops together had more excess than the
  // step's first cause, and most of all ops'. Null if there is none, or it is most of any step.
  Json leading(const Source& source, const Record& step);

 private:
  std::optional<Routines> routines_;
};

// "output (5 ops), +24.1 ms"
std::string leading_routine_text(const Json& leading);

}  // namespace lastin::query
