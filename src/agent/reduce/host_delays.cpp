#include "agent/reduce/host_delays.h"

#include <algorithm>

#include "agent/walk/seldom_survey.h"

namespace lastin::agent {
namespace {

constexpr std::size_t kMostDelaysKept = 65'536;
constexpr std::size_t kMostWaitsKept = 16'384;
constexpr std::size_t kMostDelayGaps = 16;
// An op ends with its arrival, but the two may be put on the run's clock in different turns.
constexpr Nanos kEndErrorNs = 20 * kMicro;
// A communicator's first generation may go on from another's last. A longer one is walked anyway.
constexpr Nanos kFirstRowNs = 25 * kMilli;

// A walk charges no op for less than is unusual, so that is no delay here either.
Nanos delay_in_work_ns(Rank& rank, const LaneHistory& lane, const Stretch& work,
                       const RunClock& clock) {
  const Nanos length_ns = work.to - work.from;
  const std::optional<Baseline>& usual = rank.baseline(work.op);
  if (!usual) {
    // A host that is cut off learns no baseline, and the mean holds the earlier delays.
    const timeline::OpTotals& totals = rank.reader().segment().ops[work.op];
    const Nanos recent_ns = clock.length_ns(recent_median_ticks(totals, totals.runs.load()));
    return std::clamp(2 * (length_ns - lane.mean_ns(work)), length_ns - recent_ns, length_ns);
  }
  // The run itself may have been a quick one.
  return usual->unusual(length_ns) ? length_ns - usual->median_ns + 2 * usual->spread_ns : 0;
}

// A wait that is long is another rank's delay. But one that slept for longer than the call usually
// takes may have overslept, and a call such as a write waits for no rank.
Nanos delay_in_call_ns(const LaneHistory& lane, const Stretch& call) {
  const bool is_own =
      call.awaited.size() == 1 && call.awaited.front().action == timeline::Action::own;
  const Nanos own_ns = is_own ? call.to - call.from : lane.lost(call.from, call.to).total_ns();
  return own_ns < kNamedDelayNs ? 0 : std::min(own_ns, call.to - call.from - lane.mean_ns(call));
}

// Those after the first `known` may reach back a little.
template <class Item>
void sort_in_new_ends(std::deque<Item>& items, std::ptrdiff_t known) {
  if (std::ssize(items) == known) return;
  const auto fresh = items.begin() + known;
  const RunTime earliest = std::ranges::min_element(fresh, items.end(), {}, &Item::ended)->ended;
  std::ranges::sort(std::ranges::upper_bound(items.begin(), fresh, earliest, {}, &Item::ended),
                    items.end(), {}, &Item::ended);
}

}  // namespace

void HostDelays::note_gap(RunTime from, RunTime to) {
  if (!gaps_.empty() && gaps_.back().second >= from) return void(gaps_.back().second = to);
  gaps_.emplace_back(from, to);
  if (gaps_.size() <= kMostDelayGaps) return;
  gaps_[1].first = gaps_[0].first;
  gaps_.pop_front();
}

void HostDelays::look_at(Rank& rank, const LaneHistory& lane, Seen& of_lane,
                         const RunClock& clock) {
  const RunTime horizon = clock.horizon();
  RunTime& seen = of_lane.until;
  RaisedMeans& raised = of_lane.raised_means;
  if (lane.may_lack_marks(updated_, horizon)) note_gap(updated_, horizon);
  RunTime latest =
      updated_;  // A mark can be written just too late for one refresh, but not for two.
  const auto note = [&](const Stretch& stretch, Nanos delay_ns) {
    latest = std::max(latest, stretch.to);
    const Nanos delay_us = std::min<Nanos>(delay_ns / kMicro, Row::kAnyDelayUs - 1);
    if (delay_ns >= kNamedDelayNs)
      found_.push_back({stretch.to, static_cast<std::uint32_t>(delay_us)});
  };
  for (const Stretch& stretch : lane.notable(seen, horizon)) {
    note(stretch, stretch.call ? delay_in_call_ns(lane, stretch)
                               : delay_in_work_ns(rank, lane, stretch, clock));
    if (!stretch.call || stretch.to <= seen || &lane != &rank.lanes()[rank.main_lane()]) continue;
    const Nanos excess_ns = stretch.to - stretch.from - lane.mean_ns(stretch);
    if (excess_ns >= kNamedDelayNs)
      waits_.push_back({stretch.from, stretch.to, rank.id(), excess_ns});
  }
  raised.update(rank, lane, lane.notable(seen, horizon));
  // Where an op varies widely, a run can lose its core and yet be routine.
  if (!raised.empty() || lane.lost(seen, horizon).kept_off_ns() >= kNamedDelayNs) {
    for (const Stretch& stretch : lane.kept_times(seen, horizon)) {
      if (stretch.to - stretch.from < kNamedDelayNs) continue;
      const Nanos work_ns = !stretch.call && raised.contains(stretch.op)
                                ? delay_in_work_ns(rank, lane, stretch, clock)
                                : 0;
      note(stretch, std::max(work_ns, lane.lost(stretch.from, stretch.to).kept_off_ns()));
    }
  }
  seen = std::max(seen, latest);
}

void HostDelays::update(Ranks& ranks, const RunClock& clock) {
  const auto known = std::ssize(found_);
  const auto known_waits = std::ssize(waits_);
  seen_.resize(ranks.all().size());
  for (auto seen = seen_.begin(); Rank & rank : ranks.all()) {
    seen->resize(rank.lanes().size());
    for (std::size_t lane = 0; lane < rank.lanes().size(); ++lane)
      look_at(rank, rank.lanes()[lane], (*seen)[lane], clock);
    ++seen;
  }
  updated_ = clock.horizon();
  sort_in_new_ends(found_, known);
  sort_in_new_ends(waits_, known_waits);
  while (waits_.size() > kMostWaitsKept) waits_.pop_front();
  for (; found_.size() > kMostDelaysKept; found_.pop_front())
    forgotten_until_ = found_.front().ended;
}

void HostDelays::mark(std::span<Row> rows, std::optional<RunTime> since) const {
  if (rows.empty()) return;
  // A row's time may be another host's, and after an outage that can be milliseconds too late.
  const RunTime began =
      since.value_or(rows.front().last.time - kFirstRowNs) - rows.front().last.error_ns;
  const auto raise = [&](RunTime from, RunTime to, std::uint32_t length_us) {
    if (to <= began) return;
    auto row =
        std::ranges::lower_bound(rows, from, {}, [](const Row& one) { return one.last.time; });
    for (; row != rows.end(); ++row) {
      row->delay_us = std::max(row->delay_us, length_us);
      if (row->last.time - row->last.error_ns >= to) break;
    }
  };
  raise(began, forgotten_until_, Row::kAnyDelayUs);
  for (const auto& [from, to] : gaps_) raise(from, to, Row::kAnyDelayUs);
  for (auto delay = std::ranges::upper_bound(found_, began, {}, &Found::ended);
       delay != found_.end() && delay->ended - kEndErrorNs <= rows.back().last.time; ++delay) {
    raise(delay->ended - kEndErrorNs, delay->ended, delay->length_us);
  }
}

// A wait in the barrier's own collective lies across a row's end, and its row has it already.
void HostDelays::add_waits(std::span<Row> rows, std::optional<RunTime> since,
                           const NodeSet& members) const {
  if (rows.empty() || !since) return;
  auto row = rows.begin();
  for (auto wait = std::ranges::upper_bound(waits_, *since, {}, &LongWait::ended);
       wait != waits_.end() && wait->ended <= rows.back().last.time; ++wait) {
    while (row->last.time < wait->ended) since = row++->last.time;
    if (wait->began > *since && members.contains(wait->rank))
      row->waits_ns += static_cast<double>(wait->excess_ns);
  }
}

}  // namespace lastin::agent
