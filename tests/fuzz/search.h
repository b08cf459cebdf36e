// What the fuzz tests share: their seeds, and a measure of memory.
#pragma once

#include <malloc.h>

#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <stdexcept>
#include <utility>

extern "C" std::size_t __sanitizer_get_current_allocated_bytes() __attribute__((weak));

namespace lastin {

inline std::size_t heap_bytes() {
  if (__sanitizer_get_current_allocated_bytes) return __sanitizer_get_current_allocated_bytes();
  const auto heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

// The first and the last.
inline std::pair<std::uint64_t, std::uint64_t> fuzz_seeds() {
  std::uint64_t first = 0;
  std::uint64_t last = 39;
  const char* const seeds = std::getenv("LASTIN_FUZZ_SEEDS");
  if (seeds != nullptr && std::sscanf(seeds, "%" SCNu64 "-%" SCNu64, &first, &last) != 2) {
    throw std::invalid_argument("LASTIN_FUZZ_SEEDS is not FIRST-LAST");
  }
  return {first, last};
}

}  // namespace lastin
