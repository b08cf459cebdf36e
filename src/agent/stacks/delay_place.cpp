#include "agent/stacks/delay_place.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace lastin::agent {
namespace {

using Call = Trace::Calls::value_type;
using SampleIndexes = std::vector<std::size_t>;  // In rising order.

// Of a run's excess, such a part may be jitter.
constexpr Nanos kPartsToJitter = 8;
// Fewer in a row can fall in one of a loop's many short calls by chance.
constexpr std::size_t kLeastInARow = 3;
// A call that no usual sample has is news only if usual work has such a call once in so many.
constexpr std::size_t kSamplesToANewCall = 18;

// The samples of one run, or of several that are laid over each other, and what some of them show
// of the time in the call that they share.
class SampledRun {
 public:
  SampledRun(std::span<const Trace> traces, Nanos length_ns) : length_ns_(length_ns) {
    for (const Trace& trace : traces) {
      // The last call is its innermost function's own code.
      samples_.emplace_back(Taken{&trace, trace.calls()}).calls.emplace_back();
    }
    std::ranges::stable_sort(samples_, {}, [](const Taken& one) { return one.trace->into_run_ns; });
  }

  [[nodiscard]] std::size_t size() const { return samples_.size(); }
  [[nodiscard]] const Trace& trace(std::size_t i) const { return *samples_[i].trace; }
  [[nodiscard]] const Trace::Calls& calls(std::size_t i) const { return samples_[i].calls; }
  [[nodiscard]] SampleIndexes all() const {
    SampleIndexes indexes(size());
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }

  // The run's end comes after the last sample.
  [[nodiscard]] Nanos gap_before_ns(std::size_t i) const {
    return (i < size() ? at_ns(i) : length_ns_) - (i > 0 ? at_ns(i - 1) : 0);
  }
  [[nodiscard]] Nanos widest_gap_ns() const {
    Nanos widest_ns = 0;
    for (std::size_t i = 0; i <= size(); ++i) widest_ns = std::max(widest_ns, gap_before_ns(i));
    return widest_ns;
  }

  // The longest row of them with no other sample, and no gap of `gap_ns`, in between.
  [[nodiscard]] Nanos least_ns(const SampleIndexes& some, Nanos gap_ns) const {
    Nanos longest_ns = 0;
    for (std::size_t first = 0, last = 1; last < some.size(); ++last) {
      if (some[last] != some[last - 1] + 1 || gap_before_ns(some[last]) >= gap_ns) first = last;
      if (last - first + 1 >= kLeastInARow)
        longest_ns = std::max(longest_ns, at_ns(some[last]) - at_ns(some[first]));
    }
    return longest_ns;
  }
  [[nodiscard]] Nanos likely_ns(const SampleIndexes& some) const {
    Nanos sum_ns = 0;
    for (const std::size_t i : some) sum_ns += (gap_before_ns(i) + gap_before_ns(i + 1)) / 2;
    return sum_ns;
  }
  [[nodiscard]] Nanos most_ns(const SampleIndexes& some) const {
    if (some.empty()) return widest_gap_ns();
    return gap_before_ns(some.front()) + at_ns(some.back()) - at_ns(some.front()) +
           gap_before_ns(some.back() + 1);
  }

 private:
  struct Taken {
    const Trace* trace = nullptr;
    Trace::Calls calls;
  };

  [[nodiscard]] Nanos at_ns(std::size_t i) const { return trace(i).into_run_ns; }

  Nanos length_ns_;
  std::vector<Taken> samples_;
};

// The samples that share their outermost calls, to some depth.
struct CallBranch {
  std::size_t depth = 0;
  SampleIndexes late;
  SampleIndexes usual;
};

bool share_a_stack(std::span<const Trace> some, std::span<const Trace> others) {
  const auto alike = [](const Trace& one, const Trace& other) {
    return one.function() == other.function() && one.calls() == other.calls();
  };
  return std::ranges::find_first_of(some, others, alike) != some.end();
}

class DelaySearch {
 public:
  // Runs that did something else altogether are no evidence.
  DelaySearch(const LateRun& run, std::span<const Trace> usual)
      : run_(run),
        late_(run.traces, run.usual_ns + run.delay_ns + run.waited_ns),
        usual_(share_a_stack(run.traces, usual) ? usual : usual.first(0), run.usual_ns),
        root_{0, late_.all(), usual_.all()} {}

