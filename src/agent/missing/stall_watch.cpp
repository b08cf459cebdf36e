#include "agent/missing/stall_watch.h"

#include <utility>

#include "agent/missing/rank_waits.h"
#include "agent/topics.h"

namespace lastin::agent {
namespace {

constexpr Nanos kShortestStallNs = kSecond;
// After a rank's death, most launchers end the job within this. That its other ranks wait meanwhile
// is no hang.
constexpr Nanos kLaunchersEndNs = 1'500 * kMilli;
// A rank that dies so much after the first was ended by the launcher. That goes host by host, so a
// look can find some dead and the rest alive.
constexpr Nanos kLaunchersDelayNs = 250 * kMilli;
// Once agents have met anew, all have looked at their ranks and reported by then.
constexpr Nanos kFindingAgainNs = kSecond;
// Agents that can reach each other have met anew by then.
constexpr Nanos kMeetingAgainNs = 3 * kSecond;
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

StallWatch::StallWatch(Post& post, const Tree& agents, Ranks& ranks, const RunClock& clock,
                       Placement& placement, RecordSink& sink, bool is_successor)
    : post_(post),
      agents_(agents),
      parent_(agents.parent(placement.self())),
      children_(agents.children(placement.self())),
      ranks_(ranks),
      clock_(clock),
      placement_(placement),
      sink_(sink),
      watched_(ranks.all().size()),
      changed_(is_successor && !parent_),
      told_(changed_),
      inherits_(changed_) {}

StallWatch::Stillness::Turn StallWatch::Stillness::take_turn(std::uint64_t called_ticks,
                                                             const RunClock& clock,
                                                             std::int64_t beats, bool may_look) {
  const RunTime now = clock.horizon();
  if (called_ticks > called_ticks_) {
    called_ticks_ = std::min(called_ticks, clock.horizon_ticks());
    moved_ = clock.at(called_ticks_);
    look_due_ = moved_ + kShortestStallNs;
    still_beats_ = 0;
    return Turn::moved;
  }
  still_beats_ += beats;
  if (still_beats_ < kFewestStillBeats || now < look_due_ || !may_look) return Turn::still;
  look_due_ = now + std::clamp((now - moved_) / 8, kClosestLooksNs, kFurthestLooksNs);
  return Turn::look_due;
}

std::uint64_t StallWatch::latest_call_ticks() const {
  std::uint64_t latest = 0;
  for (Rank& rank : ranks_.all()) {
    for (std::uint32_t lane = rank.lanes_used(); lane-- > 0;)
      latest = std::max(latest, rank.reader().segment().lane(lane).called_ticks());
  }
  return latest;
}

void StallWatch::review_ends() {
  if (!ends_.any_dead) return;
  if (!heard_of_death_) {
    heard_of_death_ = clock_.horizon();
    saved_.lasted_until(clock_.horizon().ns);
  }
  const Nanos since_death_ns = clock_.horizon() - *heard_of_death_;
  const bool followed = kLaunchersDelayNs <= since_death_ns && since_death_ns < 2 * kLaunchersEndNs;
  for (const NodeId rank : ends_.dead.nodes()) was_ended_.try_emplace(rank, followed);
  // Children that heard of it sooner have reported by the end of this.
  const bool being_ended = since_death_ns < kLaunchersEndNs;
  changed_ |= std::exchange(being_ended_, being_ended) != being_ended;
}

bool StallWatch::review(const NodeSet& silent_agents, std::int64_t beats) {
  if (over_) return false;
  review_ends();
  if (!has_finalized_) {
    has_finalized_ = ends_.all_ended && !ends_.any_dead;
    if (has_finalized_) {
      changed_ = true;
      if (!own_.empty()) stillness_.look_now();
      for (WatchedRank& rank : watched_) {
        if (!rank.unusual.empty()) rank.stillness.look_now();
      }
    }
    const Stillness::Turn turn =
        stillness_.take_turn(latest_call_ticks(), clock_, beats, !being_ended_);
    if (turn == Stillness::Turn::look_due) look();
    if (turn == Stillness::Turn::moved) changed_ |= !std::exchange(own_, {}).empty();
    review_ranks(beats);
  }
  review_children(silent_agents);
  if (!first_review_) first_review_ = clock_.horizon();
  inherits_ = inherits_ && (being_ended_ || clock_.horizon() - *first_review_ < kFindingAgainNs);
  if (!changed_ || inherits_) return false;
  const bool had_told = told_;
  tell();
  return told_ != had_told;
}

void StallWatch::review_alone() {
  const std::uint64_t called_ticks = latest_call_ticks();
  const std::uint64_t before =
      std::exchange(called_alone_ticks_, called_ticks).value_or(called_ticks);
  if (!first_alone_ticks_) first_alone_ticks_ = called_ticks;
  // Ranks that had not stood still may be of another part than the one that hangs.
  const bool goes_on = called_ticks > before &&
                       (clock_.length_ns(called_ticks - before) >= kShortestStallNs ||
                        clock_.length_ns(called_ticks - *first_alone_ticks_) >= kMeetingAgainNs);
  if (goes_on && changed_ && !over_) tell();
}

void StallWatch::review_ranks(std::int64_t beats) {
  auto watched = watched_.begin();
  for (Rank& rank : ranks_.all()) {
    auto& [stillness, unusual, latest_poll_ticks, earlier_poll_ticks] = *watched++;
    if (rank.lanes().empty()) continue;
    const bool dead = ends_.dead.contains(rank.id());
    const timeline::Lane& lane = rank.reader().segment().lane(rank.main_lane());
    const Stillness::Turn turn =
        stillness.take_turn(lane.called_ticks(), clock_, beats, !being_ended_);
    if (turn != Stillness::Turn::moved && lane.polled_ticks != latest_poll_ticks)
      earlier_poll_ticks = std::exchange(latest_poll_ticks, lane.polled_ticks);
    if (turn == Stillness::Turn::still) continue;
    const JobStall before = std::exchange(unusual, {});
    changed_ |= !before.empty();
    if (turn == Stillness::Turn::moved) continue;
    unusual =
        dead ? look_at_dead(rank)
             : keeping_stack(unusual_stall_of(rank, earlier_poll_ticks, placement_.world().members,
                                              ranks_.host(), clock_),
                             before);
    changed_ |= !unusual.empty();
  }
}

void StallWatch::review_children(const NodeSet& silent_agents) {
  NodeSet silent;
  for (const NodeId child : children_) {
    if (!silent_agents.contains(child)) continue;
    silent.add(child);
    // Its ranks may well have gone on, unless it was killed along with them.
    Report& report = reports_[child];
    if (!ends_.any_dead) report = {.lapsed = report.lapsed || !report.whole.empty()};
  }
  if (std::exchange(silent_, silent) == silent) return;
  changed_ = true;
  NodeSet below;
  for (const NodeId child : silent.nodes()) below.add(agents_.subtree(child));
  unheard_ = placement_.served_by(below);
}

JobStall StallWatch::look_at_dead(Rank& rank) {
  // A launcher spares none of a host's ranks for long.
  const bool any_spared = !ends_.all_ended && heard_of_death_ &&
                          clock_.horizon() - *heard_of_death_ >= 2 * kLaunchersEndNs;
  return stall_of_dead(rank, was_ended_[rank.id()] && !any_spared, placement_.world().members,
                       clock_);
}

void StallWatch::look() {
  changed_ = true;
  own_ = {};
  auto watched = watched_.begin();
  for (Rank& rank : ranks_.all()) {
    const JobStall one = ends_.dead.contains(rank.id()) && !rank.lanes().empty()
                             ? look_at_dead(rank)
                             : stall_of(rank, watched->earlier_poll_ticks,
                                        placement_.world().members, ranks_.host(), clock_);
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
  if (!own_.empty() && std::ranges::all_of(children_, may_be_still)) {
    whole = own_;
    for (const auto& [child, report] : reports_) whole.add(report.whole);
    whole.seen_ns = clock_.horizon().ns;
  }
  JobStall unusual{.partial = true, .silent = unheard_};
  for (const WatchedRank& rank : watched_) unusual.add(rank.unusual);
  for (const auto& [child, report] : reports_) unusual.add(report.unusual);
  if (!unusual.empty()) unusual.seen_ns = clock_.horizon().ns;
  if (!parent_) {
    using enum SavedStall::Stage;
    const bool ends_well = has_finalized_ && !ends_.any_dead;
    saved_.update(whole, unusual, being_ended_ ? being_ended : ends_well ? finalized : running);
  }
  const bool any = parent_ ? !whole.empty() || !unusual.empty() || !unusual.silent.empty()
                           : !saved_.get().empty();
  if (!std::exchange(told_, any) && !any) return;
  if (!parent_) return sink_.add_facts(std::string(kStallLog), encode_job_stall(saved_.get()));
  ByteWriter& out = compose(post_, Topic::stall);
  out.text(encode_job_stall(whole));
  out.bytes(encode_job_stall(unusual));
  post_.send(*parent_, out.view());
}

void StallWatch::close() {
  if (std::exchange(over_, true) || parent_) return;
  if (changed_ && !(inherits_ && ends_.any_dead)) tell();
}

void StallWatch::withdraw() {
  if (std::exchange(over_, true) || ends_.any_dead) return;
  own_ = {};
  watched_.clear();
  reports_.clear();
  unheard_ = {};
  tell();
}

}  // namespace lastin::agent
