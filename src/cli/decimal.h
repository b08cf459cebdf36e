// CLI11 reads 010 as eight, and scripts take such numbers from padded host and file names. Give
// this to transform() of each option that is a whole number.
#pragma once

#include <algorithm>
#include <string>

namespace lastin::cli {

inline std::string without_leading_zeros(std::string text) {
  if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos) return text;
  return text.erase(0, std::min(text.find_first_not_of('0'), text.size() - 1));
}

}  // namespace lastin::cli
