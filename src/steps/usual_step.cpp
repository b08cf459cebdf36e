#include "steps/usual_step.h"

#include <algorithm>
#include <utility>

#include "blame/log_histogram.h"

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

std::uint64_t culprit_key(const StepLeg& leg, const Cause& cause) {
  std::uint64_t key = cause.kind == CauseKind::op ? cause.op.hash() : 0;
  for (const std::uint64_t part :
       {std::uint64_t{leg.number}, std::uint64_t{raw(cause.kind)},
        cause.charged_to_node() ? std::uint64_t{raw(cause.node)} + 1 : 0}) {
    key = (key + part + 1) * 0x9e3779b97f4a7c15;
  }
  return key;
}

std::vector<UsualStep::Part> by_index(const std::map<std::uint64_t, UsualStep::Part>& parts) {
  std::vector<UsualStep::Part> all(parts.empty() ? 0 : parts.rbegin()->first + 1);
  for (const auto& [index, part] : parts) all[index] = part;
  return all;
}

}  // namespace

Nanos UsualStep::excess_ns(const StepLeg& leg, const Cause& cause) const {
  const auto found = causes_.find(culprit_key(leg, cause));
  return found != causes_.end() ? found->second.duration_ns : 0;
}

void UsualStep::set_rough(bool rough) {
  if (std::exchange(rough_, rough) && !rough) refresh();
}

void UsualStep::learn(std::span<const StepPhase> phases, Nanos duration_ns,
                      std::span<const StepLeg> legs) {
  if (to_skip_ > 0) return void(--to_skip_);
  if (!full()) samples_.emplace_back();
  Sample& sample = samples_[learnt_++ % kSamples];
  sample.duration_ns = duration_ns;
  for (Parts* parts : {&sample.phases, &sample.legs, &sample.causes}) parts->clear();
  for (const StepPhase& phase : phases) {
    sample.phases.push_back({phase.site, {phase.runs, phase.duration_ns}});
  }
  for (const StepLeg& leg : legs) {
    sample.legs.push_back({leg.number, {leg.runs, leg.duration_ns}});
    for (const CauseSum& known : leg.causes) {
      sample.causes.push_back({culprit_key(leg, known.cause), {1, known.cause.excess_ns()}});
    }
  }
  if (rough_ ? learnt_ == kLeastStepSamples || learnt_ == kSamples
             : learnt_ <= kSamples || learnt_ % kStepSamplesToRefresh == 0) {
    refresh();
  }
  if (!full()) return;
  // The stride varies, so as not to fall in step with the program's output.
  const Nanos stride = kStepSampleEveryNs / std::max(duration_ns_.value_or(0), kMicro);
  to_skip_ =
      (learnt_ * 0x9e3779b97f4a7c15 >> 32) % static_cast<std::uint64_t>(stride + 1) + stride / 2;
}

std::map<std::uint64_t, UsualStep::Part> UsualStep::medians(Parts Sample::*parts) const {
  std::map<std::uint64_t, std::pair<std::vector<std::uint64_t>, std::vector<Nanos>>> by_key;
  for (const Sample& sample : samples_) {
    // Most steps have the same parts in the same order.
    for (auto hint = by_key.begin(); const auto& [key, part] : sample.*parts) {
      hint = by_key.try_emplace(hint, key);
      auto& [runs, times_ns] = (hint++)->second;
      runs.reserve(samples_.size());
      times_ns.reserve(samples_.size());
      runs.push_back(part.runs);
      times_ns.push_back(part.duration_ns);
    }
  }
  std::map<std::uint64_t, Part> found;
  const std::size_t count = samples_.size();
  for (auto& [key, seen] : by_key) {
    if (2 * seen.first.size() < count) continue;
    found[key] = {padded_median(seen.first, count), padded_median(seen.second, count)};
  }
  return found;
}

void UsualStep::refresh() {
  const std::size_t count = samples_.size();
  if (count < kLeastStepSamples) return;
  ++version_;
  std::vector<Nanos> times_ns;
  times_ns.reserve(count);
  for (const Sample& sample : samples_) times_ns.push_back(sample.duration_ns);
  const Nanos median_ns = padded_median(times_ns, count);
  for (Nanos& time_ns : times_ns) time_ns = std::abs(time_ns - median_ns);
  duration_ns_ = median_ns;
  jitter_limit_ns_ =
      Baseline{median_ns, padded_median(times_ns, count)}.limit_ns(kLeastStepExcessNs);
  parts_ = by_index(medians(&Sample::phases));
  legs_ = by_index(medians(&Sample::legs));
  causes_ = medians(&Sample::causes);
}

}  // namespace lastin
