#include "agent/walk/crossing_rule.h"

#include <algorithm>

#include "clock/beat.h"

namespace lastin::agent {
namespace {

constexpr std::uint32_t kCrossingsInASearch = 6;
// Walks that are made together share their rounds, so all of one burst search.
constexpr Nanos kBetweenSearchesNs = 8 * kBurstPeriodNs;
constexpr Nanos kSlowRankOneIn = 64;
// On a real machine one path in ten or twenty has such a rank, and each time another. So the walks
// that find one must outnumber those that do not by so many, or by so much of the run.
constexpr Nanos kEnoughFoundWalks = 3;
constexpr Nanos kEnoughFoundNs = 75 * kMilli;
// Waits that take less than this part of the time never add up. More is imbalance, and not noise.
constexpr Nanos kNoiseOneIn = 16;
// Waiting matters from this part of its generation, or of the loss that has no cause yet.
constexpr Nanos kOfGenerationOneIn = 32;
constexpr Nanos kOfLossOneIn = 16;

}  // namespace

Nanos CrossingRule::passed_ns(RunTime at) const {
  return std::max<Nanos>(passed_ns_ - std::max<Nanos>(passed_at_ - at, 0) / kNoiseOneIn, 0);
}

bool CrossingRule::is_worth_it(RunTime ended, Nanos waited_ns, Stakes stakes) const {
  return (waited_ns > 0 && free_crossings_ > 0) || matters(ended, waited_ns, stakes);
}

bool CrossingRule::matters(RunTime ended, Nanos waited_ns, Stakes stakes) const {
  if (waited_ns <= 0) return false;
  Nanos enough_ns = stakes.generation_ns / kOfGenerationOneIn;
  if (stakes.unexplained_ns >= kAlwaysFollowedNs)
    enough_ns = std::min(enough_ns, stakes.unexplained_ns / kOfLossOneIn);
  return passed_ns(ended) + waited_ns >= std::clamp(enough_ns, kLeastFollowedNs, kAlwaysFollowedNs);
}

void CrossingRule::on_passed(RunTime ended, Nanos waited_ns) {
  passed_ns_ = std::min(passed_ns(ended) + waited_ns, kAlwaysFollowedNs);
  passed_at_ = ended;
}

void CrossingRule::encode(ByteWriter& out) const {
  out.varint(free_crossings_);
  out.varint(passed_ns_);
  agent::encode(passed_at_, out);
}

CrossingRule CrossingRule::decode(ByteReader& in) {
  CrossingRule rule(static_cast<std::uint32_t>(in.at_most(kCrossingsInASearch)));
  rule.passed_ns_ = static_cast<Nanos>(in.at_most(kAlwaysFollowedNs));
  rule.passed_at_ = decode_run_time(in);
  return rule;
}

CrossingRule SlowRankSearch::rule_for(RunTime triggered) const {
  const bool searches =
      triggered < found_until_ || triggered.ns % kBetweenSearchesNs < kBurstPeriodNs;
  return searches ? CrossingRule(kCrossingsInASearch) : CrossingRule();
}

void SlowRankSearch::on_walked(RunTime triggered, Nanos generation_ns, Nanos recurring_ns) {
  const bool found = kSlowRankOneIn * recurring_ns > generation_ns;
  const Nanos weight_ns = std::max(generation_ns, kEnoughFoundNs / kEnoughFoundWalks);
  lead_ns_ = std::clamp<Nanos>(lead_ns_ + (found ? weight_ns : -weight_ns), 0, 2 * kEnoughFoundNs);
  if (found && lead_ns_ >= kEnoughFoundNs)
    found_until_ = std::max(found_until_, triggered + kBetweenSearchesNs);
}

}  // namespace lastin::agent
