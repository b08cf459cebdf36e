// Files by which the processes of one job tell each other things. A reader sees all or nothing.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace lastin {

enum class IfPresent : std::uint8_t { replace, keep };

// Throws std::system_error.
void put_file(const std::filesystem::path& path, std::string_view bytes,
              IfPresent if_present = IfPresent::replace);
// Empty if it is not there.
std::string get_file(const std::filesystem::path& path);

}  // namespace lastin
