// An MPI run's steps, by all of one op's time on their critical paths.
#pragma once

#include "query/read/steps.h"

namespace lastin::query {

// As worst_steps() with CauseFilter::on_path. A step's own record has the chain of only one of its
// generations, so this sums over all of them, as `profile` does.
std::vector<RankedStep> steps_by_op_on_path(const Source& steps, Span settled,
                                            const CauseFilter& filter, std::size_t limit);

}  // namespace lastin::query
