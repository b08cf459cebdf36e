// The failures that have an exit status of their own. Any other exception gives status 1.
// A message is one line that names the cause and, where there is one, the remedy.
#pragma once

#include <stdexcept>

namespace lastin {

// The user's flag, file or name is wrong: status 2.
class BadInput : public std::runtime_error {
  using runtime_error::runtime_error;
};

// Too few collectors answer to be sure: status 3.
class Unsure : public std::runtime_error {
  using runtime_error::runtime_error;
};

// Bytes from a socket or a disk do not decode.
class Malformed : public std::runtime_error {
  using runtime_error::runtime_error;
};

}  // namespace lastin
