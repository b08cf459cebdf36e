// How every command reports a failure.
#pragma once

#include <algorithm>
#include <cstdio>
#include <string>

namespace lastin::cli {

// Prints `message`, if there is one, as a line on standard error, and returns `status`.
inline int fail(int status, std::string message) {
  // Messages quote users' text, which must neither break the line nor steer the terminal.
  std::ranges::replace_if(
      message, [](unsigned char c) { return c < 0x20 || c == 0x7f; }, ' ');
  if (!message.empty()) std::fputs(("lastin: " + message + "\n").c_str(), stderr);
  return status;
}

}  // namespace lastin::cli
