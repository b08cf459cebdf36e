// Notices that a run's steps have become slower, and stay so.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "clock/time.h"

namespace lastin::query {

// It holds the mean step of each window of steps against the median of the earlier windows. One
// slow step, as for output, is no slowdown however long it is.
class PaceWatch {
 public:
  static constexpr Nanos kLeastWindowNs = 3 * kSecond;
  static constexpr std::uint64_t kLeastWindowSteps = 10;
  static constexpr std::uint32_t kWindowsOfASpell = 3;

  struct Spell {
    Generation first{};
    Generation last{};
    std::uint64_t steps = 0;
    Nanos time_ns = 0;
    Nanos usual_ns = 0;  // Of one step.
    [[nodiscard]] Nanos step_ns() const { return time_ns / static_cast<Nanos>(steps); }
  };

  explicit PaceWatch(double slower_percent) : margin_(slower_percent / 100) {}

  // In order. A slowdown is found once, and again if it worsens by as much again.
  void add(Generation step, Nanos duration_ns);
  // The first windows of one that has been found since the last call, and is not over.
  std::optional<Spell> take();

 private:
  void judge(const Spell& window);

  double margin_;
  std::vector<Nanos> healthy_ns_;  // Those windows' mean steps, ascending.
  Spell window_;
  Spell slow_;
  std::uint32_t slow_windows_ = 0;
  std::uint32_t calm_windows_ = 0;
  Nanos found_step_ns_ = 0;  // 0 outside a slowdown.
  std::optional<Spell> found_;
};

}  // namespace lastin::query
