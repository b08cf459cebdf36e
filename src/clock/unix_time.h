// The wall clock, for times that people or other machines read. It can step.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace lastin {

inline Nanos unix_now_ns() {
  return std::chrono::nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace lastin
