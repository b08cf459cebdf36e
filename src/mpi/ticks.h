// The clock that wrappers read. Where the kernel's clock is the processor's counter, reading that
// directly takes a third of the time, and the profiler's thread converts it afterwards.
#pragma once

#include <x86intrin.h>

#include "mpi/event.h"
#include "net/machine_clock.h"

namespace lastin::mpi {

inline LocalTime raw_now() { return {MachineClock::read_ns(CLOCK_MONOTONIC_RAW)}; }

class TickClock {
 public:
  // Takes a fifth of a millisecond, to learn the counter's rate.
  TickClock();

  // Any thread.
  [[nodiscard]] Ticks now() const {
    return Ticks{counter_ ? __rdtsc() : static_cast<std::uint64_t>(raw_now().ns)};
  }
  [[nodiscard]] std::uint64_t ticks_per_ms() const { return ticks_per_ms_; }

  // One thread. The raw clock is a linear function of the counter, so between the first and the
  // latest calibration a conversion is as good as those two readings.
  void calibrate();
  [[nodiscard]] LocalTime time_of(Ticks ticks) const {
    const auto since = static_cast<std::int64_t>(raw(ticks) - raw(latest_.ticks));
    return latest_.time + static_cast<Nanos>(static_cast<double>(since) * ns_per_tick_);
  }
  [[nodiscard]] Ticks calibrated() const { return latest_.ticks; }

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

}  // namespace lastin::mpi
