// How much a seeded test tries.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <string>

namespace lastin {

inline bool sanitized() {
  const char* const sanitizer = std::getenv("LASTIN_SANITIZER");
  return sanitizer != nullptr && *sanitizer != '\0';
}

// The environment's LASTIN_SEEDS, or else `usual`, or one under a sanitizer.
inline std::uint64_t seed_count(std::uint64_t usual) {
  const char* const given = std::getenv("LASTIN_SEEDS");
  if (given != nullptr) return std::stoull(given);
  return sanitized() ? 1 : usual;
}

}  // namespace lastin
