#include "store/summary.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace lastin {
namespace {

Culprit culprit_of(const Cause& cause) {
  return {cause.kind, cause.node, cause.op, cause.excess_ns()};
}

auto key_of(const NodeTally& tally) { return tally.node; }
auto key_of(const OpTally& tally) {
  return std::tuple(tally.kind, tally.op.name(), tally.op.source());
}

void absorb(NodeTally& into, const NodeTally& from) { into.blame.merge(from.blame); }
void absorb(OpTally& into, const OpTally& from) {
  into.blame.merge(from.blame);
  into.path_runs += from.path_runs;
  into.path_ns = add_times(into.path_ns, from.path_ns);
}

template <class Tally>
void add_one(std::vector<Tally>& tallies, Tally tally) {
  const auto place = std::partition_point(
      tallies.begin(), tallies.end(), [&](const Tally& t) { return key_of(t) < key_of(tally); });
  if (place != tallies.end() && key_of(*place) == key_of(tally)) return absorb(*place, tally);
  tallies.insert(place, std::move(tally));
}

template <class Tally>
void add_all(std::vector<Tally>& tallies, const std::vector<Tally>& others) {
  const auto known = static_cast<std::ptrdiff_t>(tallies.size());
  std::ptrdiff_t place = 0;
  for (const Tally& other : others) {
    while (place < known && key_of(tallies[place]) < key_of(other)) ++place;
    if (place < known && key_of(tallies[place]) == key_of(other)) {
      absorb(tallies[place], other);
    } else {
      tallies.push_back(other);
    }
  }
  std::inplace_merge(tallies.begin(), tallies.begin() + known, tallies.end(),
                     [](const Tally& a, const Tally& b) { return key_of(a) < key_of(b); });
}

}  // namespace

Nanos add_times(Nanos a, Nanos b) {
  Nanos sum = 0;
  if (!__builtin_add_overflow(a, b, &sum)) return sum;
  return a < 0 ? std::numeric_limits<Nanos>::min() : std::numeric_limits<Nanos>::max();
}

bool is_slow(const Record& record) {
  return record.usual_ns && record.duration_ns > add_times(*record.usual_ns, *record.usual_ns / 10);
}

void Cell::add(const Record& record) {
  Cell one{.saved = 1,
           .slow = is_slow(record) ? 1U : 0U,
           .total_ns = record.duration_ns,
           .min_ns = record.duration_ns,
           .max_ns = record.duration_ns,
           .slowest = record.generation,
           .slowest_at_ns = record.triggered_ns};
  if (const auto& cause = record.cause; cause && (saved == 0 || record.duration_ns >= max_ns)) {
    one.culprit = culprit_of(*cause);
  }
  merge(one);
}

void Cell::merge(const Cell& other) {
  dropped += other.dropped;
  if (other.saved == 0) return;
  if (saved == 0 || other.max_ns > max_ns || (other.max_ns == max_ns && other.slowest < slowest)) {
    max_ns = other.max_ns;
    slowest = other.slowest;
    slowest_at_ns = other.slowest_at_ns;
    culprit = other.culprit;
  }
  min_ns = saved == 0 ? other.min_ns : std::min(min_ns, other.min_ns);
  saved += other.saved;
  slow += other.slow;
  total_ns = add_times(total_ns, other.total_ns);
}

void Blame::merge(const Blame& other) {
  if (other.steps == 0) return;
  if (steps == 0) {
    *this = other;
    return;
  }
  if (std::pair(other.worst.excess_ns, worst_at) > std::pair(worst.excess_ns, other.worst_at)) {
    worst = other.worst;
    worst_at = other.worst_at;
  }
  steps += other.steps;
  excess_ns = add_times(excess_ns, other.excess_ns);
  first = std::min(first, other.first);
  last = std::max(last, other.last);
}

void Tallies::add(const Record& record) {
  if (const auto& cause = record.cause) {
    const Generation at = record.generation;
    const Blame blame{1, cause->excess_ns(), culprit_of(*cause), at, at, at};
    add_one(nodes, NodeTally{cause->node, blame});
    add_one(ops, OpTally{cause->kind, cause->kind == CauseKind::op ? cause->op : Label(), blame});
  }
  if (record.chains.empty()) return;
  for (const Link& link : record.chains.front().links) {
    add_one(ops, OpTally{.op = link.op, .path_runs = 1, .path_ns = link.duration_ns});
  }
}

void Tallies::merge(const Tallies& other) {
  add_all(nodes, other.nodes);
  add_all(ops, other.ops);
}

void Summary::add(const Record& record) {
  if (Block::holding(record.generation, block.level) != block) return;
  cells.at((record.generation - block.first()) / block.cell_size()).add(record);
  tallies.add(record);
}

void Summary::add_dropped(Generation first, Generation last) {
  for (std::size_t i = 0; i < cells.size(); ++i) {
    const Generation begin = block.first() + i * block.cell_size();
    const Generation from = std::max(first, begin);
    const Generation to = std::min(last, begin + (block.cell_size() - 1));
    if (from <= to) cells[i].dropped += to - from + 1;
  }
}

void Summary::merge(const Summary& inner) {
  for (std::size_t i = 0; i < inner.cells.size(); ++i) {
    const Generation begin = inner.block.first() + i * inner.block.cell_size();
    cells.at((begin - block.first()) / block.cell_size()).merge(inner.cells[i]);
  }
  tallies.merge(inner.tallies);
}

std::uint64_t Summary::covered() const {
  std::uint64_t count = 0;
  for (const Cell& cell : cells) count += cell.saved + cell.dropped;
  return count;
}

}  // namespace lastin
