#include "inband/run_matcher.h"

#include <algorithm>
#include <cstdlib>

namespace lastin {
namespace {

constexpr std::size_t kMostTakenRuns = 1'024;

}  // namespace

std::optional<Nanos> RunMatcher::match_ns(NodeId node, const PeerQuestion& run,
                                          const PeerAnswer& answer) {
  const auto misfit_ns = [&](Nanos duration_ns) { return std::abs(duration_ns - run.duration_ns); };
  if (answer.same_number_ns &&
      std::erase(taken_, Taken{node, answer.peer, run.kind, run.number}) == 0 &&
      (!answer.duration_ns || misfit_ns(*answer.same_number_ns) / 2 <=
                                  misfit_ns(*answer.duration_ns) + run.duration_ns / 16)) {
    return answer.same_number_ns;
  }
  if (answer.number > run.number) {
    if (taken_.size() == kMostTakenRuns) taken_.pop_front();
    taken_.push_back({node, answer.peer, run.kind, answer.number});
  }
  return answer.duration_ns;
}

}  // namespace lastin
