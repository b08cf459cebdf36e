// Files by which the processes of one job tell each other things. A reader sees all or nothing.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "net/fd.h"

namespace lastin {

enum class IfPresent : std::uint8_t { replace, keep };

// Throws std::system_error.
void put_file(const std::filesystem::path& path, std::string_view bytes,
              IfPresent if_present = IfPresent::replace);
// Throws std::system_error.
void write_all(const Fd& file, std::string_view bytes, const char* what);

// Makes the name of `path` survive a loss of power, and those of the folders above it. Syncing a
// file does not. A folder that cannot be read is passed over.
void sync_names(const std::filesystem::path& path);

// Empty if it is not there.
std::string get_file(const std::filesystem::path& path);

}  // namespace lastin
