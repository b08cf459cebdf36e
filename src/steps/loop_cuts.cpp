#include "steps/loop_cuts.h"

#include <utility>

namespace lastin::agent {

StepBuilder::Cut cut_at(const MainLoop& loop, TailCalls& tail) {
  struct CallRole {
    bool once = false;
    bool begins = false;
  };
  return [loop, &tail, roles = std::vector<std::optional<CallRole>>(), armed = true,
          next = Generation{1}, due = std::optional<Generation>(), calls = std::uint64_t{0},
          once_ns = Nanos{0}](const StepBuilder::Asked& asked) mutable {
    const auto& [site, call, generation, end_ns, walked] = asked;
    if (site >= roles.size()) roles.resize(site + 1);
    std::optional<CallRole>& role = roles[site];
    if (!role) {
      const std::string_view path = inner_path(call);
      role = {path == inner_path(loop.once), path == inner_path(loop.begins)};
    }
    // A step that skips its first call, as one with no iteration does, begins at `once`.
    std::optional<Generation> step;
    // A late rank may be charged the physics too, so that tells only before a solve's usual end.
    const bool delayed = walked != nullptr && calls < loop.usual_calls &&
                         walked->duration_ns - faults_of(*walked) < loop.least_gap_ns / 4;
    const bool in_solve = calls > 0 && loop.least_calls > 0 &&
                          (!role->once || calls < loop.least_calls ||
                           end_ns - once_ns < loop.least_gap_ns || delayed);
    if (armed && !in_solve && (role->begins || (role->once && !loop.repeats)))
      step = std::exchange(next, next + 1);
    if (role->once) {
      calls = step ? 1 : calls + 1;
      once_ns = end_ns;
    }
    armed = role->once || (armed && !step);
    if (loop.at_top) std::swap(due, step);
    std::optional<StepBuilder::Begin> begin;
    if (step) begin = {*step};
    for (; !tail.empty() && tail.front().second <= end_ns; tail.pop_front()) {
      if (begin) std::tie(begin->after, begin->at_ns) = tail.front();
    }
    return begin;
  };
}

}  // namespace lastin::agent
