// What a process may spend on looks at overdue threads that the agent then has no use for. In a
// noisy job most stretches are a little late, and the budget must go to the latest of them. So the
// more it is overdrawn, the longer a stretch is given before anybody looks.
//
// Where real delays are that common, looks at them add up too, and always on a rank that others
// wait for. Past a second budget, for all looks, a delay that has a sample gets few more.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace lastin::watch {

// One thread spends, and any may ask.
class LookBudget {
 public:
  // The agent counts in `wanted` the stacks that it has needed.
  void begin(std::uint64_t ticks_per_ms, const std::atomic<std::uint32_t>& wanted) {
    ticks_per_ms_ = ticks_per_ms;
    wanted_ = &wanted;
  }

  void spend(std::uint64_t now_ticks, std::uint64_t spent_ticks) {
    all_paid_until_ticks_ =
        std::min(std::max(all_paid_until_ticks_, now_ticks) + spent_ticks * kTicksToOneOfAll,
                 now_ticks + 2 * all_saved_up_ticks());
    const std::uint32_t wanted = *wanted_;
    const std::uint64_t refund =
        (wanted - wanted_seen_.exchange(wanted)) * kLooksToADelay * spent_ticks;
    const std::uint64_t owed = owed_ticks(now_ticks);
    const std::uint64_t most = kSavedUpMs * ticks_per_ms_ + most_overdraft_ticks();
    paid_until_ticks_ =
        now_ticks + std::min(owed - std::min(owed, refund) + spent_ticks, most) * kTicksToOneSpent;
  }

  [[nodiscard]] bool is_overdrawn(std::uint64_t now_ticks) const {
    return overdraft_ticks(now_ticks) > 0;
  }
  // How much later than otherwise a stretch is overdue.
  [[nodiscard]] std::uint64_t patience_ticks(std::uint64_t now_ticks) const {
    const std::uint64_t overdraft = overdraft_ticks(now_ticks);
    return (overdraft - std::min(overdraft, ticks_per_ms_)) * kPatienceToOverdraft;
  }
  // For the thread that spends: how soon to look again at a stretch that is overdue by so much.
  [[nodiscard]] std::uint64_t next_look_in_ticks(std::uint64_t now_ticks,
                                                 std::uint64_t overdue_ticks,
                                                 bool has_sample) const {
    if (has_sample && all_paid_until_ticks_ > now_ticks + all_saved_up_ticks())
      return kSparseLookEveryMs * ticks_per_ms_ + overdue_ticks / 2;
    return std::max(
        {kLookEveryMs * ticks_per_ms_, overdue_ticks / 3, patience_ticks(now_ticks) / 2});
  }

  static constexpr std::uint64_t kLookEveryMs = 3;

 private:
  static constexpr std::uint64_t kSparseLookEveryMs = 20;
  static constexpr std::uint64_t kTicksToOneOfAll = 2'000;
  static constexpr std::uint64_t kAllSavedUpMs = 4;
  static constexpr std::uint64_t kTicksToOneSpent = 5'000;
  static constexpr std::uint64_t kSavedUpMs = 16;
  static constexpr std::uint64_t kLooksToADelay = 12;  // Given back for each that the agent wanted.
  // The first millisecond of an overdraft is left to stretches with a habit of being long.
  static constexpr std::uint64_t kPatienceToOverdraft = 8;
  static constexpr std::uint64_t kMostPatienceMs = 16;

  [[nodiscard]] std::uint64_t all_saved_up_ticks() const {
    return kAllSavedUpMs * ticks_per_ms_ * kTicksToOneOfAll;
  }
  [[nodiscard]] std::uint64_t most_overdraft_ticks() const {
    return (1 + kMostPatienceMs / kPatienceToOverdraft) * ticks_per_ms_;
  }
  [[nodiscard]] std::uint64_t owed_ticks(std::uint64_t now_ticks) const {
    return (std::max(paid_until_ticks_.load(std::memory_order_relaxed), now_ticks) - now_ticks) /
           kTicksToOneSpent;
  }
  [[nodiscard]] std::uint64_t overdraft_ticks(std::uint64_t now_ticks) const {
    const std::uint64_t owed = owed_ticks(now_ticks);
    if (owed <= kSavedUpMs * ticks_per_ms_) return 0;
    const bool refund_is_due = *wanted_ != wanted_seen_;
    return refund_is_due ? 0 : owed - kSavedUpMs * ticks_per_ms_;
  }

  std::uint64_t ticks_per_ms_ = 0;
  const std::atomic<std::uint32_t>* wanted_ = nullptr;
  std::atomic<std::uint64_t> paid_until_ticks_ = 0;  // When the looks so far will have been earned.
  std::uint64_t all_paid_until_ticks_ = 0;
  std::atomic<std::uint32_t> wanted_seen_ = 0;
};

}  // namespace lastin::watch
