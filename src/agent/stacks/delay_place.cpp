#include "agent/stacks/delay_place.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numbers>
#include <numeric>

namespace lastin::agent {
namespace {

using Call = Trace::Calls::value_type;
using CallSpan = std::span<const Call>;

// A surprise is the negative logarithm of a chance. One in four is the least that counts,
constexpr double kLeastSurprise = 2 * std::numbers::ln2 - 1e-9;
// and a place for the delay that is half as likely as the best is as good.
constexpr double kAsGoodWithin = std::numbers::ln2;
// Usual runs are at one place within such a part of their length of each other.
constexpr Nanos kPartsToABlur = 8;
constexpr std::size_t kNeighboursOnEachSide = 2;
// One sample alone can be of usual work that ran a little late, or of some rare part of it. So it
// needs a new call, and one in 25.
constexpr double kLeastLoneSurprise = 3.2;
constexpr double kNearlyAll = 0.8;

struct TimedCalls {
  Nanos at_ns = 0;
  Trace::Calls calls;

  explicit TimedCalls(const Trace& trace) : at_ns(trace.into_run_ns), calls(trace.calls()) {
    calls.emplace_back();  // Its innermost function's own code.
  }
  [[nodiscard]] bool is_in(CallSpan outer) const {
    return std::ranges::mismatch(outer, calls).in1 == outer.end();
  }
};
using TimedSpan = std::span<const TimedCalls>;

std::vector<TimedCalls> in_order(std::span<const Trace> traces) {
  std::vector<TimedCalls> all(traces.begin(), traces.end());
  std::ranges::stable_sort(all, {}, &TimedCalls::at_ns);
  return all;
}

std::size_t count_before(TimedSpan samples, Nanos time_ns) {
  return std::ranges::lower_bound(samples, time_ns, {}, &TimedCalls::at_ns) - samples.begin();
}

double count_in(TimedSpan samples, CallSpan outer) {
  return static_cast<double>(
      std::ranges::count_if(samples, [&](const TimedCalls& one) { return one.is_in(outer); }));
}

// Good and Turing's estimate: new calls turn up about as often as those that were seen only once.
double surprise_of_new_call(TimedSpan usual, CallSpan outer) {
  std::map<Call, int> counts;
  for (const TimedCalls& one : usual) {
    if (one.is_in(outer) && one.calls.size() > outer.size()) ++counts[one.calls[outer.size()]];
  }
  const auto once = std::ranges::count(counts, 1, &decltype(counts)::value_type::second);
  return std::log((count_in(usual, outer) + 1) / static_cast<double>(once + 1));
}

// How unlike the usual samples around `at_ns` a stack is.
struct Mismatch {
  double surprise = 0;
  CallSpan calls;       // Down to the first that they lack.
  bool is_new = false;  // No usual run made that call at any time.
};

Mismatch mismatch_at(TimedSpan usual, Nanos at_ns, Nanos blur_ns, CallSpan calls) {
  const std::size_t middle = count_before(usual, at_ns);
  const std::size_t first =
      std::clamp(middle - std::min(middle, kNeighboursOnEachSide),
                 count_before(usual, at_ns - 4 * blur_ns), count_before(usual, at_ns - blur_ns));
  const std::size_t end =
      std::clamp(middle + kNeighboursOnEachSide, count_before(usual, at_ns + blur_ns),
                 count_before(usual, at_ns + 4 * blur_ns));
  // Of a part that no usual run was sampled in, nothing is known.
  const Nanos gap_ns = (middle < usual.size() ? usual[middle].at_ns : blur_ns * kPartsToABlur) -
                       (middle > 0 ? usual[middle - 1].at_ns : 0);
  if (usual.empty() || 2 * gap_ns > 3 * blur_ns) return {};
  const TimedSpan near = usual.subspan(first, end - first);
  for (std::size_t depth = 1; depth <= calls.size(); ++depth) {
    const CallSpan own = calls.first(depth);
    const CallSpan outer = calls.first(depth - 1);
    if (count_in(near, own) > 0) continue;
    const double share = count_in(usual, own) / count_in(usual, outer);
    // Runs differ, so that nothing is rarer than a call which none of them made.
    const double surprise = share > 0 ? std::min(-count_in(near, outer) * std::log(1 - share),
                                                 std::log(count_in(usual, outer) + 1))
                                      : surprise_of_new_call(usual, outer);
    return surprise >= kLeastSurprise ? Mismatch{surprise, own, share == 0} : Mismatch{};
  }
  return {};
}

// A place for the delay, and the samples in it.
struct DelayWindow {
  Nanos from_ns = 0;
  Nanos to_ns = 0;
  std::size_t first = 0;
  std::size_t end = 0;
  double surprise = 0;  // Of those outside it.
};

class DelaySearch {
 public:
  DelaySearch(const LateRun& run, std::span<const Trace> usual_traces)
      : run_(run), late_(in_order(run.traces)) {
    const std::vector<TimedCalls> usual = in_order(usual_traces);
    const auto held_against = [&](const TimedCalls& one, Nanos at_ns) {
      return at_ns >= -slack_ns() && at_ns <= run.usual_ns
                 ? mismatch_at(usual, std::max<Nanos>(at_ns, 0), run.usual_ns / kPartsToABlur,
                               one.calls)
                 : Mismatch{};
    };
    for (const TimedCalls& one : late_) {
      if_before_.push_back(held_against(one, one.at_ns));
      if_after_.push_back(held_against(one, one.at_ns - run.delay_ns));
    }
    // Only these places differ in which samples they hold.
    add_window(-slack_ns());
    add_window(run.usual_ns);
    for (const TimedCalls& one : late_) {
      for (const Nanos edge_ns : {one.at_ns, one.at_ns - run.delay_ns}) {
        add_window(edge_ns - 1);
        add_window(edge_ns + 1);
      }
    }
    const double least = std::ranges::min(best_, {}, &DelayWindow::surprise).surprise;
    std::erase_if(best_,
                  [&](const DelayWindow& one) { return one.surprise > least + kAsGoodWithin; });
  }

