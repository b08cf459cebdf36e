#include "agent/reduce/reduction.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

namespace lastin::agent {
namespace {

// Where generations are short, ties among thousands of hosts would swamp the root. Past this many a
// subtree stands for them, which may add ranks that were a little further back, and never drops
// one.
constexpr std::size_t kMostListedTies = 8;
constexpr Nanos kListsAllTiesNs = kMilli;

// Two rows' ticks. Every processor has a maximum of doubles without a branch, which matters since
// who is last is anybody's guess, and the bits of positive doubles are in the order of integers.
using Pair [[gnu::vector_size(16)]] = double;
using Indexes [[gnu::vector_size(16)]] = std::int64_t;

struct Maxima {
  Pair latest{};
  Pair second{};
  Pair column{};  // Of the latest.

  void add(const std::uint64_t* two_ticks, Pair index) {
    Pair ticks;
    std::memcpy(&ticks, two_ticks, sizeof ticks);
    const auto if_later = std::bit_cast<Pair>((ticks > latest) & std::bit_cast<Indexes>(index));
    const Pair earlier = ticks < latest ? ticks : latest;
    column = column > if_later ? column : if_later;
    second = second > earlier ? second : earlier;
    latest = latest > ticks ? latest : ticks;
  }
};

std::array<Maxima, 2> four_maxima(std::span<const Column> columns, std::size_t row) {
  Maxima low;
  Maxima high;
  Pair index{};
  for (const Column& column : columns) {
    low.add(column.ticks() + row, index);
    high.add(column.ticks() + row + 2, index);
    index += 1;
  }
  return {low, high};
}

}  // namespace

void Column::add(const timeline::Arrivals& arrivals) {
  const std::size_t held = std::exchange(size_, size_ + arrivals.ticks.size());
  if (work_.size() < size_) {
    ticks_.resize(size_ + kPadding);
    work_.resize(size_);
  }
  std::copy_n(arrivals.ticks.data(), size_ - held, &ticks_[held]);
  std::copy_n(arrivals.work.data(), size_ - held, &work_[held]);
  latest_ticks_ = arrivals.ticks.back();
  latest_work_ = arrivals.work.back();
}

void Column::drop_before(std::uint64_t generation) {
  if (generation <= first_) return;
  if (generation > end()) latest_ticks_ = 0;
  const std::size_t dropped = std::min(generation, end()) - first_;
  size_ -= dropped;
  first_ = generation;
  std::copy_n(ticks_.data() + dropped, size_, ticks_.data());
  std::copy_n(work_.data() + dropped, size_, work_.data());
}

void Column::save(ByteWriter& out) const {
  out.varint(end());
  out.fixed(latest_ticks_);
  out.fixed(latest_work_);
}

void Column::restore(ByteReader& in) {
  first_ = in.varint();
  const auto ticks = in.fixed<std::uint64_t>();
  const auto work = in.fixed<Work>();
  if (ticks == 0) return;
  --first_;
  add({.ticks = {&ticks, 1}, .work = {&work, 1}});
}

void Reduction::begin(const Group& group, Ranks& ranks) {
  group_ = &group;
  for (const NodeId rank : group.local) columns_.emplace_back(ranks.find(rank));
  for (const NodeId child : group.children) children_.try_emplace(child);
  if (children_.size() != group.children.size()) throw Malformed("rows came from no child");
}

Column& Reduction::column(NodeId rank) {
  const auto found = std::ranges::lower_bound(group_->local, rank);
  if (found == group_->local.end() || *found != rank) throw Malformed("a rank is no member");
  return columns_[static_cast<std::size_t>(found - group_->local.begin())];
}

// Also moves the row's runner-up to the latest that is no tie.
void Reduction::add_ties(Row& row, std::size_t last, std::size_t at, const RunClock& clock,
                         std::uint64_t tie_ticks) {
  const std::uint64_t latest = columns_[last].ticks()[at];
  std::uint64_t runner_up = 0;
  for (const Column& column : columns_) {
    const std::uint64_t ticks = column.ticks()[at];
    if (latest - ticks > tie_ticks) {
      runner_up = std::max(runner_up, ticks);
    } else if (&column != &columns_[last]) {
      local_.ties.push_back({clock.at(ticks), row.last.error_ns, column.rank().id(),
                             column.rank().op(column.work(at).op).lane});
      ++row.ties;
    }
  }
  row.runner_up = runner_up != 0 ? clock.at(runner_up) : kNobody;
}

void Reduction::sum_waits(Row& row, std::size_t at, std::uint64_t latest,
                          const RunClock& clock) const {
  std::uint64_t sum_ticks = 0;
  for (const Column& column : columns_) sum_ticks += latest - column.ticks()[at];
  const std::size_t members = columns_.size();
  row.waits_ns =
      static_cast<double>(members) * static_cast<double>(clock.length_ns(sum_ticks / members));
  // A component's ranks lie together, so two tell, and the others' ops stay out of the cache.
  for (const Column* end : {&columns_.front(), &columns_.back()})
    row.mixed_calls |= end->rank().op(end->work(at).op).kind->site != row.op->site;
}

void Reduction::reduce_columns(const RunClock& clock, Nanos tie_ns) {
  std::uint64_t first = local_.end();
  std::uint64_t end = ~std::uint64_t{0};
  for (const Column& column : columns_) {
    first = std::max(first, column.first());
    end = std::min(end, column.end());
  }
  if (end < first || end == local_.end()) return;
  if (first != local_.end()) local_ = {first};
  for (Column& column : columns_) column.drop_before(first);
  const std::uint64_t tie_ticks = tie_ns * 1'024 / std::max<Nanos>(clock.length_ns(1'024), 1);

  std::array<Maxima, 2> four;
  for (std::size_t at = 0; at < end - first; ++at) {
    if (at % 4 == 0) four = four_maxima(columns_, at);
    const Maxima& maxima = four[at / 2 % 2];
    const auto index = static_cast<std::uint32_t>(maxima.column[at % 2]);
    const auto second = std::bit_cast<std::uint64_t>(double{maxima.second[at % 2]});
    const Column& last = columns_[index];
    const std::uint64_t ticks = last.ticks()[at];
    const Column::Work work = last.work(at);
    const Rank::Op& op = last.rank().op(work.op);
    Row& row = local_.rows.emplace_back();
    row.last = {clock.at(ticks), clock.error_ns(ticks), last.rank().id(), op.lane};
    row.op = op.kind;
    row.op_ns = clock.length_ns(timeline::unpack_ticks(work.length));
    row.call = columns_.front().rank().op(columns_.front().work(at).op).kind->to;
    if (row.last.time - std::exchange(previous_here_, row.last.time) >= kWaitsSummedNs)
      sum_waits(row, at, ticks, clock);
    if (ticks - second <= tie_ticks) {
      add_ties(row, index, at, clock, tie_ticks);
    } else if (second != 0) {
      row.runner_up = clock.at(second);
    }
  }
  for (Column& column : columns_) column.drop_before(end);
}

