#include "query/pace_watch.h"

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

void PaceWatch::judge(const Spell& window) {
  const Nanos step_ns = window.step_ns();
  const auto exceeds = [&](Nanos other_ns, double margin) {
    return static_cast<double>(step_ns) > static_cast<double>(other_ns) * (1 + margin);
  };
  const Nanos usual_ns =
      healthy_ns_.size() < kWindowsOfASpell ? step_ns : healthy_ns_[healthy_ns_.size() / 2];
  // Half the margin, so that a pace near it is not one slowdown after another.
  calm_windows_ = exceeds(usual_ns, margin_ / 2) ? 0 : calm_windows_ + 1;
  if (calm_windows_ >= kWindowsOfASpell) found_step_ns_ = 0, found_.reset();
  if (!exceeds(usual_ns, margin_))
    healthy_ns_.insert(std::ranges::upper_bound(healthy_ns_, step_ns), step_ns);
  if (exceeds(std::max(usual_ns, found_step_ns_), margin_)) {
    extend_spell(slow_, window);
    if (++slow_windows_ < kWindowsOfASpell) return;
    found_ = slow_;
    found_->usual_ns = usual_ns;
    found_step_ns_ = std::max(slow_.step_ns(), step_ns);
  }
  slow_ = {};
  slow_windows_ = 0;
}

std::optional<PaceWatch::Spell> PaceWatch::take() { return std::exchange(found_, std::nullopt); }

}  // namespace lastin::query
