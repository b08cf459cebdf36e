#include "agent/missing/rank_waits.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "agent/stacks/traces.h"
#include "timeline/handover.h"

namespace lastin::agent {
namespace {

using Doing = JobStall::Doing;
using WaitKind = JobStall::Wait::Kind;

// A call says which requests it waited for only when it returns. Till then, any may be meant that
// was started within so many entries.
constexpr std::uint64_t kEntriesWithRequests = 2'048;
// A thread that fell silent so long before the main one is a helper, which may always be waiting.
constexpr Nanos kIdleThreadNs = kSecond;
// A younger poll came after the calls of all ranks that count as still.
constexpr Nanos kNapNs = kSecond / 2;
// A rank that crosses regions' edges is looked at once it has made no call for a second. Either the
// edges or the work since have then lasted so long.
constexpr Nanos kShortestWorkNs = kSecond / 2;

// These only start something, and write no `leave` unless they were slow.
bool starts_a_request(std::string_view call) {
  constexpr std::array kStarts{"MPI_I",    "MPI_Start",       "MPI_File_i",  "MPI_Rput",
                               "MPI_Rget", "MPI_Raccumulate", "MPI_Grequest"};
  if (call.starts_with("MPI_Intercomm")) return false;
  return call.find("_iflush") != call.npos || call == "MPI_Comm_iagree" ||
         std::ranges::any_of(kStarts, [&](const char* start) { return call.starts_with(start); });
}

std::vector<JobStall::Frame> frames_of_trace(const Trace& trace) {
  std::vector<JobStall::Frame> frames;
  for (const Label& frame : stack_of(&trace))
    frames.push_back({std::string(frame.name()), std::string(frame.source())});
  return frames;
}

// What ran only once beside other runs is not usual, so this is the second longest if there is one.
std::uint64_t usual_of(std::vector<std::uint64_t> lengths) {
  std::ranges::sort(lengths, std::greater());
  return lengths.empty() ? 0 : lengths[std::min<std::size_t>(lengths.size() - 1, 1)];
}

// The latest entries of one thread.
class LaneTail {
 public:
  LaneTail(Rank& rank, std::uint16_t index)
      : rank_(&rank),
        lane_(&rank.reader().segment().lane(index)),
        index_(index),
        head_(lane_->entries.head()),
        oldest_(head_ - std::min(head_, kEntriesWithRequests)),
        opening_(head_) {
    while (opening_ > oldest_ && op_ == 0) op_ = lane_->entries.at(--opening_).op;
    if (op_ != 0) site_ = rank.op(op_).kind->to;
  }

  [[nodiscard]] std::uint16_t index() const { return index_; }
  [[nodiscard]] std::uint64_t ticks() const { return last().ticks; }
  [[nodiscard]] std::uint64_t called_ticks() const { return lane_->called_ticks(); }
  [[nodiscard]] bool in_call() const {
    if (op_ == 0 || last().post().action >= timeline::Action::leave) return false;
    // A task runtime's call that may wait begins with a post.
    if (is_in(kRuntimePrefix) && !is_in(timeline::kBetweenTasks))
      return lane_->entries.at(opening_).post().action != timeline::Action::none;
    return site_ == nullptr || !(site_->call.empty() || starts_a_request(site_->call));
  }
  // The op of the task that the thread is running, or of its part before a call. Or else 0.
  [[nodiscard]] timeline::OpIndex task() const {
    if (op_ == 0) return 0;
    const timeline::Post post = last().post();
    if (post.action == timeline::Action::leave && post.group != 0)
      return rank_->op(post.group).is_task ? post.group : 0;
    const bool calls = is_in(timeline::kCalledByTask) && rank_->op(op_).kind->region != 0;
    return calls ? op_ : 0;
  }
  [[nodiscard]] std::uint64_t polled_ticks() const {
    return lane_->polled_ticks.load(std::memory_order_relaxed);
  }
  [[nodiscard]] bool polls(std::uint64_t now_ticks) const {
    return polled_ticks() > std::midpoint(ticks(), now_ticks);
  }
  [[nodiscard]] const SiteName* site() const { return site_; }
  [[nodiscard]] bool in_team() const { return site_ != nullptr && site_->in_team; }
  [[nodiscard]] bool has_a_loop() const {
    return rank_->reader().segment().ops.at(op_).runs.load() > 1;
  }
  [[nodiscard]] bool is_in(std::string_view call) const {
    return site_ != nullptr && site_->call.starts_with(call);
  }