// All sources begin at `first`.
Rows Reduction::merge(std::uint64_t first, std::uint64_t end, const Placement& placement,
                      Nanos tie_ns) {
  struct Source {
    const Row* row;
    const Contender* tie;
    double members;
  };
  std::vector<Source> sources{
      {local_.rows.data(), local_.ties.data(), static_cast<double>(columns_.size())}};
  for (const auto& [agent, child] : children_) {
    sources.push_back({child.rows.data(), child.ties.data(),
                       static_cast<double>(placement.subtree(*group_, agent).size())});
  }
  Rows merged{first};
  merged.rows.reserve(end - first);
  while (merged.end() < end) {
    const Row* best = sources.front().row;
    RunTime surely = kNobody;  // Somebody came no earlier.
    for (const Source& source : sources) {
      if (source.row->last.time > best->last.time) best = source.row;
      surely = std::max(surely, source.row->last.time - source.row->last.error_ns);
    }
    Row row = *best;
    row.ties = 0;
    row.call = sources.front().row->call;
    row.waits_ns = 0;
    const Nanos duration_ns = row.last.time - std::exchange(previous_, row.last.time);
    const bool lists_all = duration_ns >= kListsAllTiesNs;
    RunTime latest_tie = kNobody;
    const auto consider = [&](const Contender& other) {
      const RunTime latest = other.time + other.error_ns;
      if (latest + tie_ns < surely) {
        if (!other.subtree) row.runner_up = std::max(row.runner_up, other.time);
      } else {
        merged.ties.push_back(other);
        ++row.ties;
        latest_tie = std::max(latest_tie, latest);
      }
    };
    for (Source& source : sources) {
      row.runner_up = std::max(row.runner_up, source.row->runner_up);
      row.delay_us = std::max(row.delay_us, source.row->delay_us);
      row.vaguest_ns = std::max(row.vaguest_ns, static_cast<float>(source.row->last.error_ns));
      if (duration_ns >= kWaitsSummedNs) {
        row.mixed_calls |= source.row->mixed_calls || source.row->op->site != row.op->site;
        row.waits_ns += source.row->waits_ns +
                        source.members * static_cast<double>(row.last.time - source.row->last.time);
      }
      if (source.row != best) consider(source.row->last);
      for (std::uint32_t i = 0; i < source.row->ties; ++i) consider(*source.tie++);
      ++source.row;
    }
    if (!lists_all && row.ties > kMostListedTies) {
      merged.ties.resize(merged.ties.size() - std::exchange(row.ties, 1));
      merged.ties.push_back({latest_tie, 0, placement.self(), 0, true});
    }
    merged.rows.push_back(row);
  }
  return merged;
}

