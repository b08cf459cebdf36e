// Finds each slice's charged nodes and their closest rivals in the judged totals, for shadow.h.
#pragma once

#include "query/costs/op_judge.h"

namespace lastin::query {

// By node, over all slices. `spans` are their generations, and `work_ns` is laid out as an op's
// cells are, with the time of all ops.
std::vector<double> sum_shadows_ns(const CriticalPath& path, std::span<const Span> spans,
                                   std::span<const OpVerdict> ops, std::span<const double> work_ns);

}  // namespace lastin::query
