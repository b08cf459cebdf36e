#include "query/live/pace_watch.h"

#include <algorithm>
#include <utility>

namespace lastin::query {
namespace {

void extend_spell(PaceWatch::Spell& spell, const PaceWatch::Spell& more) {
  spell = {spell.steps == 0 ? more.first : spell.first, more.last, spell.steps + more.steps,
           spell.time_ns + more.time_ns};
}

}  // namespace

void PaceWatch::add(Generation step, Nanos duration_ns) {
  extend_spell(window_, {step, step, 1, duration_ns});
  if (window_.steps >= kLeastWindowSteps && window_.time_ns >= kLeastWindowNs)
    judge(std::exchange(window_, {}));
}

bool PaceWatch::exceeds(Nanos step_ns, Nanos other_ns) const {
  return static_cast<double>(step_ns) > static_cast<double>(other_ns) * (1 + margin_);
}

PaceWatch::Spell PaceWatch::even_part(const Spell& median) const {
  Spell part;
  for (const Spell& window : latest_) {
    if (!exceeds(window.step_ns(), median.step_ns())) {
      extend_spell(part, window);
    } else if (window.first < median.first) {
      part = {};
    } else {
      break;
    }
  }
  return part;
}

void PaceWatch::judge(const Spell& window) {
  const Nanos step_ns = window.step_ns();
  const Nanos usual_ns =
      healthy_ns_.size() < kWindowsOfASpell ? step_ns : healthy_ns_[healthy_ns_.size() / 2];
  const bool healthy = !exceeds(step_ns, usual_ns);
  if (!std::exchange(was_healthy_, healthy) && healthy) healthy_ = {};
  if (healthy) {
    healthy_ns_.insert(std::ranges::upper_bound(healthy_ns_, step_ns), step_ns);
    extend_spell(healthy_, window);
  }
  if (latest_.size() == kWindowsOfASpell) latest_.erase(latest_.begin());
  latest_.push_back(window);
  if (latest_.size() < kWindowsOfASpell) return;

  std::vector<Spell> by_pace = latest_;
  std::ranges::sort(by_pace, {}, &Spell::step_ns);
  const Nanos slowest_ns = by_pace.back().step_ns();
  found_step_ns_ = std::min(found_step_ns_, slowest_ns);
  // Half the margin, so that a pace near it is not one slowdown after another.
  if (!exceeds(2 * slowest_ns - usual_ns, usual_ns)) found_step_ns_ = 0, found_.reset();
  if (!exceeds(by_pace.front().step_ns(), std::max(usual_ns, found_step_ns_))) return;
  const Spell& median = by_pace[kWindowsOfASpell / 2];
  found_ = {even_part(median), healthy_, usual_ns};
  found_step_ns_ = median.step_ns();
  latest_.clear();
}

std::optional<PaceWatch::Slowdown> PaceWatch::take() { return std::exchange(found_, std::nullopt); }

}  // namespace lastin::query
