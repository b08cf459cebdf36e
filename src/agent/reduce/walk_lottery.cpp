#include "agent/reduce/walk_lottery.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace lastin::agent {
namespace {

// A delay that the generation's length does not show may have cost nothing, unless it is so long.
constexpr Nanos kSureHiddenDelayNs = 4 * kMilli;
// A generation is hardly ever so many spreads quicker than usual.
constexpr Nanos kQuickestSpreads = 8;
constexpr Nanos kMuchOfAGeneration = 4;  // One part in so many.
// A long generation at a place that is seldom reached may be what makes its step slow. Its claim
// grows with the square of the time since the last, and is its own length at this rate.
constexpr Nanos kLeastSeldomLengthNs = kMilli;
constexpr float kEvenIntervalUs = 25'000;
// Each place needs a few paths to tell what is usual there, and fresh ones to stand for the rest.
constexpr std::uint32_t kFirstSamples = 4;
constexpr Nanos kBetweenSamplesNs = 2 * kSecond;
constexpr float kSizeOfASampleUs = 1e6;

// Losses come in spells, so a budget can be saved up for about so long.
constexpr std::size_t kPeriodsCounted = 4;
constexpr std::size_t kPeriodsKeptForBacklogs = 256;
// Ordinary generations come evenly, and a run's start is its dearest part.
constexpr Nanos kFirstOrdinaryBudgetNs = kSecond / 2;
constexpr float kLongestOdds = 1e6;

}  // namespace

void PlaceClaims::hold_against(const Baseline& usual) {
  usual_ = usual;
  plain_ns_ = std::min(usual.limit_ns(), kLeastSeldomLengthNs - 1);
}

Claim PlaceClaims::judge_closely(RunTime triggered, Nanos duration_ns, Nanos delay_ns,
                                 Nanos error_ns) {
  const float interval_us = duration_ns < kLeastSeldomLengthNs
                                ? 0
                                : in_us(triggered - std::exchange(latest_long_, triggered));
  if (!usual_) return {};
  const bool unusual = usual_->unusual(duration_ns);
  Nanos loss_ns = unusual ? duration_ns - usual_->median_ns : 0;
  // Its walk takes a small part of the time that was lost.
  if (loss_ns >= kNamedDelayNs) return {};
  // Slack may have hidden some of a delay. If it has hidden all, the generation shows that, unless
  // the usual one has such a delay too.
  const bool may_be_usual =
      delay_ns < Row::kAnyDelayUs * kMicro && kMuchOfAGeneration * delay_ns >= duration_ns;
  const Nanos quickest_ns =
      may_be_usual ? 0 : usual_->median_ns - kQuickestSpreads * usual_->spread_ns;
  const Nanos longest_ns = duration_ns + error_ns;
  const Nanos room_ns = longest_ns - std::max<Nanos>(quickest_ns, 0);
  const bool held_up =
      delay_ns > 0 && longest_ns >= kNamedDelayNs && (unusual || 2 * room_ns >= kNamedDelayNs);
  if (held_up) loss_ns = std::max(loss_ns, std::min(delay_ns, room_ns));
  if (loss_ns >= kSureHiddenDelayNs) return {};
  if (unusual || held_up) {
    // The square leaves less to chance, and more to the largest.
    return {in_us(loss_ns) * in_us(loss_ns), held_up ? Need::delayed : Need::slight};
  }
  const float size = std::max(in_us(duration_ns), interval_us * interval_us / kEvenIntervalUs);
  if (triggered < sample_due_) return {size, Need::none};
  if (++samples_ >= kFirstSamples) sample_due_ = triggered + kBetweenSamplesNs;
  return {std::max(size, kSizeOfASampleUs), Need::none};
}

// Rounded up, so that a stored weight is exact.
std::uint32_t WalkLottery::whole_odds(float one_in, float share) {
  const float whole = std::ceil(std::min(one_in, kLongestOdds));
  return share * whole < 1 ? static_cast<std::uint32_t>(whole) : 0;
}

WalkLottery::Period& WalkLottery::period_at(RunTime time) {
  first_ = std::min(first_.value_or(time), time);
  const RunTime end{(std::max<Nanos>(time.ns, 0) / kSecond + 1) * kSecond};
  // An older backlog must still find its own last few.
  if (periods_.size() > kPeriodsKeptForBacklogs) {
    const bool is_among_oldest = end <= std::next(periods_.begin(), kPeriodsCounted)->first;
    periods_.erase(std::next(periods_.begin(), is_among_oldest ? 2 * kPeriodsCounted : 0));
  }
  return periods_.try_emplace(end, end).first->second;
}

// The least at which so many walks are expected. From the top, each bin is sure while the others
// can share what is left.
float WalkLottery::bar_for(const Period::Bins& bins, double walks) {
  std::array<double, Period::kBins + 1> below{};
  double claims = 0;
  for (std::size_t i = 0; i < bins.size(); ++i) {
    below[i + 1] = below[i] + bins[i].size;
    claims += bins[i].claims;
  }
  if (claims <= walks) return 0;
  for (std::size_t i = bins.size(); i-- > 0;) {
    const double bar = below[i + 1] / walks;
    if (bins[i].claims >= walks || bins[i].size < bar * bins[i].claims)
      return static_cast<float>(bar);
    walks -= bins[i].claims;
  }
  return 0;
}

WalkLottery::Odds WalkLottery::odds(Period& period, RunTime latest) {
  period.latest_ = std::max(period.latest_, latest);
  const RunTime from = period.end_ - static_cast<Nanos>(kPeriodsCounted) * kSecond;
  const std::uint32_t needs = std::exchange(period.needs_since_odds_, 0);
  Odds odds;
  for (std::size_t need = 0; need < kWalksASecond.size(); ++need) {
    if ((needs & 1U << need) == 0) continue;
    Period::Bins all{};
    for (auto one = periods_.upper_bound(from); one != periods_.end() && one->first <= period.end_;
         ++one) {
      for (std::uint32_t used = one->second.used_bins_[need]; used != 0; used &= used - 1) {
        const auto place = static_cast<std::size_t>(std::countr_zero(used));
        all[place].claims += one->second.bins_[need][place].claims;
        all[place].size += one->second.bins_[need][place].size;
      }
    }
    const RunTime since =
        need == raw(Need::none) ? std::max(from, first_.value() - kFirstOrdinaryBudgetNs) : from;
    const double seconds = static_cast<double>(period.latest_ - since) / kSecond;
    odds.bars[need] = bar_for(all, kWalksASecond[need] * seconds);
  }
  return odds;
}

}  // namespace lastin::agent
