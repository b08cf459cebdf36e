// The failures that have an exit status of their own. Any other exception gives status 1.
// A message is one line that names the cause and, where there is one, the remedy.
#pragma once

#include <new>
#include <stdexcept>
#include <system_error>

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

// A thread that cannot get its stack fails as one past the limit on processes does.
inline bool is_out_of_memory(const std::exception& error) {
  if (const auto* failed_call = dynamic_cast<const std::system_error*>(&error)) {
    return failed_call->code() == std::errc::not_enough_memory ||
           failed_call->code() == std::errc::resource_unavailable_try_again;
  }
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr;
}

// The line for the user. It allocates nothing, and lasts as long as `error`.
inline const char* describe(const std::exception& error) {
  if (!is_out_of_memory(error)) return error.what();
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr
             ? "out of memory; raise the job's limit, or `ulimit -v`"
             : "out of memory or of threads; raise the job's limits, `ulimit -v` or `ulimit -u`";
}

}  // namespace lastin
