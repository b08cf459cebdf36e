// The rules for what programs call their ops and barriers, in either public API.
#pragma once

#include <fmt/format.h>

#include <set>
#include <stdexcept>
#include <string>

#include "base/ids.h"

namespace lastin {

inline void check_name(std::string_view name, std::string_view of_what) {
  if (!name.empty() && name.size() <= kMaxNameBytes) return;
  throw std::invalid_argument(fmt::format("the name of {} must be 1 to {} bytes long, not {}",
                                          of_what, kMaxNameBytes, name.size()));
}

// The names of one node's ops. Each costs memory on every node, for its typical durations.
class OpNames {
 public:
  static constexpr std::size_t kMax = 16'384;

  // A copy that lives as long as this does. Throws std::invalid_argument.
  const char* keep(std::string_view name) {
    check_name(name, "an op");
    if (const auto known = names_.find(name); known != names_.end()) return known->c_str();
    if (names_.size() == kMax) {
      throw std::invalid_argument(fmt::format(
          "a node may have {} names of ops: give the same work one name in every step", kMax));
    }
    return names_.emplace(name).first->c_str();
  }

 private:
  std::set<std::string, std::less<>> names_;
};

// "file:line", without as much of the file's front as does not fit. Empty if `file` is.
inline std::string source_label(std::string_view file, int line) {
  std::string source = file.empty() ? "" : fmt::format("{}:{}", file, line);
  if (source.size() > kMaxNameBytes) source.erase(0, source.size() - kMaxNameBytes);
  return source;
}

}  // namespace lastin
