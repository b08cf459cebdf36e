// Which of the ranks that were off their cores during a wait held it up.
#pragma once

#include "agent/walk/survey.h"
#include "record/totals.h"

namespace lastin::agent {

inline bool is_ours(const LostTime& lost) { return 2 * lost.ours_ns > lost.total_ns(); }

// One of the answer's pauses, or null if none is sure to be why that `call` took `window_ns`.
const Answer::Pause* sole_pause(const Answer& answer, PathKind call, Nanos window_ns);

}  // namespace lastin::agent
