// The part of a node's hold on a barrier's message in which its ops kept it from reading.
#pragma once

#include "base/ids.h"
#include "clock/time.h"

namespace lastin {

struct BusyTime {
  Nanos usual_ns = 0;
  Nanos excess_ns = 0;
  // The latest op with a millisecond or more of that, if any had, and where on the path it ended.
  OpId late_op{};
  Nanos late_end_ns = 0;
};

}  // namespace lastin
