// Starts to fetch memory that has left the cache, so that several such waits overlap.
#pragma once

#include <cstddef>

namespace lastin {

// The address need not be valid. Always inlined, since GCC drops a call that only prefetches.
template <class T>
[[gnu::always_inline]] inline void prefetch(const T* object, std::size_t bytes = sizeof(T)) {
  constexpr std::size_t kLineBytes = 64;
  const auto* const first = reinterpret_cast<const char*>(object);
  for (std::size_t at = 0; at < bytes; at += kLineBytes) __builtin_prefetch(first + at);
  __builtin_prefetch(first + bytes - 1);
  asm volatile("");  // The same goes for calls of the caller.
}

}  // namespace lastin
