// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <pthread.h>

#include <span>

namespace lastin {

// The stack that the calling thread began on, as far as it can grow. Empty if that is not known.
inline std::span<const char> own_stack() {
  pthread_attr_t thread;
  if (pthread_getattr_np(pthread_self(), &thread) != 0) return {};
  void* lowest = nullptr;
  std::size_t size = 0;
  pthread_attr_getstack(&thread, &lowest, &size);
  pthread_attr_destroy(&thread);
  return {static_cast<const char*>(lowest), size};
}

}  // namespace lastin