  // Of the latest call.
  [[nodiscard]] std::vector<JobStall::Frame> stack() const {
    if (site_ == nullptr) return {};
    Trace trace;
    const std::size_t prefix = is_in(kRuntimePrefix) ? kRuntimePrefix.size() : 0;
    if (!site_->call.empty()) trace.places.push_back({site_->call.substr(prefix)});
    for (const auto* frames : {&site_->frames, &site_->callers}) {
      for (const SiteName::Frame& frame : *frames) trace.places.push_back(frame.place);
    }
    return frames_of_trace(trace);
  }
  [[nodiscard]] std::vector<timeline::Post> posts() const {
    std::vector<timeline::Post> posts;
    for (std::uint64_t position = opening_; position < head_; ++position) {
      const timeline::Post post = lane_->entries.at(position).post();
      if (has_peers(post)) posts.push_back(post);
    }
    return posts;
  }

  // What has been started, and is not known to be complete.
  [[nodiscard]] std::vector<timeline::Post> requests() const {
    std::vector<timeline::Post> open;
    bool starting = false;
    for (std::uint64_t position = oldest_; position < head_; ++position) {
      const timeline::Entry entry = lane_->entries.at(position);
      if (entry.op != 0) {
        const SiteName* const site = rank_->op(entry.op).kind->to;
        starting = site == nullptr || starts_a_request(site->call) ||
                   site->call.starts_with("MPI_Comm_idup");
      }
      if (starting && entry.awaited == 0 && has_peers(entry.post())) open.push_back(entry.post());
      if (starting || entry.awaited == 0) continue;
      if (const auto done = std::ranges::find(open, entry.post()); done != open.end())
        open.erase(done);
    }
    return open;
  }

  // Since when the thread has been in its call or its work, and the op before that. An edge after a
  // failed poll has no entry yet. It counts once it is plainly no part of a loop of polls.
  [[nodiscard]] timeline::EdgeRuns::Span stretch(const RunClock& clock) const {
    const timeline::EdgeRuns::Span held = lane_->edges.held();
    const bool lasts = held.op != 0 && held.ticks >= ticks() &&
                       clock.horizon() - clock.at(held.ticks) >= kShortestWorkNs;
    return lasts ? held : timeline::EdgeRuns::Span{ticks(), op_};
  }
  // Of the work that has lately followed that op.
  [[nodiscard]] std::uint64_t usual_work_ticks(std::uint64_t after) const {
    const timeline::SiteIndex from = site_after(after);
    std::vector<std::uint64_t> lengths;
    for (const timeline::OpTotals& op : std::span(ops()).first(rank_->ops() + 1)) {
      if (op.ends.load().from != from) continue;
      if (task() != 0 && op.ends.load().region != ops()[task()].ends.load().region) continue;
      for (const auto& length : std::span(op.recent).first(std::min(op.runs.load(), op.kRecent)))
        lengths.push_back(timeline::unpack_ticks(length.load()));
    }
    return usual_of(std::move(lengths));
  }

  // How long the thread has gone from edge to edge since its latest call,
  [[nodiscard]] std::uint64_t edges_ticks() const {
    const std::uint64_t last_ticks = ticks();
    return last_ticks - std::min(called_ticks(), last_ticks);
  }
  // and how long it usually does so after that call.
  [[nodiscard]] std::uint64_t usual_edges_ticks() const {
    const timeline::EdgeRuns& edges = lane_->edges;
    const auto call = static_cast<timeline::OpIndex>(edges.latest().op);
    std::vector<std::uint64_t> lengths;
    edges.each_long_run([&](timeline::EdgeRuns::Span run) {
      if (site_after(run.op) == site_after(call)) lengths.push_back(run.ticks);
    });
    const bool any_short = ops()[call % timeline::kMaxIndexes].runs.load() > lengths.size() + 1;
    if (any_short) lengths.push_back(0);
    return usual_of(std::move(lengths));
  }

