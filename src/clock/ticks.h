// A quicker way to the raw clock. Where that is the processor's counter, reading the counter
// directly takes a third of the time, and it can be converted afterwards.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "clock/machine_clock.h"

namespace lastin {

enum class Ticks : std::uint64_t {};

inline LocalTime raw_now() { return {MachineClock::read_ns(CLOCK_MONOTONIC_RAW)}; }

class TickClock {
 public:
  // Takes a fifth of a millisecond, to learn the counter's rate.
  TickClock();

  // Any thread.
  [[nodiscard]] Ticks now() const {
#ifdef __x86_64__
    if (counter_) return Ticks{__builtin_ia32_rdtsc()};
#endif
    return Ticks{static_cast<std::uint64_t>(raw_now().ns)};
  }
  [[nodiscard]] bool is_counter() const { return counter_; }
  [[nodiscard]] std::uint64_t ticks_per_ms() const { return ticks_per_ms_; }

  // One thread. The raw clock is a linear function of the counter, so between the first and the
  // latest calibration a conversion is as good as those two readings.
  void calibrate();
  [[nodiscard]] LocalTime time_of(Ticks ticks) const {
    const auto since = static_cast<std::int64_t>(raw(ticks) - raw(latest_.ticks));
    return latest_.time + static_cast<Nanos>(static_cast<double>(since) * ns_per_tick_);
  }
  [[nodiscard]] Ticks calibrated() const { return latest_.ticks; }
  // The raw clock, to within some tens of nanoseconds. It calibrates as often as that needs.
  LocalTime rough_now() {
    const Ticks ticks = now();
    const std::uint64_t baseline = raw(latest_.ticks) - raw(first_.ticks);
    if (raw(ticks) - raw(latest_.ticks) > std::min(baseline, 1'000 * ticks_per_ms_)) calibrate();
    return time_of(ticks);
  }

 private:
  struct Reading {
    Ticks ticks{};
    LocalTime time;
  };
  [[nodiscard]] Reading read_both() const;

  bool counter_;
  std::uint64_t ticks_per_ms_ = 0;
  alignas(64) Reading first_;
  Reading latest_;
  double ns_per_tick_ = 1;
};

}  // namespace lastin
