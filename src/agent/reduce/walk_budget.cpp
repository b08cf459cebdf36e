#include "agent/reduce/walk_budget.h"

#include <cmath>
#include <numeric>

namespace lastin::agent {
namespace {

struct Allowance {
  Nanos percent_of_a_core;
  Nanos most_saved_ns;
  // Walks that need a host which is out of reach wait, in memory, until it is back.
  std::size_t most_under_way;
};
constexpr std::array<Allowance, 4> kAllowances{{{2, 200 * kMilli, 8'192},
                                                {3, 600 * kMilli, 8'192},
                                                {10, kSecond, 8'192},
                                                {75, 5 * kSecond, 32'768}}};

// With cold caches, and the shipper's part.
constexpr Nanos kCostOfARecordNs = 100 * kMicro;
constexpr Nanos kCostOfOneAmongManyNs = 20 * kMicro;
constexpr double kCostOfAnEntryNs = 200;
constexpr double kMostEntriesWalked = decltype(timeline::Lane::entries)::kSize;
// So a barrier's generations, which do not overlap, are charged less than any allowance.
constexpr Nanos kDurationToCost = 64;
// Beyond this the agent was stopped, and walks are no dearer for that.
constexpr Nanos kMostOverrun = 4;
constexpr Nanos kCreditAtTheEndNs = kSecond;
constexpr std::size_t kTurnsKept = 600;

}  // namespace

WalkBudget::WalkBudget() {
  std::ranges::transform(kAllowances, credit_ns_.begin(), &Allowance::most_saved_ns);
}

void WalkBudget::on_turn(RunTime now, std::uint64_t entries) {
  const Nanos passed_ns = now - turns_.back().first;
  if (passed_ns <= 0) return;
  for (std::size_t kind = 0; kind < credit_ns_.size(); ++kind) {
    credit_ns_[kind] =
        std::min(credit_ns_[kind] + passed_ns / 100 * kAllowances[kind].percent_of_a_core,
                 kAllowances[kind].most_saved_ns);
  }
  turns_.emplace_back(now, entries);
  if (turns_.size() > kTurnsKept) turns_.pop_front();
}

double WalkBudget::entries_by(RunTime time) const {
  const auto after =
      std::ranges::upper_bound(turns_, time, {}, [](const auto& turn) { return turn.first; });
  if (after == turns_.begin()) return 0;
  const auto [since, entries] = after[-1];
  if (after == turns_.end()) return static_cast<double>(entries);
  return std::lerp(static_cast<double>(entries), static_cast<double>(after->second),
                   static_cast<double>(time - since) / static_cast<double>(after->first - since));
}

bool WalkBudget::take(Kind kind, RunTime from, RunTime to) {
  Nanos& credit_ns = credit_ns_[raw(kind)];
  if (credit_ns <= 0 || under_way_ >= kAllowances[raw(kind)].most_under_way) return false;
  Nanos cost_ns = kind == Kind::unusual ? kCostOfOneAmongManyNs : kCostOfARecordNs;
  if (kind == Kind::ordinary_in_full || kind == Kind::unusual_in_full) {
    const double entries = std::clamp(entries_by(to) - entries_by(from), 0.0, kMostEntriesWalked);
    cost_ns += static_cast<Nanos>(entries * kCostOfAnEntryNs);
  }
  cost_ns = std::min(cost_ns, (to - from) / kDurationToCost);
  credit_ns -= cost_ns;
  estimated_ns_[raw(kind)] += cost_ns;
  ++under_way_;
  return true;
}

void WalkBudget::on_walked(Nanos took_ns) {
  const std::array estimated_ns = std::exchange(estimated_ns_, {});
  Nanos overrun_ns = took_ns - std::reduce(estimated_ns.begin(), estimated_ns.end());
  for (const Kind kind : {Kind::unusual_in_full, Kind::unusual}) {
    const Nanos part_ns = std::clamp<Nanos>(overrun_ns, 0, kMostOverrun * estimated_ns[raw(kind)]);
    credit_ns_[raw(kind)] -= part_ns;
    overrun_ns -= part_ns;
  }
}

void WalkBudget::hurry() {
  for (Nanos& credit_ns : credit_ns_) credit_ns = std::min(credit_ns, kCreditAtTheEndNs);
}

}  // namespace lastin::agent
