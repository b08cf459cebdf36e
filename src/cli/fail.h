// How every command reports a failure.
#pragma once

#include <cstdio>
#include <string_view>

#include "query/read/escape.h"

namespace lastin::cli {

// Prints `message`, if there is one, as a line on standard error, and returns `status`.
inline int fail(int status, std::string_view message) {
  if (!message.empty()) std::fputs(("lastin: " + query::printable(message) + "\n").c_str(), stderr);
  return status;
}

}  // namespace lastin::cli