  // Whether the run, without its delay, is like the usual ones at all.
  [[nodiscard]] bool fits() const {
    const DelayWindow& best = *std::ranges::min_element(best_, {}, &DelayWindow::surprise);
    std::size_t misfits = 0;
    for (std::size_t i = 0; i < late_.size(); ++i) misfits += outside(best, i).surprise > 0 ? 1 : 0;
    return 4 * misfits <= late_.size() - (best.end - best.first);
  }

  [[nodiscard]] DelayPlace place() const {
    // Wherever a delay began that is longer than the usual run, it was under way between the two.
    if (const Trace* trace = commonest([&](std::size_t i) {
          return late_[i].at_ns >= run_.usual_ns && late_[i].at_ns < run_.delay_ns;
        })) {
      return {trace, true};
    }
    for (const CallSpan calls : {unusual_calls(), calls_in_every_window()}) {
      if (calls.empty()) continue;
      return {
          commonest([&](std::size_t i) { return windows_with(i) > 0 && late_[i].is_in(calls); }),
          true};
    }
    return {
        commonest([&](std::size_t i) { return windows_with(i) > 0 && !run_.traces[i].on_time; })};
  }

 private:
  // Some of the excess is jitter, so a delay at the start can have ended so much sooner.
  [[nodiscard]] Nanos slack_ns() const { return run_.delay_ns / kPartsToABlur; }

  [[nodiscard]] Mismatch outside(const DelayWindow& window, std::size_t sample) const {
    return sample < window.first  ? if_before_[sample]
           : sample >= window.end ? if_after_[sample]
                                  : Mismatch{};
  }

  void add_window(Nanos from_ns) {
    from_ns = std::clamp<Nanos>(from_ns, -slack_ns(), run_.usual_ns);
    const Nanos to_ns = from_ns + run_.delay_ns;
    DelayWindow window{from_ns, to_ns, count_before(late_, from_ns), count_before(late_, to_ns)};
    for (std::size_t i = 0; i < late_.size(); ++i) window.surprise += outside(window, i).surprise;
    best_.push_back(window);
  }

