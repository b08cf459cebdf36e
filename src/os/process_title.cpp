#include "os/process_title.h"

#include <sys/prctl.h>

#include <algorithm>
#include <cerrno>

#include "os/small_file.h"

namespace lastin {

ProcessTitle ProcessTitle::current() {
  const std::string line = get_file("/proc/self/cmdline");
  // The loader's own arguments come first, if it was called by name.
  const std::size_t own = ('\0' + line).find('\0' + std::string(program_invocation_name) + '\0');
  return {program_invocation_short_name, line.substr(std::min(own, line.size()))};
}

ProcessTitle ProcessTitle::replaced_by(const std::string& other) const {
  std::string padded = other;
  padded.resize(words.size());
  return {other, padded};
}

// The kernel reads the command line from main()'s arguments.
void ProcessTitle::show() const {
  prctl(PR_SET_NAME, name.c_str());
  std::ranges::copy(words, program_invocation_name);
}

}  // namespace lastin
