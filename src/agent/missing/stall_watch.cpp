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

// Of one rank that has not moved. Its samples get rare, and its helpers' can overwrite them.
JobStall keeping_stack(JobStall now, const JobStall& before) {
  const bool has_none =
      !now.empty() && now.places.begin()->first.doing == JobStall::Doing::unsampled;
  if (has_none && !before.empty() && before.waits.empty()) now.places = before.places;
  return now;
}

}  // namespace

StallWatch::StallWatch(Post& post, Family family, Ranks& ranks, const RunClock& clock,
                       Placement& placement, RecordSink& sink, bool is_successor)
    : post_(post),
      family_(std::move(family)),
      ranks_(ranks),
      clock_(clock),
      placement_(placement),
      sink_(sink),
      watched_(ranks.all().size()),
      changed_(is_successor && !family_.parent),
      told_(changed_) {}

StallWatch::Stillness::Turn StallWatch::Stillness::take_turn(std::uint64_t entries, RunTime now) {
  if (std::exchange(entries_, entries) != entries) {
    moved_ = now;
    look_due_ = now + kShortestStallNs;
    still_turns_ = 0;
    return Turn::moved;
  }
  if (++still_turns_ < kFewestStillTurns || now < look_due_) return Turn::still;
  look_due_ = now + std::clamp((now - moved_) / 8, kClosestLooksNs, kFurthestLooksNs);
  return Turn::look_due;
}

void StallWatch::review(const NodeSet& silent_agents) {
  if (over_) return;
  const Stillness::Turn turn = stillness_.take_turn(ranks_.churn(), clock_.horizon());
  if (turn == Stillness::Turn::look_due) look();
  if (turn == Stillness::Turn::moved) changed_ |= !std::exchange(own_, {}).empty();
  review_ranks();
  NodeSet silent;
  for (const NodeId child : family_.children) {
    if (!silent_agents.contains(child)) continue;
    silent.add(child);
    // Its ranks may well have gone on.
    Report& report = reports_[child];
    report = {.lapsed = report.lapsed || !report.whole.empty()};
  }
  if (std::exchange(silent_, silent) != silent || changed_) tell();
}

void StallWatch::review_ranks() {
  auto watched = watched_.begin();
  for (Rank& rank : ranks_.all()) {
    auto& [stillness, unusual, latest_poll_ticks, earlier_poll_ticks] = *watched++;
    if (rank.lanes().empty()) continue;
    const Stillness::Turn turn =
        stillness.take_turn(rank.lanes()[rank.main_lane()].entries(), clock_.horizon());
    const auto& polled_ticks = rank.reader().segment().lanes.at(rank.main_lane()).polled_ticks;
    if (turn != Stillness::Turn::moved && polled_ticks != latest_poll_ticks)
      earlier_poll_ticks = std::exchange(latest_poll_ticks, polled_ticks);
    if (turn == Stillness::Turn::still) continue;
    const JobStall before = std::exchange(unusual, {});
    changed_ |= !before.empty();
    if (turn == Stillness::Turn::moved) continue;
    unusual = keeping_stack(unusual_stall_of(rank, earlier_poll_ticks, placement_.world().members,
                                             ranks_.host(), clock_),
                            before);
    changed_ |= !unusual.empty();
  }
}

void StallWatch::look() {
  changed_ = true;
  own_ = {};
  auto watched = watched_.begin();
  for (Rank& rank : ranks_.all()) {
    const JobStall one = stall_of(rank, watched->earlier_poll_ticks, placement_.world().members,
                                  ranks_.host(), clock_);
    if (one.empty()) return void(own_ = {});
    own_.add(keeping_stack(one, (watched++)->unusual));
  }
}

void StallWatch::on_report(NodeId child, ByteReader& in) {
  JobStall whole = decode_job_stall(in.text(), placement_.ranks());
  reports_[child] = {std::move(whole), decode_job_stall(in.rest(), placement_.ranks())};
  changed_ = true;
}

void StallWatch::tell() {
  changed_ = false;
  const auto may_be_still = [&](NodeId child) {
    const Report& report = reports_[child];
    return !report.whole.empty() || report.lapsed || silent_.contains(child);
  };
  JobStall whole;
  if (!own_.empty() && std::ranges::all_of(family_.children, may_be_still)) {
    whole = own_;
    for (const auto& [child, report] : reports_) whole.add(report.whole);
    whole.seen_ns = clock_.horizon().ns;
  }
  JobStall unusual{.partial = true};
  for (const WatchedRank& rank : watched_) unusual.add(rank.unusual);
  for (const auto& [child, report] : reports_) unusual.add(report.unusual);
  if (!unusual.empty()) unusual.seen_ns = clock_.horizon().ns;
  if (!family_.parent) {
    if (whole.waits.empty() && whole.seen_ns - whole.since_ns < kShortestWithoutWaitsNs) whole = {};
    if (unusual.waits.empty()) unusual = {};
  }
  const bool any = !whole.empty() || !unusual.empty();
  if (!std::exchange(told_, any) && !any) return;
  if (!family_.parent)
    return sink_.add_facts(std::string(kStallLog),
                           encode_job_stall(whole.empty() ? unusual : whole));
  ByteWriter& out = compose(post_, Topic::stall);
  out.text(encode_job_stall(whole));
  out.bytes(encode_job_stall(unusual));
  post_.send(*family_.parent, out.view());
}

void StallWatch::keep_last() {
  if (!std::exchange(over_, true) && !family_.parent && told_ && !changed_) tell();
}

void StallWatch::withdraw() {
  if (std::exchange(over_, true)) return;
  own_ = {};
  watched_.clear();
  reports_.clear();
  tell();
}

}  // namespace lastin::agent