std::optional<Rows> Reduction::advance(const RunClock& clock, const Placement& placement,
                                       Nanos tie_ns) {
  if (group_ == nullptr) return std::nullopt;
  if (children_.size() != group_->children.size()) throw Malformed("rows came from no child");
  reduce_columns(clock, tie_ns);
  std::uint64_t first = std::max(open_, local_.first);
  std::uint64_t end = local_.end();
  for (const auto& [agent, child] : children_) {
    first = std::max(first, child.first);
    end = std::min(end, child.end());
  }
  if (end < first || end == open_) return std::nullopt;
  open_ = end;
  if (children_.empty()) {
    local_.jump_reason = std::exchange(jump_reason_, {});
    return std::exchange(local_, {end});
  }

  const auto drop_before = [&](std::uint64_t generation) {
    local_.drop_before(generation);
    for (auto& [agent, child] : children_) child.drop_before(generation);
  };
  drop_before(first);
  Rows merged = merge(first, end, placement, tie_ns);
  drop_before(end);
  merged.jump_reason = std::exchange(jump_reason_, {});
  return merged;
}

std::uint64_t Reduction::entered_here() const {
  return std::ranges::max_element(columns_, {}, &Column::end)->end();
}

std::uint64_t Reduction::entered_by_all_here() const {
  return std::ranges::min_element(columns_, {}, &Column::end)->end();
}

void Reduction::shed() {
  for (Column& column : columns_) column.drop_before(std::midpoint(column.first(), column.end()));
  local_.drop_before(std::midpoint(local_.first, local_.end()));
  for (auto& [agent, child] : children_) child.drop_before(std::midpoint(child.first, child.end()));
}

void Reduction::abandon(std::optional<std::uint64_t> end) {
  for (Column& column : columns_) column.drop_before(column.end());
  local_ = {end.value_or(local_.end())};
  for (auto& [agent, child] : children_) child = {child.end()};
  open_ = end.value_or(open_);
}

NodeSet Reduction::missing_here() const {
  NodeSet missing;
  for (const Column& column : columns_) {
    if (column.end() <= open_) missing.add(column.rank().id());
  }
  return missing;
}

std::vector<NodeId> Reduction::awaited_children() const {
  std::vector<NodeId> awaited;
  for (const auto& [agent, child] : children_) {
    if (child.end() <= open_) awaited.push_back(agent);
  }
  return awaited;
}

std::uint64_t Reduction::backlog() const {
  std::size_t most = local_.rows.size();
  for (const Column& column : columns_) most = std::max(most, column.end() - column.first());
  for (const auto& [agent, child] : children_) most = std::max(most, child.rows.size());
  return most;
}

}  // namespace lastin::agent
