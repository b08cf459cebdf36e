// The executable that a rank runs. A job of coupled models has several.
#pragma once

#include <cstdint>
#include <string>

namespace lastin::agent {

struct Program {
  std::string path;
  std::uint64_t build = 0;  // The same for copies of one file.
  bool may_mark = false;    // It refers to lastin_step().
};

}  // namespace lastin::agent
