#include "agent/timelines/ranks.h"

#include <algorithm>
#include <utility>

#include "timeline/call_names.h"

namespace lastin::agent {
namespace {

// A look at an op is a cache miss here and then one for the rank, and a run that is added to a
// histogram takes as long as several. An op that has its baseline is in no hurry.
constexpr std::size_t kSamplingEffort = 2'048;
constexpr std::size_t kEffortOfFirstRuns = 1;
constexpr std::size_t kEffortOfLaterRun = 16;
constexpr std::uint64_t kRunsSampledOnceKnown = 1;
// Waking a process costs its core more than shows on its CPU clock.
constexpr Nanos kSwitchNs = 30 * kMicro;
constexpr double kEnoughOfALoss = 7.0 / 8;
// The least that the scheduler gives a busy program.
constexpr Nanos kShortestSliceNs = 750 * kMicro;
// Several of an agent's turns.
constexpr Nanos kLeastAbsenceNs = 250 * kMilli;
constexpr std::size_t kAbsencesKept = 16;

template <class Item>
Item& slot(std::vector<Item>& items, std::uint16_t index) {
  if (index >= timeline::kMaxIndexes) throw Malformed("an index is out of range");
  if (index >= items.size()) items.resize(index + 1);
  return items[index];
}

}  // namespace

const SiteName* Rank::site(timeline::SiteIndex index) {
  const SiteName*& name = slot(sites_, index);
  if (name == nullptr && index != 0) name = &kinds_.name(reader_.site(index), program_);
  return name;
}

Rank::Op& Rank::describe(timeline::OpIndex index) {
  Op& op = slot(ops_, index);
  const timeline::OpTotals::Ends ends =
      reader_.segment().ops[index].ends.load(std::memory_order_relaxed);
  op = {&kinds_.kind(site(ends.from), site(ends.to), site(ends.region)), ends.lane};
  kinds_run_.insert(op.kind->key);
  op.ends_in_generation =
      op.kind->to != nullptr && timeline::may_begin_generation(op.kind->to->call);
  if (op.kind->to != nullptr && op.kind->to->call.starts_with("MPI_Win_allocate_shared"))
    shares_memory_ = true;
  if (op.kind->to != nullptr && op.kind->to->call.starts_with("MPI_Comm_spawn"))
    has_spawned_ = true;
  return op;
}

std::uint16_t Rank::main_lane() const {
  constexpr std::uint64_t kGenerationsOfALoop = 8;
  const auto merit = [&](const LaneHistory& lane) {
    const std::uint64_t generations = generations_by_lane_.at(&lane - lanes_.data());
    return std::pair(generations >= kGenerationsOfALoop ? generations : 0, lane.entries());
  };
  return static_cast<std::uint16_t>(std::ranges::max_element(lanes_, {}, merit) - lanes_.begin());
}

timeline::OpIndex Rank::ops() const {
  return static_cast<timeline::OpIndex>(std::min(
      reader_.segment().ops_used.load(std::memory_order_acquire), timeline::kMaxIndexes - 1));
}

const Group& Rank::group(timeline::GroupIndex index) {
  const Group*& group = slot(groups_, index);
  if (group == nullptr) group = &placement_.group(reader_.group(index, placement_.ranks()));
  return *group;
}

Ranks::Ranks(const std::vector<RankSegment>& segments, HostView& host, RunClock& clock,
             OpKinds& kinds, Placement& placement)
    : host_(host), clock_(clock), own_cpu_ns_(host.own_cpu_ns()) {
  for (const RankSegment& segment : segments) {
    ranks_.emplace_back(segment, kinds, placement);
    ids_.push_back(segment.rank);
  }
  found_ = &ranks_.front();
}

Rank& Ranks::search(NodeId rank) {
  // A host's ranks are mostly consecutive.
  const std::size_t offset = raw(rank) - raw(ids_.front());
  if (offset < ids_.size() && ids_[offset] == rank) return *(found_ = &ranks_[offset]);
  const auto found = std::ranges::lower_bound(ids_, rank);
  if (found == ids_.end() || *found != rank) throw Malformed("a rank is not on this host");
  return *(found_ = &ranks_[static_cast<std::size_t>(found - ids_.begin())]);
}

void Ranks::refresh() {
  std::uint64_t busiest = 0;
  std::uint64_t most_samples = 0;
  for (Rank& rank : ranks_) {
    rank.settled_marks_ = rank.reader().segment().step_marks.head();
    rank.reader().snapshot();
    timeline::Segment& segment = rank.reader().segment();
    const std::uint32_t lanes = std::min(segment.lanes_used.load(), timeline::Segment::kLanes);
    while (rank.lanes().size() < lanes) {
      rank.lanes().emplace_back(segment, rank.lanes().size(), clock_);
    }
    for (LaneHistory& lane : rank.lanes()) {
      const std::uint64_t entries = lane.snapshot();
      busiest = std::max(busiest, entries);
      rank.wrote_ = rank.wrote_ || entries > 0;
    }
    const std::array heads{segment.watched.samples.head(), segment.watched.on_time.head()};
    const std::array before = std::exchange(rank.sample_heads_, heads);
    most_samples = std::max({most_samples, heads[0] - before[0], heads[1] - before[1]});
  }
  churn_ += busiest;
  sample_churn_ += most_samples;
  clock_.advance(host_.read_clocks());
  if (const auto before = std::exchange(refreshed_, clock_.horizon());
      before && clock_.horizon() - *before >= kLeastAbsenceNs) {
    absences_.emplace_back(*before, clock_.horizon());
    if (absences_.size() > kAbsencesKept) absences_.pop_front();
  }
  for (Rank& rank : ranks_) {
    for (LaneHistory& lane : rank.lanes()) {
      for (const Stretch& stretch : lane.keep_marks(preempted_)) {
        if (stretch.call) continue;
        rank.op(stretch.op).off_cpu_ns += lane.lost(stretch.from, stretch.to).total_ns();
      }
    }
  }
  claim_own_time();
}

// A rank's watchdog may miss the signal, and a frozen control group sends none.
Nanos Ranks::halted_ns(const LaneHistory& lane, RunTime from, RunTime to) const {
  const LostTime lost = lane.lost(from, to);
  if (lost.stopped) return lost.blocked_ns;
  Nanos absent_ns = 0;
  for (const auto& [left, back] : absences_)
    absent_ns += std::max<Nanos>(std::min(back, to) - std::max(left, from), 0);
  if (2 * absent_ns <= to - from) return 0;
  // One that has not woken yet has not told of its loss.
  if (!lane.wrote_since(from + (to - from) / 2)) return absent_ns;
  return 2 * lost.blocked_ns > absent_ns ? std::min(lost.blocked_ns, absent_ns) : 0;
}

// Each turn's CPU time can have been taken only once.
Nanos Ranks::take_own_time(const Loss& loss, Nanos wanted_ns, std::span<Turn> turns) const {
  const std::uint64_t from_ticks = clock_.ticks_at(loss.from);
  const std::uint64_t to_ticks = clock_.ticks_at(loss.to);
  Nanos taken_ns = 0;
  for (Turn& turn : turns) {
    const bool there = loss.core == timeline::tag_of_core(turn.first_core) ||
                       loss.core == timeline::tag_of_core(turn.last_core);
    const std::uint64_t began = std::max(from_ticks, turn.from_ticks);
    const std::uint64_t ended = std::min(to_ticks, turn.to_ticks);
    if (!there || began >= ended || taken_ns >= wanted_ns) continue;
    const Nanos ran_ns =
        std::min({turn.cpu_ns, clock_.length_ns(ended - began) + kSwitchNs, wanted_ns - taken_ns});
    turn.cpu_ns -= ran_ns;
    taken_ns += ran_ns;
  }
  return taken_ns;
}

// The kernel does not say who took a core. So a loss is lastin's as far as its threads had whole
// turns on that core meanwhile. Turns that moved, and CPU time that is in no turn, may have been
// anywhere. They make up only what is too little to be another program's slice, from the least on.
void Ranks::claim_own_time() {
  const Nanos before_ns = std::exchange(own_cpu_ns_, host_.own_cpu_ns());
  const Nanos spent_ns = own_cpu_ns_ - before_ns;
  // A loss is written only when its rank runs again, which can be after this reading.
  Nanos left_ns = std::max<Nanos>(spent_ns, 0) + unclaimed_ns_;
  std::vector<Turn> turns;
  if (!preempted_.empty()) {
    turns = host_.own_turns(clock_.ticks_at(std::ranges::min(preempted_, {}, &Loss::from)->from),
                            clock_.ticks_at(std::ranges::max(preempted_, {}, &Loss::to)->to));
  }
  const auto moved = std::partition(turns.begin(), turns.end(), [](const Turn& turn) {
    return turn.first_core == turn.last_core;
  });
  for (Loss* loss : preempted_) {
    const Nanos ours_ns = take_own_time(*loss, loss->lost_ns, {turns.begin(), moved});
    loss->our_share =
        static_cast<double>(ours_ns) / static_cast<double>(std::max<Nanos>(loss->lost_ns, 1));
  }
  const auto short_of_ns = [](const Loss* loss, double share = kEnoughOfALoss) {
    return static_cast<Nanos>((share - loss->our_share) * static_cast<double>(loss->lost_ns));
  };
  std::ranges::sort(preempted_, {}, short_of_ns);
  for (Loss* loss : preempted_) {
    Nanos missing_ns = short_of_ns(loss) - kSwitchNs;
    if (missing_ns > 0 && short_of_ns(loss, 1) >= kShortestSliceNs) continue;
    const Nanos moved_ns = take_own_time(*loss, short_of_ns(loss), {moved, turns.end()});
    missing_ns -= moved_ns;
    if (missing_ns > left_ns || (left_ns + moved_ns == 0 && loss->our_share == 0)) continue;
    left_ns -= std::max<Nanos>(missing_ns, 0);
    loss->kind = timeline::MarkKind::probe;
  }
  unclaimed_ns_ = std::clamp<Nanos>(spent_ns, 0, left_ns) / 2;
  preempted_.clear();
}

NodeSet Ranks::find_stopped() {
  NodeSet stopped;
  for (Rank& rank : ranks_) {
    if (!std::exchange(rank.wrote_, false) && host_.is_stopped(rank.id())) stopped.add(rank.id());
  }
  return stopped;
}

bool Ranks::sample(Typicals& typicals) {
  timeline::OpIndex ops = 0;
  for (Rank& rank : ranks_) ops = std::max(ops, rank.ops());
  bool unsettled = false;
  for (std::size_t turn = 0, effort = 0; turn < ops && effort < kSamplingEffort; ++turn) {
    effort += 2 * ranks_.size();
    next_sampled_ = static_cast<timeline::OpIndex>(next_sampled_ % ops + 1);
    for (Rank& rank : ranks_) {
      if (next_sampled_ > rank.ops()) continue;
      __builtin_prefetch(&rank.reader().segment().ops[next_sampled_ % ops + 1]);
      const timeline::OpTotals& totals = rank.reader().segment().ops[next_sampled_];
      const std::uint64_t runs = totals.runs.load(std::memory_order_acquire);
      if (runs == 0) continue;
      Rank::Op& op = rank.op(next_sampled_);
      if (op.ends_in_generation && op.lane < timeline::Segment::kLanes)
        rank.generations_by_lane_[op.lane] += runs - op.sampled_runs;
      Series& series = *op.kind->work_series;
      const std::uint64_t fresh = std::min<std::uint64_t>(
          runs - std::exchange(op.sampled_runs, runs),
          series.baseline() ? kRunsSampledOnceKnown : timeline::OpTotals::kRecent);
      effort += fresh * (series.baseline() ? kEffortOfLaterRun : kEffortOfFirstRuns);
      unsettled = unsettled || (fresh > 1 && !series.baseline());
      for (std::uint64_t run = runs - fresh; run != runs; ++run) {
        const std::uint16_t packed =
            totals.recent[run % timeline::OpTotals::kRecent].load(std::memory_order_relaxed);
        typicals.add(series, clock_.length_ns(timeline::unpack_ticks(packed)));
      }
    }
  }
  return unsettled;
}

}  // namespace lastin::agent
