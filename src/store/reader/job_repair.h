// Repair for a job's folder, whose collectors are not there to do it.
#pragma once

#include "store/reader/store_channel.h"

namespace lastin {

// Gives each slot whose copy is damaged or behind a new file with every entry that is whole in any
// copy, and keeps the old one beside it. What is lost, or may be, stays marked as damaged. Throws
// as require_idle() does, Unsure if a read has failed, or std::runtime_error. A slot is then new or
// as it was.
void repair_job(const StoreFolder& store, RunId run);

}  // namespace lastin
