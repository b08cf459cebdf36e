// Guards bytes at rest against damage. It is no defence against someone who can write them.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace lastin {

// The bytes, after a checksum that also covers `place`, so that they are valid nowhere else.
std::string with_checksum(std::string_view place, std::string_view bytes);
// The bytes inside `stored`, or nothing if they are damaged.
std::optional<std::string_view> without_checksum(std::string_view place, std::string_view stored);

}  // namespace lastin
