// When a rank makes the system calls that recording needs every few milliseconds. Ranks in step pay
// only once for what they do at one moment, and otherwise once for each host. So the moments are
// multiples of the run's clock, which the agent tells each rank in its own ticks.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <atomic>
#include <cstdint>

namespace lastin::timeline {

// If all zeros, the moments are the same only within a host.
class ChoreClock {
 public:
  static constexpr std::uint64_t kPeriodMs = 8;

  // For the agent: a period begins at those ticks.
  void set(std::uint64_t ticks, std::uint32_t period_ticks) {
    setting_.store({period_ticks, static_cast<std::uint32_t>(ticks % period_ticks)},
                   std::memory_order_relaxed);
  }

  // The first moment after `ticks`, of so many in each period.
  [[nodiscard]] std::uint64_t next(std::uint64_t ticks, std::uint64_t ticks_per_ms,
                                   std::uint64_t moments = 1) const {
    const Setting setting = setting_.load(std::memory_order_relaxed);
    const std::uint64_t period =
        setting.period_ticks != 0 ? setting.period_ticks : kPeriodMs * ticks_per_ms;
    const std::uint64_t into = (ticks + period - setting.phase_ticks) % period;
    return ticks - into + ((into * moments / period + 1) * period + moments - 1) / moments;
  }

 private:
  struct alignas(8) Setting {
    std::uint32_t period_ticks;
    std::uint32_t phase_ticks;
  };

  std::atomic<Setting> setting_;
};

}  // namespace lastin::timeline
