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
    [[nodiscard]] Nanos step_ns() const { return time_ns / static_cast<Nanos>(steps); }
  };
  struct Slowdown {
    Spell slow;          // Its first windows, without one that a long step set apart.
    Spell healthy;       // The latest such windows before it.
    Nanos usual_ns = 0;  // Of one step.
  };

  explicit PaceWatch(double slower_percent) : margin_(slower_percent / 100) {}

  // In order. A slowdown is found once, and again if it worsens by as much again.
  void add(Generation step, Nanos duration_ns);
  // One that has been found since the last call, and is not over.
  std::optional<Slowdown> take();

 private:
  [[nodiscard]] bool exceeds(Nanos step_ns, Nanos other_ns) const;
  [[nodiscard]] Spell even_part(const Spell& median) const;
  void judge(const Spell& window);

  double margin_;
  std::vector<Nanos> healthy_ns_;  // Those windows' mean steps, ascending.
  Spell window_;
  Spell healthy_;
  bool was_healthy_ = false;   // The latest window.
  std::vector<Spell> latest_;  // kWindowsOfASpell at most.
  Nanos found_step_ns_ = 0;    // The pace of a slowdown that has been found, or 0 outside one.
  std::optional<Slowdown> found_;
};

}  // namespace lastin::query
