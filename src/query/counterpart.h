// What answers to a part of one run in another, which may have another build or layout of ranks.
#pragma once

#include "query/source.h"

namespace lastin::query {

// An edit moves an op's lines, and a new build its addresses. Under MPI its name has them.
std::string without_lines(std::string_view op);

// The steps in the run of `guess` that are of the same component as `steps`. That is `guess` itself
// unless the jobs are coupled. Throws BadInput if it cannot be told which they are.
Source counterpart(const Source& steps, const Source& guess);

}  // namespace lastin::query
