// Picks a generation's cause: whatever on its paths lies furthest beyond what is typical.
#pragma once

#include "record/record.h"
#include "record/trail.h"

namespace lastin {

// The record's chains must be whole, that of `ready_last` first. `waited_chain` indexes the chain
// of `waited_on`, and `way_up` holds what that arrival met in the tree. Sets the cause, if there is
// one, and moves its chain to the front.
void choose_cause(Record& record, std::size_t waited_chain, const Stalls& way_up);

}  // namespace lastin
