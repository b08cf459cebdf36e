#include "agent/timelines/totals.h"

#include <algorithm>
#include <utility>

namespace lastin::agent {

Totals::Counts Totals::Counts::since(const Counts& before) const {
  const std::uint64_t work = work_ticks - before.work_ticks;
  return {std::min<std::uint64_t>(runs - before.runs, ~0U), work, call_ticks - before.call_ticks,
          std::min(off_cpu_ticks - before.off_cpu_ticks, work)};
}

void Totals::Counts::add(const Counts& more) {
  runs += more.runs;
  work_ticks += more.work_ticks;
  call_ticks += more.call_ticks;
  off_cpu_ticks += more.off_cpu_ticks;
}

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

OpTotals Totals::in_nanos(const Counts& counts, Nanos most_ns) const {
  const Nanos work_ns = std::min(clock_.length_ns(counts.work_ticks), most_ns);
  return {.runs = counts.runs,
          .work_ns = work_ns,
          .off_cpu_ns = std::min(clock_.length_ns(counts.off_cpu_ticks), work_ns),
          .wait_ns = std::min(clock_.length_ns(counts.call_ticks), most_ns)};
}

// A task runtime's rank has the time of its average worker, and all its tasks.
Totals::Counts Totals::of_average_worker(const Counts& all, const Rank& rank) {
  const std::uint64_t workers = std::max<std::size_t>(rank.workers().size(), 1);
  return {all.runs, all.work_ticks / workers, all.call_ticks / workers,
          all.off_cpu_ticks / workers};
}

// Any other's time is that of one thread, the one that entered most generations. Failing that, it
// stays the same thread's. A helper that only listens spends longer in calls than any.
std::pair<Totals::Counted, OpTotals> Totals::read(Rank& rank, Nanos now_ns) {
  struct LaneShare {
    Counts sum;
    std::uint64_t generations = 0;
  };
  const std::vector<Counts>& told = told_of(rank);
  const timeline::Segment& segment = rank.reader().segment();
  std::vector<LaneShare> shares(std::max(rank.lanes_used(), 1U));
  changes_.clear();
  for (std::size_t place = 1; place < told.size(); ++place) __builtin_prefetch(&segment.ops[place]);
  for (std::size_t place = 1; place < told.size(); ++place) {
    const auto index = static_cast<timeline::OpIndex>(place);
    const timeline::OpTotals& totals = segment.ops[index];
    const Counts now{totals.runs.load(std::memory_order_acquire),
                     totals.work_ticks.load(std::memory_order_relaxed),
                     totals.call_ticks.load(std::memory_order_relaxed),
                     segment.off_cpu_ticks[index].load(std::memory_order_relaxed)};
    if (now.runs == told[index].runs && now.call_ticks == told[index].call_ticks) continue;
    const Rank::Op& op = rank.op(index);
    changes_.push_back({index, op.lane, op.kind, now});
    if (op.lane >= shares.size()) continue;
    const Counts since = now.since(told[index]);
    shares[op.lane].sum.add(since);
    shares[op.lane].generations += op.ends_in_generation ? since.runs : 0;
  }
  if (!rank.workers().empty()) {
    Counts all;
    for (const std::uint16_t lane : rank.workers())
      all.add(lane < shares.size() ? shares[lane].sum : Counts{});
    OpTotals sum = in_nanos(of_average_worker(all, rank), now_ns);
    sum.node = rank.id();
    return {counted_[rank.id()], sum};
  }
  Counted counted = counted_[rank.id()];
  const auto time_ns = [&](const LaneShare& share) {
    return std::min(clock_.length_ns(share.sum.work_ticks + share.sum.call_ticks), now_ns);
  };
  const auto merit = [&](const LaneShare& share) {
    const bool same = &share - shares.data() == counted.lane;
    // Another's stretch that has only now ended can reach back over time that is counted already.
    const bool fits =
        time_ns(share) > 0 && (same || time_ns(share) <= 2 * (now_ns - counted.until_ns));
    return std::tuple(fits, fits ? share.generations : 0, same, share.sum.runs);
  };
  counted.lane =
      static_cast<std::uint16_t>(std::ranges::max_element(shares, {}, merit) - shares.begin());
  if (time_ns(shares[counted.lane]) > 0) counted.until_ns = now_ns;
  OpTotals sum = in_nanos(shares[counted.lane].sum, now_ns);
  sum.node = rank.id();
  return {counted, sum};
}

void Totals::add_rows(Rank& rank, std::uint16_t lane, TotalsWindow& window) {
  const std::vector<Counts>& told = told_[rank.id()];
  const std::size_t first = window.rows.size();
  for (const Change& change : changes_) {
    if (rank.workers().empty() ? change.lane != lane
                               : std::ranges::count(rank.workers(), change.lane) == 0)
      continue;
    const std::uint32_t place = place_of(*change.kind, window);
    by_place_.resize(window.ops.size());
    by_place_[place].add(change.now.since(told[change.index]));
  }
  for (std::uint32_t place = 0; place < by_place_.size(); ++place) {
    OpTotals row =
        in_nanos(of_average_worker(std::exchange(by_place_[place], {}), rank), window.to_ns);
    if (row == OpTotals{}) continue;
    row.node = rank.id();
    row.op = place;
    window.rows.push_back(row);
  }
  if (window.rows.size() == first)
    window.rows.push_back({rank.id(), place_of(*rank.op(timeline::kOtherOps).kind, window)});
}

TotalsWindow Totals::start_window() {
  places_.clear();
  places_by_name_.clear();
  by_place_.clear();
  return {from_.ns, now_.ns};
}

TotalsWindow Totals::end_window() {
  TotalsWindow window = start_window();
  from_ = now_;
  if (told_.empty()) {
    std::map<std::string, NodeSet> by_program;
    for (const Rank& rank : ranks_.all()) by_program[rank.program().path].add(rank.id());
    for (const auto& [path, ranks] : by_program) window.programs.push_back({path, ranks});
  }
  for (Rank& rank : ranks_.all()) {
    const Counted counted = read(rank, window.to_ns).first;
    add_rows(rank, counted.lane, window);
    counted_[rank.id()] = counted;
    std::vector<Counts>& told = told_[rank.id()];
    for (const Change& change : changes_) told[change.index] = change.now;
  }
  rows_ = window.rows.size() * placement_.ranks() / ranks_.all().size();
  return window;
}

std::vector<std::string> Totals::advance(RunTime now, bool last) {
  now_ = std::max(now, from_ + (last ? 1 : 0));
  const Nanos end_ns = last ? from_.ns + 1 : totals_window_end_ns(from_.ns, rows_);
  if (now_.ns < end_ns) return {};
  std::vector<std::string> pieces = encode_totals(end_window());
  sent_.write(state(), pieces, from_.ns, sealed_ns());
  interim_.begin(from_.ns, rows_);
  return pieces;
}

std::vector<InterimPiece> Totals::take_interim() {
  const Nanos now_ns = now_.ns;
  if (const bool with_ops = interim_.wants_ops(now_ns); with_ops || interim_.wants_sums(now_ns)) {
    TotalsWindow of_ops = start_window();
    TotalsWindow sums{from_.ns, now_ns, {Label()}};
    for (Rank& rank : ranks_.all()) {
      const auto [counted, sum] = read(rank, now_ns);
      sums.rows.push_back(sum);
      if (with_ops) add_rows(rank, counted.lane, of_ops);
    }
    interim_.add_sums(std::move(sums));
    if (with_ops) interim_.add_ops(std::move(of_ops));
  }
  return interim_.take(now_ns);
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
  interim_.resume(from_.ns, rows_);
  std::vector<std::string> pieces;
  for (const SentLog::Piece& piece : sent_.pieces()) pieces.push_back(piece.bytes);
  return pieces;
}

}  // namespace lastin::agent
