#include "blame/log_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <span>
#include <utility>

namespace lastin {
namespace {

constexpr int kBucketShift = 15;  // Leaves 8 of a float's 23 bits: 256 buckets to a doubling.
constexpr Nanos kLongestNs = Nanos{1} << 56;
constexpr std::uint64_t kMostRuns = std::uint64_t{1} << 48;

// Uniform jitter reaches two spreads above the median, and normal jitter six in one run of 40,000.
// The rest is room for baselines drawn from few runs.
constexpr Nanos kSpreads = 8;
constexpr Nanos kOpFloorNs = 20 * kMicro;
constexpr Nanos kOpShareDivisor = 50;
// Nodes report at different times, so an even split swings to and fro by a tenth or more.
constexpr double kShareToSplit = 0.4;
constexpr double kShareToStaySplit = 0.28;

constexpr std::int32_t position_of(Nanos duration_ns) {
  return std::bit_cast<std::int32_t>(
      static_cast<float>(std::clamp<Nanos>(duration_ns, 0, kLongestNs)));
}

Nanos duration_at(std::int32_t position) {
  return static_cast<Nanos>(std::bit_cast<float>(position));
}

}  // namespace

[[gnu::hot]] Nanos Baseline::limit_ns(Nanos floor_ns) const {
  return median_ns + std::max(kSpreads * spread_ns, floor_ns);
}

[[gnu::hot]] Nanos Baseline::limit_ns() const {
  return limit_ns(std::max(kOpFloorNs, median_ns / kOpShareDivisor));
}

[[gnu::hot]] void LogHistogram::add(Nanos duration_ns, std::uint64_t runs) {
  if (runs > 0) insert(position_of(duration_ns), static_cast<float>(runs));
}

// The loops here and below go over all slots and have no branch, so that they become vector code.
[[gnu::hot]] void LogHistogram::insert(std::int32_t position, float weight) {
  const std::int32_t bucket = position >> kBucketShift;
  std::uint32_t above = 0;
  for (const std::int32_t taken : positions_) above += taken >> kBucketShift >= bucket ? 1 : 0;
  const std::uint32_t at = bucket == 0 ? 0 : size_ - above;
  if (at < size_ && positions_[at] >> kBucketShift == bucket) {
    weights_[at] += weight;
    return;
  }
  std::shift_right(positions_.begin() + at, positions_.begin() + size_ + 1, 1);
  std::shift_right(weights_.begin() + at, weights_.begin() + size_ + 1, 1);
  positions_[at] = position;
  weights_[at] = weight;
  if (++size_ == kSlots) merge_cheapest_pair();
}

[[gnu::hot]] void LogHistogram::merge_cheapest_pair() {
  // As bits, which order positive floats as their values do.
  std::array<std::int32_t, kSlots> costs{};
  const auto set_cost = [&](std::size_t i) {
    const float left = weights_[i];
    const float right = weights_[i + 1];
    const auto distance = static_cast<float>(positions_[i + 1] - positions_[i]);
    costs[i] = std::bit_cast<std::int32_t>((right < left ? right : left) * distance);
  };
  constexpr std::size_t kLanes = 4;
  for (std::size_t i = 0; i < kSlots - kLanes; ++i) set_cost(i);
  for (std::size_t i = kSlots - kLanes - 1; i < kSlots - 1; ++i) set_cost(i);
  costs.back() = INT32_MAX;
  std::int32_t least = INT32_MAX;
  for (const std::int32_t cost : costs) least = cost < least ? cost : least;
  const std::ptrdiff_t at = std::ranges::find(costs, least) - costs.begin();
  weights_[at] += weights_[at + 1];
  // At the weighted mean, so that a lasting change draws a bucket towards itself.
  const double share = weights_[at + 1] / weights_[at];
  positions_[at] += static_cast<std::int32_t>(share * (positions_[at + 1] - positions_[at]));
  std::shift_left(positions_.begin() + at + 1, positions_.end(), 1);
  std::shift_left(weights_.begin() + at + 1, weights_.end(), 1);
  positions_[--size_] = 0;
}

void LogHistogram::merge(const LogHistogram& other) {
  for (std::uint32_t i = 0; i < other.size_; ++i) insert(other.positions_[i], other.weights_[i]);
}

void LogHistogram::halve() {
  // Never to zero, which merge_cheapest_pair() would divide by.
  for (float& weight : std::span(weights_).first(size_)) weight = std::max(weight / 2, 0x1p-20F);
}

double LogHistogram::total_weight() const {
  return std::accumulate(weights_.begin(), weights_.begin() + size_, 0.0);
}

std::uint64_t LogHistogram::runs() const { return std::llround(total_weight()); }

Nanos LogHistogram::quantile_ns(double share) const {
  if (empty()) return 0;
  double left = share * total_weight();
  std::uint32_t at = 0;
  for (; at + 1 < size_ && weights_[at] < left; ++at) left -= weights_[at];
  return duration_at(positions_[at]);
}

Nanos LogHistogram::nth_ns(std::uint64_t place) const {
  return empty() ? 0 : quantile_ns((static_cast<double>(place) + 0.5) / total_weight());
}

Baseline LogHistogram::baseline_at(double share) const {
  const Nanos middle_ns = quantile_ns(share);
  LogHistogram deviations;
  for (std::uint32_t i = 0; i < size_; ++i) {
    deviations.insert(position_of(std::abs(duration_at(positions_[i]) - middle_ns)), weights_[i]);
  }
  return {middle_ns, deviations.quantile_ns(share)};
}

Baseline LogHistogram::baseline(const Baseline& previous) const {
  const double share = previous.split ? kShareToStaySplit : kShareToSplit;
  Baseline quick = baseline_at(share);
  // A spread within one bucket reads as zero.
  quick.split = quantile_ns(1 - share) > quick.limit_ns(quick.median_ns / kOpShareDivisor);
  return quick.split ? quick : baseline_at(0.5);
}

void LogHistogram::encode(ByteWriter& out) const {
  out.varint(size_);
  std::int32_t previous = 0;
  for (std::uint32_t i = 0; i < size_; ++i) {
    out.varint(positions_[i] - std::exchange(previous, positions_[i]));
    out.varint(std::min<std::uint64_t>(std::llround(weights_[i]), kMostRuns));
  }
}

LogHistogram LogHistogram::decode(ByteReader& in) {
  LogHistogram histogram;
  std::int32_t position = 0;
  for (std::uint64_t left = in.at_most(kSlots - 1); left > 0; --left) {
    position += static_cast<std::int32_t>(in.at_most(position_of(kLongestNs) - position));
    const std::uint64_t runs = in.at_most(kMostRuns);
    if (runs > 0) histogram.insert(position, static_cast<float>(runs));
  }
  return histogram;
}

}  // namespace lastin
