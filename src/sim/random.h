// Seeded random numbers that do not depend on the standard library or on who else draws.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace lastin::sim {

// SplitMix64. A copy repeats the original's draws.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(seed) {}

  // An independent stream, which is always the same for one key.
  [[nodiscard]] Random fork(std::uint64_t key) const { return Random(mix(mix(state_) + key)); }
  [[nodiscard]] Random fork(std::string_view key) const { return fork(hash_name(key)); }

  // In [0, 1).
  double unit() { return static_cast<double>(mix(state_ += kStride) >> 11) * 0x1p-53; }
  // In [-limit, limit).
  double within(double limit) { return (2 * unit() - 1) * limit; }
  // In [0, most].
  Nanos up_to(Nanos most) {
    return most == 0 ? 0 : static_cast<Nanos>(unit() * static_cast<double>(most + 1));
  }
  bool chance(double percent) { return percent > 0 && unit() * 100 < percent; }

 private:
  static constexpr std::uint64_t kStride = 0x9e3779b97f4a7c15;
  static constexpr std::uint64_t mix(std::uint64_t x) {
    x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
    x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
    return x ^ (x >> 31);
  }

  std::uint64_t state_;
};

}  // namespace lastin::sim
