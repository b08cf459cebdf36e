// A clock as bad as brackets allow: within 500 ppm, and changing by up to 1 ppm a second.
#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/ids.h"
#include "support/property.h"

namespace lastin {

class DriftingClock {
 public:
  // Draws its course. After that it keeps its last rate.
  DriftingClock() {
    const long double ppm = one_in(2) ? between(-1, 1) * 500 : between(-500, 500);
    Leg leg{0, static_cast<long double>(between(0, 1'000'000) * kSecond), ppm * 1e-6L};
    for (int i = 0; i < 8; ++i) {
      leg.change = between(-1, 1) * 1e-15L;
      auto length_ns = static_cast<long double>(between(1, 20'000) * kMilli);
      if (leg.change != 0) {
        length_ns = std::min(length_ns, (std::copysign(5e-4L, leg.change) - leg.rate) / leg.change);
      }
      legs_.push_back(leg);
      const long double end_ns = leg.from_ns + length_ns;
      leg = {end_ns, leg.read(end_ns), leg.rate + leg.change * length_ns};
    }
    legs_.push_back(leg);
  }

  [[nodiscard]] Nanos read(Nanos true_ns) const {
    const auto after = std::ranges::upper_bound(legs_, true_ns, {}, &Leg::from_ns);
    return static_cast<Nanos>(std::prev(after)->read(true_ns));
  }

 private:
  struct Leg {
    long double from_ns = 0;
    long double reading_ns = 0;
    long double rate = 0;
    long double change = 0;

    [[nodiscard]] long double read(long double true_ns) const {
      const long double age_ns = true_ns - from_ns;
      return reading_ns + age_ns * (1 + rate + change * age_ns / 2);
    }
  };

  std::vector<Leg> legs_;
};

}  // namespace lastin
