// Holds an op's cause against its runs on the chain.
#pragma once

#include <span>

#include "oracle/history.h"
#include "record/record.h"

namespace lastin::oracle {

// Whether the cause, with one of the other scope if the record has that, is the sum of its node's
// unusual runs of the op. It may lack only what an earlier record charged for truly the same time.
bool sums_up(const Cause& cause, const Record& record, std::span<const Record> earlier,
             const History& history);

}  // namespace lastin::oracle