  [[nodiscard]] DelayPlace place() const {
    if (outweighs_usual_work(run_.delay_ns, run_.usual_ns)) {
      const Trace* const trace = commonest(past_usual_work(root_, least_delay_ns()));
      if (trace != nullptr && is_in_most_sampled_callee(*trace)) return {trace, true};
    }
    for (const auto find : {&DelaySearch::grown_call, &DelaySearch::new_call}) {
      if (const auto call = (this->*find)(root_)) return {commonest(*call), true};
    }
    return {likeliest()};
  }

 private:
  [[nodiscard]] Nanos least_delay_ns() const {
    return run_.delay_ns - run_.delay_ns / kPartsToJitter;
  }

  [[nodiscard]] std::vector<CallBranch> callees_of(const CallBranch& caller) const {
    std::map<Call, CallBranch> by_call;
    const auto sort_out = [&](const SampledRun& run, SampleIndexes CallBranch::*side) {
      for (const std::size_t i : caller.*side) {
        if (caller.depth < run.calls(i).size())
          (by_call[run.calls(i)[caller.depth]].*side).push_back(i);
      }
    };
    sort_out(late_, &CallBranch::late);
    sort_out(usual_, &CallBranch::usual);
    std::vector<CallBranch> callees;
    for (auto& [call, callee] : by_call)
      callees.emplace_back(std::move(callee)).depth = caller.depth + 1;
    return callees;
  }

  [[nodiscard]] CallBranch only(CallBranch call, auto wanted) const {
    std::erase_if(call.late, [&](std::size_t i) { return !wanted(late_.trace(i)); });
    return call;
  }

  // A delay in one piece has begun by then, wherever it lies.
  [[nodiscard]] CallBranch past_usual_work(const CallBranch& call, Nanos until_ns) const {
    return only(call, [&](const Trace& trace) {
      return trace.into_run_ns >= run_.usual_ns + run_.waited_ns && trace.into_run_ns < until_ns;
    });
  }

  // Where the samples first part. If the delay is in pieces, usual work can lie between those.
  [[nodiscard]] bool is_in_most_sampled_callee(const Trace& trace) const {
    std::vector<CallBranch> callees{{0, root_.late, {}}};
    while (callees.size() == 1) callees = callees_of(callees.front());
    std::size_t own = 0;
    std::size_t most = 0;
    for (const CallBranch& callee : callees) {
      most = std::max(most, callee.late.size());
      if (std::ranges::any_of(callee.late,
                              [&](std::size_t i) { return &late_.trace(i) == &trace; }))
        own = callee.late.size();
    }
    return own == most;
  }

  // A gap that could hold the delay is not counted, since that may have been another call.
  [[nodiscard]] Nanos least_late_ns(const CallBranch& call) const {
    return late_.least_ns(call.late, least_delay_ns()) - run_.waited_ns;
  }
  [[nodiscard]] Nanos most_growth_ns(const CallBranch& call) const {
    return late_.most_ns(call.late) - usual_.least_ns(call.usual, run_.usual_ns);
  }
  [[nodiscard]] bool has_grown(const CallBranch& call) const {
    return 4 * (least_late_ns(call) - usual_.most_ns(call.usual)) >= run_.delay_ns &&
           2 * most_growth_ns(call) > run_.delay_ns;
  }

  // One that has grown in its own code, or by so much that its usual callees are outweighed.
  [[nodiscard]] std::optional<CallBranch> grown_call(const CallBranch& call) const {
    if (call.late.size() < kLeastInARow) return std::nullopt;
    std::vector<CallBranch> callees = callees_of(call);
    const Nanos usual_ns = usual_.most_ns(call.usual);
    if (has_grown(call) && (callees.empty() || outweighs_usual_work(least_late_ns(call) - usual_ns,
                                                                    usual_ns + run_.waited_ns))) {
      return call;
    }
    std::ranges::stable_sort(callees, std::greater(),
                             [&](const CallBranch& one) { return likely_growth_ns(one); });
    for (const CallBranch& callee : callees) {
      if (auto grown = grown_call(callee)) return grown;
    }
    return std::nullopt;
  }

