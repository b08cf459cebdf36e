// What is left of a job's file that is damaged.
#pragma once

#include <memory>

#include "store/collector/append_disk.h"

namespace lastin {

// A disk to read, with the latest whole row of each key. Entries come from earlier rows too, if the
// one that they were packed into is damaged. Throws DiskFailure.
std::unique_ptr<AppendDisk> salvage(const std::filesystem::path& file);

}  // namespace lastin
