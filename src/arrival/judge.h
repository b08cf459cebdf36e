// Tells unusual waits from ordinary ones, for one barrier's tree or one op's messages.
#pragma once

#include "arrival/post.h"
#include "record/path_summary.h"

namespace lastin {

// Each call counts towards what is typical, and adds to `stalls` if the wait is far beyond it.
class Judge {
 public:
  virtual ~Judge() = default;
  // This node sat on something.
  virtual void held(Nanos duration_ns, Stalls& stalls) = 0;
  // A message was on its way to this node.
  virtual void carried(const Envelope& envelope, Nanos duration_ns, Stalls& stalls) = 0;
};

}  // namespace lastin