  // If the delay cannot have fallen between the samples, the only call that may hold it, if usual
  // runs lack that. Its caller must hold the delay, or it is just a rare part of usual work.
  [[nodiscard]] std::optional<CallBranch> new_call(const CallBranch& caller) const {
    const Nanos jitter_ns = run_.delay_ns / kPartsToJitter;
    if (late_.widest_gap_ns() > run_.delay_ns + jitter_ns || run_.waited_ns > jitter_ns)
      return std::nullopt;
    std::vector<CallBranch> callees = callees_of(caller);
    // Good and Turing's estimate: new calls turn up about as often as those that were seen once.
    const auto seen_once = static_cast<std::size_t>(
        std::ranges::count_if(callees, [](const auto& one) { return one.usual.size() == 1; }));
    for (const CallBranch& callee : callees) {
      if (!callee.usual.empty() && (callee.late.size() == late_.size() || has_grown(callee)))
        return new_call(callee);
    }
    std::erase_if(callees, [&](const CallBranch& one) {
      return one.usual.empty() ? most_growth_ns(one) < least_delay_ns()
                               : 3 * likely_growth_ns(one) < 2 * run_.delay_ns;
    });
    if (callees.size() != 1 || !callees.front().usual.empty() ||
        caller.usual.size() < kSamplesToANewCall * (seen_once + 1))
      return std::nullopt;
    return callees.front();
  }

  [[nodiscard]] Nanos likely_growth_ns(const CallBranch& call) const {
    return late_.likely_ns(call.late) - usual_.likely_ns(call.usual);
  }

  [[nodiscard]] const Trace* likeliest() const {
    CallBranch call = root_;
    while (usual_.size() > 0) {
      std::vector<CallBranch> callees = callees_of(call);
      const auto most = std::ranges::max_element(
          callees, {}, [&](const CallBranch& one) { return likely_growth_ns(one); });
      if (most == callees.end() || most->late.empty() ||
          (2 * likely_growth_ns(*most) < run_.delay_ns && most->late != call.late)) {
        break;
      }
      call = std::move(*most);
    }
    if (const Trace* trace = commonest(past_usual_work(call, run_.delay_ns))) return trace;
    const CallBranch overdue = only(call, [](const Trace& trace) { return !trace.on_time; });
    if (call.late != root_.late) return commonest(overdue.late.empty() ? call : overdue);
    return commonest(without_usual_work(overdue, callees_of(call)));
  }

  // What was merely put off by the delay cannot have grown much.
  [[nodiscard]] CallBranch without_usual_work(CallBranch call,
                                              std::span<const CallBranch> callees) const {
    for (const CallBranch& callee : callees) {
      if (callee.usual.empty() || 4 * most_growth_ns(callee) >= run_.delay_ns) continue;
      for (const std::size_t i : callee.late) std::erase(call.late, i);
    }
    return call;
  }

  // From the outside in, the call that those late samples put most time in. Null if there are none.
  [[nodiscard]] const Trace* commonest(CallBranch call) const {
    // Looks grow sparser as a delay goes on.
    const auto time_ns = [&](const CallBranch& one) {
      Nanos sum_ns = 0;
      for (const std::size_t i : one.late) sum_ns += late_.gap_before_ns(i + 1);
      return sum_ns;
    };
    call.usual.clear();
    while (call.late.size() > 1) {
      std::vector<CallBranch> callees = callees_of(call);
      if (callees.empty()) break;
      call = std::move(*std::ranges::max_element(callees, {}, time_ns));
    }
    return call.late.empty() ? nullptr : &late_.trace(call.late.front());
  }

  const LateRun& run_;
  SampledRun late_;
  SampledRun usual_;
  CallBranch root_;
};

}  // namespace

DelayPlace place_delay(const LateRun& run, std::span<const Trace> usual) {
  return DelaySearch(run, usual).place();
}

}  // namespace lastin::agent
