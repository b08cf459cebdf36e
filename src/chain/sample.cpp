#include "chain/sample.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace lastin {
namespace {

constexpr std::size_t kSent = 16;
constexpr std::size_t kHeld = 256;
constexpr std::size_t kReservoir = 256;
constexpr double kFading = 31.0 / 32;
// Nodes report at different times, so an even split swings to and fro by a tenth or more.
constexpr double kShareToSplit = 0.4;
constexpr double kShareToStaySplit = 0.28;
constexpr Nanos kGapSpreads = 8;

double fraction(Random& random) { return static_cast<double>(random()) / (Random::max() + 1.0); }

// The value with that share of the others below it.
Nanos quantile(std::vector<Nanos>& values, double share) {
  const auto found =
      values.begin() + static_cast<std::ptrdiff_t>(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, found);
  return *found;
}

Figure figure_at(std::vector<Nanos> values, double share) {
  const Nanos middle_ns = quantile(values, share);
  for (Nanos& ns : values) ns = std::abs(ns - middle_ns);
  return {middle_ns, quantile(values, share)};
}

}  // namespace

void Sample::add(const std::vector<Nanos>& durations_ns, std::uint64_t runs, Random& random) {
  if (weighted_.size() > 2 * kHeld) {
    const std::vector<Nanos> kept = draw(kHeld, random);
    weighted_.clear();
    for (const Nanos ns : kept) weighted_.emplace_back(ns, static_cast<double>(runs_) / kHeld);
  }
  const double share = static_cast<double>(runs) / static_cast<double>(durations_ns.size());
  for (const Nanos ns : durations_ns) weighted_.emplace_back(ns, share);
  runs_ += runs;
}

std::vector<Nanos> Sample::draw(std::size_t count, Random& random) {
  std::ranges::sort(weighted_);
  const double stride = static_cast<double>(runs_) / static_cast<double>(count);
  // The random start keeps the tails in, however often a sample is drawn from a sample.
  double next = stride * fraction(random);
  std::vector<Nanos> drawn;
  double passed = 0;
  for (const auto& [ns, weight] : weighted_) {
    for (passed += weight; next < passed && drawn.size() < count; next += stride) {
      drawn.push_back(ns);
    }
  }
  drawn.resize(count, weighted_.back().first);
  return drawn;
}

void Sample::encode(Random& random, ByteWriter& out) {
  const std::vector<Nanos> drawn = draw(std::min<std::uint64_t>(kSent, runs_), random);
  out.varint(runs_);
  Nanos previous_ns = 0;
  for (const Nanos ns : drawn) out.zigzag(ns - std::exchange(previous_ns, ns));
}

void Sample::add_encoded(ByteReader& in, Random& random) {
  const std::uint64_t runs = in.at_most(std::uint64_t{1} << 48);
  if (runs == 0) throw Malformed("a sample is empty");
  std::vector<Nanos> durations_ns(std::min<std::uint64_t>(kSent, runs));
  Nanos sum_ns = 0;
  for (Nanos& ns : durations_ns) ns = sum_ns += in.span_ns();
  add(durations_ns, runs, random);
}

void Reservoir::add(Sample sample, Random& random) {
  const auto runs = static_cast<double>(sample.runs());
  runs_ += sample.runs();
  weight_ = weight_ * kFading + runs;
  const std::size_t size = std::min<std::uint64_t>(kReservoir, runs_);
  const auto share =
      static_cast<std::size_t>(static_cast<double>(size) * runs / weight_ + fraction(random));
  const std::size_t fresh = std::clamp(share, size - durations_ns_.size(), size);
  if (fresh == 0) return;
  std::shuffle(durations_ns_.begin(), durations_ns_.end(), random);
  durations_ns_.resize(size - fresh);
  for (const Nanos ns : sample.draw(fresh, random)) durations_ns_.push_back(ns);
}

// When half the runs are far slower than the rest, as with one slow node of two, the median could
// fall on either side of the gap. The quick half is then what is typical.
Figure Reservoir::figure() {
  std::vector<Nanos> values = durations_ns_;
  const double share = split_ ? kShareToStaySplit : kShareToSplit;
  const Figure quick = figure_at(values, share);
  split_ = quantile(values, 1 - share) - quick.median_ns > kGapSpreads * quick.spread_ns;
  return split_ ? quick : figure_at(std::move(values), 0.5);
}

}  // namespace lastin
