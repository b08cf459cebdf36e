// What the build has put beside a test's own program.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace lastin {

inline std::string built_file(std::string_view name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

}  // namespace lastin
