// Ends a recording command with a summary of its run, on standard error.
#pragma once

#include "store/reader/store.h"

namespace lastin::cli {

// A child process does the work, so whatever goes wrong there, this returns within a second and
// has at worst printed less.
void print_closing_lines(const StoreAddress& store, const RunInfo& run);

}  // namespace lastin::cli
