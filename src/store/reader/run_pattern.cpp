#include "store/reader/run_pattern.h"

#include <fnmatch.h>

namespace lastin {

std::vector<Run> runs_that_fit(std::span<const Run> runs, std::string_view selector) {
  if (!is_run_pattern(selector)) return {};
  const std::string pattern(selector);
  const bool with_id = pattern.find('@') != std::string::npos;
  const auto fits = [&](const std::string& name) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  };
  std::vector<Run> found;
  for (const Run& run : runs) {
    if (pattern == run.info.name || pattern == full_name(run.info)) return {};
    if (fits(run.info.name) || (with_id && fits(full_name(run.info)))) found.push_back(run);
  }
  return found;
}

}  // namespace lastin
