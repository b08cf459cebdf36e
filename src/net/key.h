// The secret that collectors, nodes and readers share.
#pragma once

#include <filesystem>
#include <string>

namespace lastin {

inline constexpr std::size_t kMinKeyBytes = 16;
inline constexpr std::size_t kMaxKeyBytes = 65'536;

// The file's bytes, without what editors add unasked: a byte-order mark, carriage returns, and
// white space at the end.
// Throws BadInput if the file cannot be read or the secret is too short or too long.
std::string read_key_file(const std::filesystem::path& path);

// 64 random hex digits.
std::string random_key();

}  // namespace lastin
