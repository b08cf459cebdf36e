// Replaces a collector's damaged file by one with the rows that are still whole. Hold the folder's
// lock. Both calls throw DiskFailure, and may be killed or fail at any point without losing a row.
//
// The new file is built aside, and getting the name kRepairedFile is its commit: from then on it is
// the one to read, and the next writer finishes the renaming. No damaged file is ever removed.
#pragma once

#include <filesystem>
#include <vector>

namespace lastin {

inline constexpr const char* kRepairedFile = "repaired.db";
inline constexpr const char* kDamagedFile = "damaged.db";

// Does nothing unless a check of its own finds the damage too. The old file is kept as damaged.db,
// or if that is taken as damaged-2.db, and so on. `neighbours` are the folders of its peers on the
// same file system, whose outage would take the same rows from them.
void repair_disk(const std::filesystem::path& dir,
                 const std::vector<std::filesystem::path>& neighbours = {});
// Does nothing unless a repair was cut short after its commit.
void finish_repair(const std::filesystem::path& dir);

}  // namespace lastin
