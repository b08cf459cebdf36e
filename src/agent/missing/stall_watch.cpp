#include "agent/missing/stall_watch.h"

#include <utility>

#include "agent/missing/rank_waits.h"
#include "agent/topics.h"

namespace lastin::agent {
namespace {

constexpr Nanos kShortestStallNs = kSecond;
// If no rank waits, all are probably setting up or writing their output.
constexpr Nanos kShortestWithoutWaitsNs = 10 * kSecond;
// Ranks that were suspended along with their agent get a moment to go on.
constexpr std::uint32_t kFewestStillTurns = 5;
// Between these, looks are an eighth of the stall apart.
constexpr Nanos kClosestLooksNs = kSecond;
constexpr Nanos kFurthestLooksNs = 60 * kSecond;

}  // namespace

StallWatch::StallWatch(Post& post, Family family, Ranks& ranks, const RunClock& clock,
                       Placement& placement, RecordSink& sink, bool is_successor)
    : post_(post),
      family_(std::move(family)),
      ranks_(ranks),
      clock_(clock),
      placement_(placement),
      sink_(sink),
      told_(is_successor && !family_.parent) {}

void StallWatch::review(const NodeSet& silent_agents) {
  if (over_) return;
  const RunTime now = clock_.horizon();
  if (std::exchange(churn_, ranks_.churn()) != ranks_.churn()) {
    moved_ = now;
    look_due_ = now + kShortestStallNs;
    still_turns_ = 0;
    own_ = {};
    changed_ = told_;
  } else if (++still_turns_ >= kFewestStillTurns && now >= look_due_) {
    look_due_ = now + std::clamp((now - moved_) / 8, kClosestLooksNs, kFurthestLooksNs);
    look();
  }
  NodeSet silent;
  for (const NodeId child : family_.children) {
    if (!silent_agents.contains(child)) continue;
    silent.add(child);
    // Its ranks may well have gone on.
    if (const auto report = reports_.find(child); report != reports_.end()) report->second = {};
  }
  if (std::exchange(silent_, silent) != silent || changed_) tell();
}

void StallWatch::look() {
  changed_ = true;
  own_ = {};
  for (Rank& rank : ranks_.all()) {
    const JobStall one = stall_of(rank, placement_.world().members, ranks_.host(), clock_);
    if (one.empty()) return void(own_ = {});
    own_.add(one);
  }
}

void StallWatch::on_report(NodeId child, ByteReader& in) {
  JobStall report = decode_job_stall(in.rest(), placement_.ranks());
  if (report.empty()) {
    reports_.erase(child);
  } else {
    reports_[child] = std::move(report);
  }
  changed_ = true;
}

void StallWatch::tell() {
  changed_ = false;
  const auto may_be_still = [&](NodeId child) {
    return reports_.contains(child) || silent_.contains(child);
  };
  JobStall all;
  if (!own_.empty() && std::ranges::all_of(family_.children, may_be_still)) {
    all = own_;
    for (const auto& [child, report] : reports_) all.add(report);
    all.seen_ns = clock_.horizon().ns;
  }
  if (!family_.parent && all.waits.empty() && all.seen_ns - all.since_ns < kShortestWithoutWaitsNs)
    all = {};
  if (!std::exchange(told_, !all.empty()) && all.empty()) return;
  const std::string piece = encode_job_stall(all);
  if (!family_.parent) return sink_.add_facts(std::string(kStallLog), piece);
  ByteWriter& out = compose(post_, Topic::stall);
  out.bytes(piece);
  post_.send(*family_.parent, out.view());
}

void StallWatch::keep_last() {
  if (!std::exchange(over_, true) && !family_.parent && !own_.empty() && !changed_) tell();
}

void StallWatch::withdraw() {
  own_ = {};
  if (!std::exchange(over_, true) && !family_.parent) tell();
}

}  // namespace lastin::agent
