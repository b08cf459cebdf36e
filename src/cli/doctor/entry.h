// A host's findings as the doctor's ranks pass them on, which is also a line of `--json`.
#pragma once

#include "cli/doctor/findings.h"
#include "job/rendezvous.h"

namespace lastin::cli {

std::string to_entry(const Findings& findings);
// Throws BadInput, which names the rank whose entry is not one.
std::vector<Findings> from_entries(const Entries& entries);

}  // namespace lastin::cli
