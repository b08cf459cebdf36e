#include "agent/facts/mark_order.h"

#include <utility>

namespace lastin::agent {
namespace {

constexpr std::uint64_t kLeapStrides = 100;
// Fewer may be the stages of one step, which are marked by mistake.
constexpr std::uint64_t kMarksBelowAStray = 8;

}  // namespace

MarkOrder::Verdict MarkOrder::add(std::uint64_t step) {
  if (step <= latest_ || step == leap_) return {};
  Verdict verdict{.counts = true};
  if (leap_ && step > *leap_) {
    latest_ = verdict.upheld = std::exchange(leap_, {});
  } else if (leap_) {
    if (++below_ == kMarksBelowAStray) verdict.stray = std::exchange(leap_, {});
  } else if ((step - latest_.value_or(0)) / kLeapStrides >= stride_) {
    leap_ = step;
    below_ = 0;
    return {.counts = true, .leaps = true};
  }
  if (latest_) stride_ = step - *latest_;
  latest_ = step;
  return verdict;
}

MarkOrder::Verdict MarkOrder::settle() {
  if (!leap_) return {};
  if (below_ > 1) return {.stray = std::exchange(leap_, {})};
  latest_ = std::exchange(leap_, {});
  return {.upheld = latest_};
}

}  // namespace lastin::agent
