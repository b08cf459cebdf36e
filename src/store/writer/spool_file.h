// Puts what a writer could not deliver on the application's own disk.
#pragma once

#include <filesystem>

#include "store/log/protocol.h"

namespace lastin {

// Writes and syncs a new file in `dir`, or failing that in the temporary folder, and gives its
// absolute path. Throws std::system_error if neither takes it.
std::filesystem::path write_spool_file(const std::filesystem::path& dir, NodeId node, Write spool);

// Leaves parcels without entries for logs_in_spool_files(). Throws std::system_error.
void write_log_names(const std::filesystem::path& dir, Write names);

// The logs of which that run's writers have left entries in `dir`, as far as the files can be read.
std::vector<Log> logs_in_spool_files(const std::filesystem::path& dir, RunId run);

}  // namespace lastin
