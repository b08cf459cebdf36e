// The rules for what programs call their ops and barriers, in either public API.
#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>

#include "record/ids.h"

namespace lastin {

inline void check_name(std::string_view name, std::string_view of_what) {
  if (!name.empty() && name.size() <= kMaxNameBytes) return;
  throw std::invalid_argument(fmt::format("the name of {} must be 1 to {} bytes long, not {}",
                                          of_what, kMaxNameBytes, name.size()));
}

// "file:line", without as much of the file's front as does not fit. Empty if `file` is.
inline std::string source_label(std::string_view file, int line) {
  std::string source = file.empty() ? "" : fmt::format("{}:{}", file, line);
  if (source.size() > kMaxNameBytes) source.erase(0, source.size() - kMaxNameBytes);
  return source;
}

}  // namespace lastin
