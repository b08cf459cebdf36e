// The steps of runs that lastin 0.2 recorded, which have logs of steps and no facts.
#pragma once

#include "query/read/source.h"
#include "steps/step_choice.h"

namespace lastin::query {

// As cut_steps(). It reads the generations from the first on, and at least to the end of `last`.
std::optional<Source> cut_recorded_steps(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                         const StepChoice& choice, std::optional<Generation> last);

// The log in which the steps go on with their count, once they have left the barrier of `source`.
std::optional<Source> continuation_of(const Source& source);
// The marked steps that follow `source`, if `step` is past its end and one of theirs.
std::optional<Source> marked_steps_after(const Source& source, Generation step);

}  // namespace lastin::query