  [[nodiscard]] std::size_t windows_with(std::size_t sample) const {
    return std::ranges::count_if(
        best_, [&](const DelayWindow& one) { return one.first <= sample && sample < one.end; });
  }

  // Each moment counts for the nearest sample.
  [[nodiscard]] double share_of(const DelayWindow& window, CallSpan calls) const {
    const auto edge_ns = [&](std::size_t i) {
      return i == window.first ? window.from_ns
             : i == window.end ? window.to_ns
                               : std::midpoint(late_[i - 1].at_ns, late_[i].at_ns);
    };
    Nanos time_ns = 0;
    for (std::size_t i = window.first; i < window.end; ++i) {
      if (late_[i].is_in(calls)) time_ns += edge_ns(i + 1) - edge_ns(i);
    }
    return static_cast<double>(time_ns) /
           static_cast<double>(std::max<Nanos>(window.to_ns - window.from_ns, 1));
  }

  // Those of a sample that fits nowhere but in the delay, if they can have filled most of it.
  [[nodiscard]] CallSpan unusual_calls() const {
    CallSpan calls;
    double most = 0.5;
    for (std::size_t i = 0; i < late_.size(); ++i) {
      if (windows_with(i) < best_.size()) continue;
      for (const Mismatch& odd : {if_before_[i], if_after_[i]}) {
        const CallSpan own = odd.calls;
        const bool telling = odd.is_new && odd.surprise >= kLeastLoneSurprise;
        if (own.empty() || (!telling && count_in(late_, own) < 2)) continue;
        for (const DelayWindow& window : best_) {
          const double share = share_of(window, own);
          if (share > most) std::tie(calls, most) = std::pair(own, share);
        }
      }
    }
    return calls;
  }

  [[nodiscard]] CallSpan calls_in_every_window() const {
    for (std::size_t i = best_.front().first; i < best_.front().end; ++i) {
      const auto fills = [&](const DelayWindow& one) {
        return share_of(one, late_[i].calls) >= kNearlyAll;
      };
      if (std::ranges::all_of(best_, fills)) return late_[i].calls;
    }
    return {};
  }

  // From the outside in, the call that the wanted samples put most time in. Null if none is wanted.
  [[nodiscard]] const Trace* commonest(auto wanted) const {
    std::vector<std::size_t> left;
    for (std::size_t i = 0; i < late_.size(); ++i) {
      if (wanted(i)) left.push_back(i);
    }
    for (std::size_t depth = 0; left.size() > 1 && depth < late_[left[0]].calls.size(); ++depth) {
      const auto call_of = [&](std::size_t i) {
        return depth < late_[i].calls.size() ? late_[i].calls[depth] : Call();
      };
      std::map<Call, Nanos> times_ns;
      for (const std::size_t i : left) times_ns[call_of(i)] += stands_for_ns(i);
      const Call most =
          call_of(std::ranges::max(left, {}, [&](std::size_t i) { return times_ns[call_of(i)]; }));
      std::erase_if(left, [&](std::size_t i) { return call_of(i) != most; });
    }
    return left.empty() ? nullptr : &run_.traces[left[0]];
  }

  // Looks grow sparser as a delay goes on.
  [[nodiscard]] Nanos stands_for_ns(std::size_t sample) const {
    const Nanos next_ns =
        sample + 1 < late_.size() ? late_[sample + 1].at_ns : run_.usual_ns + run_.delay_ns;
    return next_ns - late_[sample].at_ns;
  }

  const LateRun& run_;
  std::vector<TimedCalls> late_;
  std::vector<Mismatch> if_before_;  // For each sample, were it before the delay.
  std::vector<Mismatch> if_after_;
  std::vector<DelayWindow> best_;
};

}  // namespace

DelayPlace place_delay(const LateRun& run, std::span<const Trace> usual) {
  const DelaySearch search(run, usual);
  return search.fits() ? search.place() : DelaySearch(run, {}).place();
}

}  // namespace lastin::agent
