#include "cause/usual_step.h"

#include <algorithm>
#include <map>

#include "cause/log_histogram.h"

namespace lastin {
namespace {

constexpr std::size_t kLeastStepSamples = 3;
constexpr std::uint64_t kStepSamplesToRefresh = 16;
// Short steps are sampled about this far apart, which bounds the cost.
constexpr Nanos kStepSampleEveryNs = 4 * kMilli;

// The lower one, of the values and as many zeros as make `count`.
template <class Value>
Value padded_median(std::vector<Value>& values, std::size_t count) {
  values.resize(count);
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>((count - 1) / 2);
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

}  // namespace

void UsualStep::learn(std::span<const StepPhase> phases, Nanos duration_ns) {
  if (to_skip_ > 0) return void(--to_skip_);
  if (!full()) samples_.emplace_back();
  Sample& sample = samples_[learnt_++ % kSamples];
  sample.duration_ns = duration_ns;
  sample.parts.clear();
  for (const StepPhase& phase : phases) {
    sample.parts.push_back({phase.site, {phase.runs, phase.duration_ns}});
  }
  if (learnt_ <= kSamples || learnt_ % kStepSamplesToRefresh == 0) refresh();
  if (!full()) return;
  // The stride varies, so as not to fall in step with the program's output.
  const Nanos stride = kStepSampleEveryNs / std::max(duration_ns_.value_or(0), kMicro);
  to_skip_ =
      (learnt_ * 0x9e3779b97f4a7c15 >> 32) % static_cast<std::uint64_t>(stride + 1) + stride / 2;
}

void UsualStep::refresh() {
  const std::size_t count = samples_.size();
  if (count < kLeastStepSamples) return;
  ++version_;
  std::vector<Nanos> times_ns;
  std::map<std::size_t, std::pair<std::vector<std::uint64_t>, std::vector<Nanos>>> by_site;
  for (const Sample& sample : samples_) {
    times_ns.push_back(sample.duration_ns);
    for (const auto& [site, part] : sample.parts) {
      by_site[site].first.push_back(part.runs);
      by_site[site].second.push_back(part.duration_ns);
    }
  }
  const Nanos median_ns = padded_median(times_ns, count);
  for (Nanos& time_ns : times_ns) time_ns = std::abs(time_ns - median_ns);
  duration_ns_ = median_ns;
  jitter_limit_ns_ =
      Baseline{median_ns, padded_median(times_ns, count)}.limit_ns(kLeastStepExcessNs);
  parts_.assign(by_site.rbegin()->first + 1, {});
  for (auto& [site, seen] : by_site) {
    parts_[site] = {padded_median(seen.first, count), padded_median(seen.second, count)};
  }
}

}  // namespace lastin
