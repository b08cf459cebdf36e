// The machine's clocks, as a node sees them.
#pragma once

#include <ctime>

#include "clock/wall.h"

namespace lastin {

// Distorts every clock that a node sees, kernel packet stamps included.
struct ClockSkew {
  Nanos offset_ns = 0;
  double rate_ppm = 0;
  bool operator==(const ClockSkew&) const = default;
};

// Thread-safe.
class MachineClock {
 public:
  explicit MachineClock(ClockSkew skew)
      : skew_(skew),
        raw_epoch_ns_(read_ns(CLOCK_MONOTONIC_RAW)),
        wall_epoch_ns_(read_ns(CLOCK_REALTIME)) {}

  [[nodiscard]] LocalTime now() const { return local(read_ns(CLOCK_MONOTONIC_RAW)); }
  [[nodiscard]] LocalTime local(Nanos raw_ns) const { return {skewed(raw_ns, raw_epoch_ns_)}; }
  [[nodiscard]] WallTime wall(const timespec& time) const {
    return {skewed(to_ns(time), wall_epoch_ns_)};
  }
  [[nodiscard]] ClockReading reading() const {
    ClockReading reading;
    // An interrupt between the three would blur every stamp that is placed by this reading.
    for (int attempt = 0; attempt < 3; ++attempt) {
      reading.local.earliest = now();
      reading.wall = {skewed(read_ns(CLOCK_REALTIME), wall_epoch_ns_)};
      reading.local.latest = now();
      if (reading.local.error_ns() < 150) break;
    }
    reading.stepped_ns = stepped_ns();
    return reading;
  }
  // Without skew.
  static Nanos read_ns(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
    return to_ns(time);
  }

 private:
  // The monotonic clock is slewed with the wall clock but never stepped. Between two ticks, their
  // coarse forms give the difference exactly.
  static Nanos stepped_ns() {
    while (true) {
      const Nanos tick_ns = read_ns(CLOCK_MONOTONIC_COARSE);
      const Nanos wall_ns = read_ns(CLOCK_REALTIME_COARSE);
      if (read_ns(CLOCK_MONOTONIC_COARSE) == tick_ns) return wall_ns - tick_ns;
    }
  }
  static Nanos to_ns(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec; }
  [[nodiscard]] Nanos skewed(Nanos ns, Nanos epoch_ns) const {
    return ns + skew_.offset_ns +
           static_cast<Nanos>(static_cast<double>(ns - epoch_ns) * skew_.rate_ppm * 1e-6);
  }

  ClockSkew skew_;
  Nanos raw_epoch_ns_;
  Nanos wall_epoch_ns_;
};

}  // namespace lastin
