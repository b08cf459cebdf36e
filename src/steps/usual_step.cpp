#include "steps/usual_step.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "blame/log_histogram.h"

namespace lastin {
namespace {

constexpr std::size_t kLeastStepSamples = 3;
constexpr std::uint64_t kStepSamplesToRefresh = 16;
constexpr std::size_t kStepsOfUsualPath = 15;
constexpr std::size_t kLeastSamplesOfCycle = 16;
constexpr std::size_t kLeastSamplesOfTurn = 5;
// Short steps are sampled about this far apart, which bounds the cost.
constexpr Nanos kStepSampleEveryNs = 4 * kMilli;

template <class Value>
Value lower_middle(std::span<Value> values) {
  const auto middle = values.begin() + (std::ssize(values) - 1) / 2;
  std::nth_element(values.begin(), middle, values.end());
  return *middle;
}

// The lower one, of the values and as many zeros as make `count`.
template <class Value>
Value padded_median(std::vector<Value>& values, std::size_t count) {
  values.resize(count);
  return lower_middle(std::span(values));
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

// For its excess in one generation.
std::uint64_t key_in_one(const StepLeg& leg, const Cause& cause) {
  return ~culprit_key(leg, cause);
}

bool sets_kinds_apart(Nanos gap_ns, Nanos short_ns) {
  return gap_ns > std::max(short_ns / 3, kLeastStepExcessNs);
}

std::vector<UsualStep::Part> by_index(const std::map<std::uint64_t, UsualStep::Part>& parts) {
  std::vector<UsualStep::Part> all(parts.empty() ? 0 : parts.rbegin()->first + 1);
  for (const auto& [index, part] : parts) all[index] = part;
  return all;
}

}  // namespace

Nanos UsualStep::excess_ns(const StepLeg& leg, const Cause& cause) const {
  const auto found = own().causes.find(culprit_key(leg, cause));
  const Nanos in_all_ns = found != own().causes.end() ? found->second.duration_ns : 0;
  // What every generation has comes to more, the more of them were walked.
  const Nanos in_one_ns = leg.sample ? excess_in_one_ns(leg, cause) : 0;
  return in_one_ns > 0 ? in_one_ns * static_cast<Nanos>(leg.walked_runs) : in_all_ns;
}

Nanos UsualStep::excess_in_one_ns(const StepLeg& leg, const Cause& cause) const {
  const auto found = own().causes.find(key_in_one(leg, cause));
  return found != own().causes.end() ? found->second.duration_ns : 0;
}

UsualStep::Samples UsualStep::samples_of(std::size_t kind, std::size_t most) const {
  Samples found;
  for (std::size_t age = 1; age <= samples_.size() && found.size() < most; ++age) {
    const Sample& sample = samples_[(learnt_ - age) % kSamples];
    const Turn turn = turn_of(sample.step);
    if (turn.kind == kind && !turn.is_longer) found.push_back(&sample);
  }
  return found;
}

std::vector<const Record*> UsualStep::paths_like(const StepLeg& leg) const {
  std::vector<const Record*> found;
  for (const Sample* sample : samples_of(own_kind_, kStepsOfUsualPath)) {
    for (const auto& [number, record] : sample->paths) {
      if (number == leg.number) found.push_back(record.get());
    }
  }
  std::ranges::stable_sort(found, {}, &Record::duration_ns);
  return found;
}

bool UsualStep::has_on_path(const Label& op) const {
  const Samples latest = samples_of(own_kind_, kStepsOfUsualPath);
  const auto has_it = [&](const Sample* sample) {
    return std::ranges::any_of(sample->paths, [&](const auto& path) {
      const std::vector<Link>& links = path.second->chains.front().links;
      return std::ranges::find(links, op, &Link::op) != links.end();
    });
  };
  return 2 * std::ranges::count_if(latest, has_it) > std::ssize(latest);
}

void UsualStep::turn_to(std::uint64_t step) {
  step_ = step;
  own_kind_ = turn_of(step).kind;
}

void UsualStep::set_rough(bool rough) {
  if (std::exchange(rough_, rough) && !rough) refresh();
}

void UsualStep::learn(std::span<const StepPhase> phases, Nanos duration_ns,
                      std::span<const StepLeg> legs) {
  for (const StepLeg& leg : legs) {
    if (leg.chain() == nullptr) continue;
    if (leg.number >= latest_paths_.size()) latest_paths_.resize(leg.number + 1);
    latest_paths_[leg.number] = leg.longest;
  }
  if (to_skip_ > 0) return void(--to_skip_);
  if (!full()) samples_.emplace_back();
  Sample& sample = samples_[learnt_++ % kSamples];
  sample.step = step_;
  sample.duration_ns = sample.work_ns = duration_ns;
  sample.paths.clear();
  for (Parts* parts : {&sample.phases, &sample.legs, &sample.causes}) parts->clear();
  for (const StepPhase& phase : phases) {
    sample.phases.push_back({phase.site, {phase.runs, phase.duration_ns}});
  }
  for (const StepLeg& leg : legs) {
    sample.legs.push_back({leg.number, {leg.runs, leg.duration_ns}});
    Nanos faults_ns = 0;
    for (const CauseSum& known : leg.causes) {
      sample.causes.push_back({culprit_key(leg, known.cause), {1, known.cause.excess_ns()}});
      faults_ns += fault_ns(known.cause);
      if (leg.sample) continue;
      const Nanos mean_ns = known.cause.excess_ns() / static_cast<Nanos>(leg.runs);
      sample.causes.push_back({key_in_one(leg, known.cause), {1, mean_ns}});
    }
    if (leg.sample) {
      leg.sample->each_cause([&](const Cause& cause) {
        sample.causes.push_back({key_in_one(leg, cause), {1, cause.excess_ns()}});
      });
    }
    sample.work_ns -= std::min(faults_ns, leg.duration_ns);
    if (leg.chain() != nullptr) {
      sample.paths.emplace_back(leg.number, leg.longest);
    } else if (leg.sample && leg.sample->duration_ns >= kMilli) {
      sample.paths.emplace_back(leg.number, leg.sample);
    }
  }
  if (rough_ ? learnt_ == kLeastStepSamples || learnt_ == kSamples
             : learnt_ <= kSamples || learnt_ % kStepSamplesToRefresh == 0) {
    refresh();
  }
  if (!full()) return;
  // The stride varies, so as not to fall in step with the program's output.
  const Nanos stride = kStepSampleEveryNs / std::max(own().duration_ns.value_or(0), kMicro);
  to_skip_ =
      (learnt_ * 0x9e3779b97f4a7c15 >> 32) % static_cast<std::uint64_t>(stride + 1) + stride / 2;
}

std::map<std::uint64_t, UsualStep::Part> UsualStep::medians(const Samples& samples,
                                                            Parts Sample::*parts) {
  std::map<std::uint64_t, std::pair<std::vector<std::uint64_t>, std::vector<Nanos>>> by_key;
  for (const Sample* sample : samples) {
    // Most steps have the same parts in the same order.
    for (auto hint = by_key.begin(); const auto& [key, part] : sample->*parts) {
      hint = by_key.try_emplace(hint, key);
      auto& [runs, times_ns] = (hint++)->second;
      runs.reserve(samples.size());
      times_ns.reserve(samples.size());
      runs.push_back(part.runs);
      times_ns.push_back(part.duration_ns);
    }
  }
  std::map<std::uint64_t, Part> found;
  const std::size_t count = samples.size();
  for (auto& [key, seen] : by_key) {
    if (2 * seen.first.size() < count) continue;
    found[key] = {padded_median(seen.first, count), padded_median(seen.second, count)};
  }
  return found;
}

// Those of the turns that have enough samples.
std::vector<Nanos> UsualStep::medians_by_turn(std::size_t period, Nanos Sample::*time_ns) const {
  std::array<std::array<Nanos, kSamples>, kLongestCycle> by_turn;  // NOLINT: as far as `counts`.
  std::array<std::size_t, kLongestCycle> counts{};
  for (const Sample& sample : samples_) {
    const std::size_t turn = sample.step % period;
    by_turn[turn][counts[turn]++] = sample.*time_ns;
  }
  std::vector<Nanos> found_ns;
  found_ns.reserve(period);
  for (std::size_t turn = 0; turn < period; ++turn) {
    if (counts[turn] >= kLeastSamplesOfTurn)
      found_ns.push_back(lower_middle(std::span(by_turn[turn]).first(counts[turn])));
  }
  return found_ns;
}

// Empty unless a cycle of that length has just two clear kinds. It goes by a step's place, so that
// no delay makes a short step pass for a long one.
UsualStep::Cycle UsualStep::two_kinds(std::size_t period) const {
  const std::vector<Nanos> lengths_ns = medians_by_turn(period, &Sample::duration_ns);
  if (lengths_ns.size() < period) return {};
  const Nanos short_ns = std::ranges::min(lengths_ns);
  const Nanos gap_ns = std::ranges::max(lengths_ns) - short_ns;
  if (!sets_kinds_apart(gap_ns, short_ns)) return {};
  const auto is_long = [&](Nanos time_ns) { return 2 * (time_ns - short_ns) > gap_ns; };
  const std::vector<Nanos> work_ns = medians_by_turn(period, &Sample::work_ns);
  Cycle cycle;
  for (std::size_t turn = 0; turn < period; ++turn) {
    const bool is_long_turn = is_long(lengths_ns[turn]);
    const Nanos off_ns = lengths_ns[turn] - short_ns - (is_long_turn ? gap_ns : 0);
    // Steps that are long by a rank's fault are no kind.
    if (8 * std::abs(off_ns) > gap_ns || (is_long_turn && !is_long(work_ns[turn]))) return {};
    cycle.push_back({is_long_turn ? 1U : 0U});
  }
  const auto out_of_turn = std::ranges::count_if(samples_, [&](const Sample& sample) {
    return cycle[sample.step % period].kind == 1 ? !is_long(sample.duration_ns)
                                                 : is_long(sample.work_ns);
  });
  if (2 * std::ranges::count(cycle, 1U, &Turn::kind) < std::ssize(cycle) ||
      7 * out_of_turn > std::ssize(samples_))
    return {};
  return cycle;
}

// As when two parts of a model have different periods. Each turn is a kind, unless it is far longer
// than the median one, as with output. Empty unless the steps keep to their turns' lengths.
UsualStep::Cycle UsualStep::several_kinds(std::size_t period) const {
  const std::vector<Nanos> lengths_ns = medians_by_turn(period, &Sample::duration_ns);
  if (lengths_ns.size() < period) return {};
  const std::vector<Nanos> work_ns = medians_by_turn(period, &Sample::work_ns);
  std::vector<std::size_t> turns(period);
  std::iota(turns.begin(), turns.end(), 0);
  std::ranges::stable_sort(turns, {}, [&](std::size_t turn) { return lengths_ns[turn]; });
  const std::size_t median = period / 2;
  const Nanos gap_ns = lengths_ns[turns[median]] - lengths_ns[turns[0]];
  if (!sets_kinds_apart(gap_ns, lengths_ns[turns[0]])) return {};
  const auto faults_ns = [&](std::size_t turn) { return lengths_ns[turn] - work_ns[turn]; };
  Cycle cycle(period, {median, true});
  for (std::size_t kind = 0; kind < period; ++kind) {
    const bool by_fault = 4 * (faults_ns(turns[kind]) - faults_ns(turns[0])) > gap_ns;
    if (by_fault && kind <= median) return {};
    if (by_fault || lengths_ns[turns[kind]] > 2 * lengths_ns[turns[median]]) break;
    cycle[turns[kind]] = {kind};
  }
  const auto out_of_turn = std::ranges::count_if(samples_, [&](const Sample& sample) {
    const Nanos length_ns = lengths_ns[sample.step % period];
    return 4 * std::max(length_ns - sample.duration_ns, sample.work_ns - length_ns) > gap_ns;
  });
  return 7 * out_of_turn > std::ssize(samples_) ? Cycle() : cycle;
}

// A turn's median has some steps on either side of it, so the very shortest and longest are none.
// In most runs the rest lie close together, and then no cycle need be tried.
bool UsualStep::may_have_kinds() const {
  std::vector<Nanos> times_ns;
  times_ns.reserve(samples_.size());
  for (const Sample& sample : samples_) times_ns.push_back(sample.duration_ns);
  constexpr std::ptrdiff_t kBeyondMedian = (kLeastSamplesOfTurn - 1) / 2;
  std::ranges::nth_element(times_ns, times_ns.begin() + kBeyondMedian);
  const Nanos short_ns = times_ns[kBeyondMedian];
  std::ranges::nth_element(times_ns, times_ns.begin() + kBeyondMedian, std::greater());
  return sets_kinds_apart(times_ns[kBeyondMedian] - short_ns, short_ns);
}

UsualStep::Cycle UsualStep::find_cycle() const {
  if (samples_.size() < kLeastSamplesOfCycle || !may_have_kinds()) return Cycle(1);
  for (const auto kinds : {&UsualStep::two_kinds, &UsualStep::several_kinds}) {
    for (std::size_t period = 2; period <= kLongestCycle; ++period) {
      if (Cycle cycle = (this->*kinds)(period); !cycle.empty()) return cycle;
    }
  }
  return Cycle(1);
}

UsualStep::Kind UsualStep::usual_of(const Samples& samples) {
  const std::size_t count = samples.size();
  std::vector<Nanos> times_ns;
  times_ns.reserve(count);
  for (const Sample* sample : samples) times_ns.push_back(sample->duration_ns);
  const Nanos median_ns = padded_median(times_ns, count);
  for (Nanos& time_ns : times_ns) time_ns = std::abs(time_ns - median_ns);
  return {median_ns,
          Baseline{median_ns, padded_median(times_ns, count)}.limit_ns(kLeastStepExcessNs),
          by_index(medians(samples, &Sample::phases)), by_index(medians(samples, &Sample::legs)),
          medians(samples, &Sample::causes)};
}

void UsualStep::refresh() {
  if (samples_.size() < kLeastStepSamples) return;
  ++version_;
  cycle_ = find_cycle();
  for (std::size_t kind = 0; kind <= std::ranges::max(cycle_, {}, &Turn::kind).kind; ++kind)
    kinds_.at(kind) = usual_of(samples_of(kind, kSamples));
  turn_to(step_);
}

}  // namespace lastin
