// A cause sums a node's unusual runs of an op. Once peers have been asked about the largest, this
// divides it into a cause of all nodes and one of the node, which add up to it.
#pragma once

#include <span>

#include "blame/cause.h"

namespace lastin {

struct JudgedRun {
  std::uint32_t link = 0;
  Nanos common_ns = 0;  // Of its excess.
};

// Each of the cause's other runs is divided as the one of `judged` that is nearest in excess.
// Returns one cause or two. The node's keeps its runs' whole length, with their common part as
// typical. If there are two, `common` gets each of their runs.
std::vector<Cause> divide_cause(const Cause& cause, std::span<const JudgedRun> judged,
                                const Record& record, CommonExcess& common);

// Where a record has kept only one of two such causes, the other's runs are no longer unusual.
void unmark_uncharged_runs(const CommonExcess& common, Record& record);

}  // namespace lastin
