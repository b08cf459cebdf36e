// The MPI probe uses this too, so it is all in this header.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>

namespace lastin {

// Zero if it has none, or cannot be seen.
inline pid_t parent_of(pid_t process) {
  std::array<char, 256> text{};
  std::snprintf(text.data(), text.size(), "/proc/%d/stat", process);
  std::FILE* const file = std::fopen(text.data(), "re");
  if (file == nullptr) return 0;
  text[std::fread(text.data(), 1, text.size() - 1, file)] = 0;
  std::fclose(file);
  // Its name may hold any character, and then comes a letter for its state.
  const char* const rest = std::strrchr(text.data(), ')');
  return rest != nullptr ? static_cast<pid_t>(std::strtol(rest + sizeof ") S", nullptr, 10)) : 0;
}

}  // namespace lastin
