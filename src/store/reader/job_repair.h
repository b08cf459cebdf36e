// Repair for a job's folder, whose collectors are not there to do it.
#pragma once

#include "store/reader/store_channel.h"

namespace lastin {

// Gives the slot a new file with all that any copy holds, and keeps the old one beside it. Throws
// BadInput while the job's collectors run, Unsure if no copy has some entry whole, or
// std::runtime_error. The slot is then as it was.
void rebuild_job_disk(const StoreFolder& store, RunId run, Slot slot);

}  // namespace lastin