 private:
  static bool has_peers(const timeline::Post& post) {
    return post.action >= timeline::Action::send && post.action <= timeline::Action::collective;
  }
  [[nodiscard]] const decltype(timeline::Segment::ops)& ops() const {
    return rank_->reader().segment().ops;
  }
  [[nodiscard]] timeline::SiteIndex site_after(std::uint64_t op) const {
    return ops()[op % timeline::kMaxIndexes].ends.load().to;
  }
  [[nodiscard]] timeline::Entry last() const { return lane_->entries.at(head_ - 1); }

  Rank* rank_;
  const timeline::Lane* lane_;
  std::uint16_t index_;
  std::uint64_t head_;
  std::uint64_t oldest_;
  std::uint64_t opening_;  // The latest call's first entry.
  timeline::OpIndex op_ = 0;
  const SiteName* site_ = nullptr;
};

std::set<JobStall::Wait> waits_of(Rank& rank, const LaneTail& tail, const NodeSet& world) {
  const bool polls = !tail.in_call();
  const bool for_requests = polls || tail.is_in("MPI_Wait");
  std::set<JobStall::Wait> waits;
  // A poll may be for anybody. The narrower waits tell more where other components go on.
  if (polls) waits.insert({WaitKind::any, 0, world});
  if (const Group* component = rank.meetings().component(); polls && component != nullptr)
    waits.insert({WaitKind::any, 0, component->members});
  for (const timeline::Post& post : for_requests ? tail.requests() : tail.posts()) {
    const NodeSet& members = post.group != 0 ? rank.group(post.group).members : world;
    const std::uint32_t peer = timeline::peer_of(post.key);
    if (post.action == timeline::Action::collective && post.group != 0) {
      waits.insert({WaitKind::collective, post.key, members});
    } else if (post.action != timeline::Action::collective && peer < world.size()) {
      waits.insert({WaitKind::maybe_peer, std::int64_t{peer} - raw(rank.id())});
    } else {
      waits.insert({WaitKind::any, 0, members});
    }
  }
  if (waits.empty() && !tail.is_in("MPI_File_")) return {{WaitKind::any, 0, world}};
  if (waits.size() == 1 && !for_requests && waits.begin()->kind == WaitKind::maybe_peer)
    return {JobStall::Wait{WaitKind::peer, waits.begin()->key}};
  return waits;
}

JobStall::Place place_of(const Trace& trace) {
  return {trace.kind == timeline::Sample::Kind::blocked ? Doing::blocked : Doing::running,
          frames_of_trace(trace)};
}

// A signal's handler has kept the thread from its call since before the job stood still. One that
// began later, as at a kill, is not why.
std::optional<Trace> handler_in_call(Rank& rank, const LaneTail& tail, HostView& host,
                                     const RunClock& clock) {
  if (!tail.in_call()) return std::nullopt;
  const Stretch call{clock.at(tail.ticks()), clock.horizon()};
  return Samples(rank, tail.index(), call, 0, host, clock, true).lasting_handler();
}

JobStall::Place place_at_work(Rank& rank, const LaneTail& tail, HostView& host,
                              const RunClock& clock) {
  const Stretch work{clock.at(tail.ticks()), clock.horizon()};
  Samples samples(rank, tail.index(), work, 0, host, clock);
  std::optional<Trace> trace = samples.latest();
  if (!trace) return {Doing::unsampled, tail.stack()};
  if (trace->waits_for_team) {
    // Looks are a third of the time so far apart. A worker with no sample as recent has finished.
    const Nanos recent_ns = trace->into_run_ns / 2;
    for (Trace& worker : samples.traces(true)) {
      if (!worker.waits_for_team && worker.into_run_ns >= recent_ns) trace = std::move(worker);
    }
  }
  return place_of(*trace);
}

std::vector<LaneTail> tails_of(Rank& rank) {
  std::vector<LaneTail> tails;
  while (tails.size() < rank.lanes().size()) tails.emplace_back(rank, tails.size());
  return tails;
}

// The main thread, unless that is outside MPI because it waits for another, which is inside. That
// may be one of its OpenMP team, or one that came to a halt along with it. A listener is neither:
// it waits for anybody, for its own rank, or in its only call.
const LaneTail& leading_thread(Rank& rank, const std::vector<LaneTail>& tails, const NodeSet& world,
                               const RunClock& clock) {
  const LaneTail& main = tails.at(rank.main_lane());
  const auto waits = [&](const LaneTail& tail) {
    return tail.in_call() || tail.polls(clock.horizon_ticks());
  };
  const auto is_for_others = [](const JobStall::Wait& wait) {
    return wait.kind == WaitKind::collective || wait.key != 0;
  };
  if (waits(main)) return main;
  const auto awaited = std::ranges::find_if(tails, [&](const LaneTail& tail) {
    const Nanos later_ns = clock.at(tail.ticks()) - clock.at(main.ticks());
    if (!waits(tail) || later_ns <= -kIdleThreadNs) return false;
    return tail.in_team() || (later_ns < kIdleThreadNs && (later_ns >= 0 || tail.has_a_loop()) &&
                              std::ranges::any_of(waits_of(rank, tail, world), is_for_others));
  });
  return awaited != tails.end() ? *awaited : main;
}

// Whether the thread has twice before been at the same place for half as long.
bool is_habit(Rank& rank, const LaneTail& tail, const RunClock& clock) {
  if (clock.length_ns(tail.edges_ticks()) >= kShortestWorkNs) return false;
  const auto [began_ticks, after] = tail.stretch(clock);
  const RunTime began = clock.at(began_ticks);
  const SiteName* const site =
      after != 0 ? rank.op(static_cast<timeline::OpIndex>(after)).kind->to : nullptr;
  const bool in_call = tail.in_call();
  const bool polls = tail.polls(clock.horizon_ticks());
  const std::span<const Stretch> kept = rank.lanes()[tail.index()].notable({}, began);
  int precedents = 0;
  for (auto one = kept.rbegin(); one != kept.rend() && precedents < 2; ++one) {
    if (2 * (one->to - one->from) < clock.horizon() - began) continue;
    const OpKind& kind = *rank.op(one->op).kind;
    if (one->call == (in_call || polls) && (in_call ? kind.to : kind.from) == site) ++precedents;
  }
  return precedents == 2;
}

bool is_overdue(const LaneTail& tail, const RunClock& clock) {
  const std::uint64_t now_ticks = clock.horizon_ticks();
  const auto [began_ticks, after] = tail.stretch(clock);
  const std::uint64_t work_ticks = now_ticks - std::min(began_ticks, now_ticks);
  const std::uint64_t edges_ticks = tail.edges_ticks();
  const auto is_long = [&](std::uint64_t ticks) {
    return clock.length_ns(ticks) >= kShortestWorkNs;
  };
  return ((edges_ticks == 0 || is_long(work_ticks)) &&
          work_ticks > 2 * tail.usual_work_ticks(after)) ||
         (is_long(edges_ticks) && edges_ticks > 2 * tail.usual_edges_ticks());
}

JobStall stall_of_thread(Rank& rank, std::uint64_t earlier_poll_ticks, const LaneTail& tail,
                         const NodeSet& world, HostView& host, const RunClock& clock) {
  const std::uint64_t now_ticks = clock.horizon_ticks();
  const std::uint64_t last_ticks = tail.called_ticks();
  if (last_ticks >= now_ticks) return {};
  JobStall::Place place;
  std::set<JobStall::Wait> waits;
  if (host.is_stopped(rank.id())) {
    place = tail.in_call() ? JobStall::Place{Doing::in_call, tail.stack()}
                           : place_at_work(rank, tail, host, clock);
    if (std::exchange(place.doing, Doing::stopped) == Doing::unsampled) place.stack.clear();
  } else if (const std::optional<Trace> handler = handler_in_call(rank, tail, host, clock)) {
    place = place_of(*handler);
  } else if (tail.in_call()) {
    place = {Doing::in_call, tail.stack()};
    waits = waits_of(rank, tail, world);
  } else if (rank.reader().segment().finalizing.load() != 0) {
    place = {Doing::in_call, {{"MPI_Finalize"}}};
    waits.insert({WaitKind::collective, JobStall::kKeyOfFinalize, world});
  } else if (tail.polls(now_ticks)) {
    // It may work between those polls, in pieces that are too short to tell. That time counts as
    // the next call's if that is a wait.
    if (!is_overdue(tail, clock) || is_habit(rank, tail, clock)) return {};
    place = {Doing::polling};
    waits = waits_of(rank, tail, world);
    // A library may look before it makes progress, so one poll can miss what has long been sent.
    const RunTime polled =
        clock.at(tail.index() == rank.main_lane() ? std::max(earlier_poll_ticks, last_ticks)
                                                  : tail.polled_ticks());
    if (clock.horizon() - polled > kNapNs) waits.insert({WaitKind::any, polled.ns, world});
  } else if (is_overdue(tail, clock)) {
    place = place_at_work(rank, tail, host, clock);
  } else {
    return {};
  }
  JobStall own{.since_ns = clock.at(last_ticks).ns};
  own.places[place].add(rank.id());
  for (const JobStall::Wait& wait : waits) own.waits[wait].add(rank.id());
  return own;
}

// Of the rank's tasks that have run for too long, the one that began first.
JobStall stall_in_task(Rank& rank, const std::vector<LaneTail>& tails, Nanos least_ns,
                       HostView& host, const RunClock& clock) {
  const LaneTail* stuck = nullptr;
  for (const LaneTail& tail : tails) {
    if (tail.task() != 0 && clock.horizon() - clock.at(tail.ticks()) >= least_ns &&
        (stuck == nullptr || tail.ticks() < stuck->ticks()) && is_overdue(tail, clock))
      stuck = &tail;
  }
  if (stuck == nullptr) return {};
  JobStall::Place place = place_at_work(rank, *stuck, host, clock);
  if (place.doing == Doing::unsampled) place.stack.clear();
  const Label& task = rank.op(stuck->task()).kind->work;
  place.stack.insert(place.stack.begin(), {std::string(task.name()), std::string(task.source())});
  JobStall own{.since_ns = clock.at(stuck->ticks()).ns};
  own.places[place].add(rank.id());
  return own;
}

bool runs_a_task(const LaneTail& tail) { return tail.task() != 0; }

}  // namespace

JobStall stall_of(Rank& rank, std::uint64_t earlier_poll_ticks, const NodeSet& world,
                  HostView& host, const RunClock& clock) {
  const std::vector<LaneTail> tails = tails_of(rank);
  if (tails.empty()) return {};
  if (std::ranges::any_of(tails, runs_a_task) && !host.is_stopped(rank.id()))
    return stall_in_task(rank, tails, 0, host, clock);
  return stall_of_thread(rank, earlier_poll_ticks, leading_thread(rank, tails, world, clock), world,
                         host, clock);
}

JobStall stall_of_dead(Rank& rank, bool was_ended, const NodeSet& world, const RunClock& clock) {
  const LaneTail tail(rank, rank.main_lane());
  JobStall own{.since_ns = clock.at(std::min(tail.called_ticks(), clock.horizon_ticks())).ns};
  own.places[{Doing::dead, tail.stack()}].add(rank.id());
  if (was_ended) own.waits[{WaitKind::any, 0, world}].add(rank.id());
  return own;
}

JobStall unusual_stall_of(Rank& rank, std::uint64_t earlier_poll_ticks, const NodeSet& world,
                          HostView& host, const RunClock& clock) {
  const std::vector<LaneTail> tails = tails_of(rank);
  const auto team_goes_on = [&](const LaneTail& tail) {
    return (tail.in_team() || !rank.workers().empty()) &&
           clock.horizon() - clock.at(tail.called_ticks()) < kIdleThreadNs / 2;
  };
  if (std::ranges::any_of(tails, runs_a_task) && !host.is_stopped(rank.id()))
    return stall_in_task(rank, tails, kIdleThreadNs, host, clock);
  if (tails.empty() || std::ranges::any_of(tails, team_goes_on)) return {};
  const LaneTail& tail = leading_thread(rank, tails, world, clock);
  return is_habit(rank, tail, clock)
             ? JobStall()
             : stall_of_thread(rank, earlier_poll_ticks, tail, world, host, clock);
}

}  // namespace lastin::agent
