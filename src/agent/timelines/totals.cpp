#include "agent/timelines/totals.h"

#include <algorithm>
#include <utility>

#include "timeline/call_names.h"

namespace lastin::agent {
namespace {

// What one thread has done since the last window.
struct LaneShare {
  std::uint64_t generations = 0;
  std::uint64_t calls = 0;
  Nanos time_ns = 0;
};

}  // namespace

std::vector<Totals::Counts>& Totals::told_of(const Rank& rank) {
  std::vector<Counts>& told = told_[rank.id()];
  told.resize(std::max<std::size_t>(told.size(), rank.ops() + 1));
  return told;
}

std::uint32_t Totals::place_of(const OpKind& kind, TotalsWindow& window) {
  const auto [known, added] = places_.try_emplace(&kind);
  if (!added) return known->second;
  const auto [named, is_new] =
      places_by_name_.try_emplace({kind.work.name(), kind.work.source()}, window.ops.size());
  if (is_new) {
    window.ops.push_back(kind.work);
    window.spreads_ns.emplace_back();
  }
  if (const std::optional<Baseline>& baseline = kind.work_series->baseline()) {
    std::optional<Nanos>& spread_ns = window.spreads_ns[named->second];
    spread_ns = std::max(spread_ns.value_or(0), baseline->spread_ns);
  }
  return known->second = named->second;
}

// A rank's time is that of one thread, the one that entered most generations. Failing that, it
// stays the same thread's. A helper that only listens spends longer in calls than any.
void Totals::add_rows(Rank& rank, TotalsWindow& window) {
  std::vector<Counts>& told = told_of(rank);
  std::vector<std::pair<std::uint16_t, OpTotals>> changed;
  std::array<LaneShare, timeline::Segment::kLanes> shares{};
  for (std::size_t place = 1; place < told.size(); ++place) {
    const auto index = static_cast<timeline::OpIndex>(place);
    const timeline::OpTotals& totals = rank.reader().segment().ops[index];
    const std::uint64_t runs = totals.runs.load(std::memory_order_acquire);
    const std::uint64_t call_ticks = totals.call_ticks.load(std::memory_order_relaxed);
    if (runs == told[index].runs && call_ticks == told[index].call_ticks) continue;
    const Rank::Op& op = rank.op(index);
    const Counts now{runs, totals.work_ticks.load(std::memory_order_relaxed), call_ticks,
                     rank.reader().segment().off_cpu_ticks[index].load(std::memory_order_relaxed)};
    const Counts before = std::exchange(told[index], now);
    if (op.lane >= shares.size()) continue;
    const Nanos work_ns = clock_.length_ns(now.work_ticks - before.work_ticks);
    changed.emplace_back(
        op.lane,
        OpTotals{rank.id(), place_of(*op.kind, window),
                 std::min<std::uint64_t>(runs - before.runs, ~0U), work_ns,
                 std::min(clock_.length_ns(now.off_cpu_ticks - before.off_cpu_ticks), work_ns),
                 clock_.length_ns(call_ticks - before.call_ticks)});
    const OpTotals& row = changed.back().second;
    LaneShare& share = shares[op.lane];
    share.calls += row.runs;
    if (op.kind->to != nullptr && timeline::may_begin_generation(op.kind->to->call))
      share.generations += row.runs;
    for (const Nanos time_ns : {row.work_ns, row.wait_ns})
      share.time_ns = std::min(share.time_ns + time_ns, window.to_ns);
  }
  Counted& counted = counted_[rank.id()];
  const auto merit = [&](const LaneShare& share) {
    const bool same = &share == &shares[counted.lane];
    // Another's stretch that has only now ended can reach back over time that is counted already.
    const bool fits =
        share.time_ns > 0 && (same || share.time_ns <= 2 * (window.to_ns - counted.until_ns));
    return std::tuple(fits, fits ? share.generations : 0, same, share.calls);
  };
  const auto lane = counted.lane =
      static_cast<std::uint16_t>(std::ranges::max_element(shares, {}, merit) - shares.begin());
  if (shares[lane].time_ns > 0) counted.until_ns = window.to_ns;
  std::vector<OpTotals> by_place(window.ops.size());
  for (const auto& [its_lane, row] : changed) {
    if (its_lane != lane) continue;
    OpTotals& sum = by_place[row.op];
    sum.node = row.node;
    sum.op = row.op;
    sum.runs += row.runs;
    for (const auto time : {&OpTotals::work_ns, &OpTotals::off_cpu_ns, &OpTotals::wait_ns})
      sum.*time = std::min(sum.*time + row.*time, window.to_ns);
  }
  std::erase(by_place, OpTotals{});
  if (by_place.empty())
    by_place.push_back({rank.id(), place_of(*rank.op(timeline::kOtherOps).kind, window)});
  window.rows.insert(window.rows.end(), by_place.begin(), by_place.end());
}

TotalsWindow Totals::end_window() {
  TotalsWindow window{std::exchange(from_, clock_.horizon()).ns, clock_.horizon().ns};
  if (told_.empty()) {
    std::map<std::string, NodeSet> by_program;
    for (const Rank& rank : ranks_.all()) by_program[rank.program().path].add(rank.id());
    for (const auto& [path, ranks] : by_program) window.programs.push_back({path, ranks});
  }
  for (Rank& rank : ranks_.all()) add_rows(rank, window);
  rows_ = window.rows.size() * placement_.ranks() / ranks_.all().size();
  places_.clear();
  places_by_name_.clear();
  return window;
}

std::vector<std::string> Totals::advance(bool last) {
  const Nanos end_ns = last ? from_.ns + 1 : totals_window_end_ns(from_.ns, rows_);
  if (clock_.horizon().ns < end_ns) return {};
  std::vector<std::string> pieces = encode_totals(end_window());
  sent_.write(state(), pieces, from_.ns, sealed_ns());
  return pieces;
}

void Totals::on_window(const TotalsWindow& window) {
  if (window.rows.empty()) return;
  if (raw(window.rows[0].node) >= placement_.ranks()) throw Malformed("totals are of no rank");
  if (gathered_by_agent_ns_.empty()) {
    for (std::uint32_t rank = 0; rank < placement_.ranks(); ++rank)
      gathered_by_agent_ns_[placement_.agent_of(NodeId{rank})] = 0;
  }
  gathered_by_agent_ns_[placement_.agent_of(window.rows[0].node)] = window.to_ns;
}

Nanos Totals::gathered_ns() const {
  Nanos least_ns = gathered_by_agent_ns_.empty() ? gathered_ns_ : from_.ns;
  for (const auto& [agent, time_ns] : gathered_by_agent_ns_) least_ns = std::min(least_ns, time_ns);
  return least_ns;
}

std::string Totals::state() {
  ByteWriter out;
  out.zigzag(from_.ns);
  out.varint(rows_);
  for (const Rank& rank : ranks_.all()) {
    out.fixed(counted_[rank.id()].lane);
    out.zigzag(counted_[rank.id()].until_ns);
    const std::vector<Counts>& told = told_[rank.id()];
    out.varint(told.size());
    for (const auto& [runs, work_ticks, call_ticks, off_cpu_ticks] : told) {
      for (const std::uint64_t count : {runs, work_ticks, call_ticks, off_cpu_ticks})
        out.varint(count);
    }
  }
  return out.str();
}

std::vector<std::string> Totals::restore() {
  if (sent_.state().empty()) return {};
  ByteReader in(sent_.state());
  from_ = {in.zigzag()};
  rows_ = in.varint();
  for (const Rank& rank : ranks_.all()) {
    counted_[rank.id()] = {in.fixed<std::uint16_t>(), in.zigzag()};
    std::vector<Counts>& told = told_[rank.id()];
    told.resize(in.count());
    for (Counts& counts : told) counts = {in.varint(), in.varint(), in.varint(), in.varint()};
  }
  std::vector<std::string> pieces;
  for (const SentLog::Piece& piece : sent_.pieces()) pieces.push_back(piece.bytes);
  return pieces;
}

}  // namespace lastin::agent
