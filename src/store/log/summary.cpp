#include "store/log/summary.h"

#include <algorithm>
#include <limits>
#include <tuple>

namespace lastin {
namespace {

auto key_of(const NodeTally& tally) { return tally.node; }
auto key_of(const PathTally& tally) { return tally.node; }
auto key_of(const OpTally& tally) {
  return std::tuple(tally.kind, tally.op.name(), tally.op.source());
}

void absorb(NodeTally& into, const NodeTally& from) { into.blame.merge(from.blame); }
void absorb(PathTally& into, const PathTally& from) {
  into.last += from.last;
  into.path_ns = add_times(into.path_ns, from.path_ns);
}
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

Nanos slow_above_ns(std::optional<Nanos> usual_ns, Nanos jitter_limit_ns) {
  return usual_ns ? std::max(add_times(*usual_ns, *usual_ns / 10), jitter_limit_ns)
                  : std::numeric_limits<Nanos>::max();
}

Nanos wrapping_difference(Nanos a, Nanos b) {
  return static_cast<Nanos>(static_cast<std::uint64_t>(a) - b);
}

// Keeps `delays` in order and within its bound, given that those from `known` on are new.
void settle_delays(std::optional<std::vector<Delay>>& delays, std::size_t known) {
  if (delays->size() > kMaxSummaryDelays) return delays.reset();
  const auto added = delays->begin() + static_cast<std::ptrdiff_t>(known);
  if (known == 0 || added == delays->end() || added[-1].generation <= added->generation) return;
  std::ranges::inplace_merge(*delays, added, {}, &Delay::generation);
}

// Sums up ordinary rows by their indices, so that a label or a node is looked up once a batch.
class RowSums {
 public:
  explicit RowSums(const RecordColumns& columns) : columns_(columns) {
    for (const Place& place : columns.places) {
      places_.push_back({place.usual_ns, slow_above_ns(place.usual_ns, place.jitter_limit_ns)});
    }
  }

  Cell add(std::size_t begin, std::size_t end) {
    constexpr Nanos kLeast = std::numeric_limits<Nanos>::min();
    Cell cell{.saved = end - begin, .min_ns = -(kLeast + 1), .max_ns = kLeast, .beyond_ns = kLeast};
    std::size_t slowest = begin;
    std::size_t most_beyond = begin;
    for (std::size_t row = begin; row < end; ++row) {
      PlaceSum& place = places_[columns_.place[row]];
      const Nanos duration_ns = columns_.duration_ns(row);
      const Nanos beyond_ns =
          wrapping_difference(duration_ns, place.usual_ns.value_or(duration_ns));
      cell.slow += duration_ns > place.slow_above_ns ? 1 : 0;
      cell.total_ns = add_times(cell.total_ns, duration_ns);
      cell.min_ns = std::min(cell.min_ns, duration_ns);
      slowest = duration_ns > cell.max_ns ? row : slowest;
      cell.max_ns = std::max(cell.max_ns, duration_ns);
      most_beyond = beyond_ns > cell.beyond_ns ? row : most_beyond;
      cell.beyond_ns = std::max(cell.beyond_ns, beyond_ns);

      const Nanos op_ns = columns_.known_op_ns(row);
      const NodeId node = columns_.ready_last[row];
      ++place.runs;
      place.beyond_ns = add_times(place.beyond_ns, std::max<Nanos>(beyond_ns, 0));
      place.path_ns = add_times(place.path_ns, op_ns);
      if (raw(node) >= nodes_.size()) nodes_.resize(raw(node) + 1);
      nodes_[raw(node)].node = node;
      absorb(nodes_[raw(node)], {node, 1, op_ns});
    }
    cell.slowest = columns_.first + slowest;
    cell.slowest_at_ns = columns_.triggered_ns[slowest];
    cell.most_beyond = columns_.first + most_beyond;
    return cell;
  }

  void finish(Tallies& tallies) {
    for (std::size_t i = 0; i < places_.size(); ++i) {
      if (places_[i].runs == 0) continue;
      add_one(tallies.ops, OpTally{.op = columns_.places[i].op,
                                   .path_runs = places_[i].runs,
                                   .path_ns = places_[i].path_ns});
      if (columns_.places[i].unexamined)
        tallies.unexamined.merge({places_[i].runs, places_[i].beyond_ns});
    }
    std::erase_if(nodes_, [](const PathTally& tally) { return tally.last == 0; });
    add_all(tallies.paths, nodes_);
  }

 private:
  struct PlaceSum {
    std::optional<Nanos> usual_ns;
    Nanos slow_above_ns = 0;
    std::uint64_t runs = 0;
    Nanos path_ns = 0;
    Nanos beyond_ns = 0;
  };

  const RecordColumns& columns_;
  std::vector<PlaceSum> places_;
  std::vector<PathTally> nodes_;  // By node.
};

}  // namespace

Nanos add_times(Nanos a, Nanos b) {
  Nanos sum = 0;
  if (!__builtin_add_overflow(a, b, &sum)) return sum;
  return a < 0 ? std::numeric_limits<Nanos>::min() : std::numeric_limits<Nanos>::max();
}

Nanos multiple_ns(Nanos time_ns, std::uint64_t times) {
  Nanos product_ns = 0;
  if (!__builtin_mul_overflow(time_ns, times, &product_ns)) return product_ns;
  return time_ns < 0 ? std::numeric_limits<Nanos>::min() : std::numeric_limits<Nanos>::max();
}

bool is_slow(const Record& record) {
  return record.duration_ns >
         slow_above_ns(record.usual_ns, record.step ? record.step->jitter_limit_ns : 0);
}

Nanos beyond_usual_ns(const Record& record) {
  if (record.format_1) return record.duration_ns;
  if (record.usual_ns) return wrapping_difference(record.duration_ns, *record.usual_ns);
  Nanos excess_ns = 0;
  record.each_cause([&](const Cause& one) { excess_ns = add_times(excess_ns, one.excess_ns()); });
  return excess_ns;
}

Culprit Culprit::of(const Cause& cause) {
  return {cause.kind, cause.node, cause.op, cause.excess_ns(), cause.scope};
}

void Delay::append_those_of(const Record& record, std::vector<Delay>& to, bool all) {
  record.each_cause([&](const Cause& cause) {
    if (cause.op_id == OpId{} && !all) return;
    to.push_back({record.generation, Culprit::of(cause), cause.peer, cause.op_id});
  });
}

void Cell::add(const Record& record) {
  Cell one{.saved = 1,
           .slow = is_slow(record) ? 1U : 0U,
           .total_ns = record.duration_ns,
           .min_ns = record.duration_ns,
           .max_ns = record.duration_ns,
           .slowest = record.generation,
           .slowest_at_ns = record.triggered_ns,
           .beyond_ns = beyond_usual_ns(record),
           .most_beyond = record.generation};
  if (const auto& cause = record.cause; cause && (saved == 0 || record.duration_ns >= max_ns)) {
    one.culprit = Culprit::of(*cause);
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
  if (saved == 0 ||
      std::pair(other.beyond_ns, most_beyond) > std::pair(beyond_ns, other.most_beyond)) {
    beyond_ns = other.beyond_ns;
    most_beyond = other.most_beyond;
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

void Unexamined::merge(const Unexamined& other) {
  generations += other.generations;
  beyond_ns = add_times(beyond_ns, other.beyond_ns);
}

void Tallies::add(const Record& record, std::uint64_t among) {
  if (record.unexamined) unexamined.merge({1, std::max<Nanos>(beyond_usual_ns(record), 0)});
  const std::uint64_t times = std::min<std::uint64_t>(record.stands_for, among);
  has_estimates = has_estimates || (times > 1 && record.cause);
  Tallies own;
  record.each_cause([&, at = record.generation](const Cause& cause) {
    const Blame blame{1, cause.excess_ns(), Culprit::of(cause), at, at, at};
    if (cause.charged_to_node()) add_one(own.nodes, NodeTally{cause.node, blame});
    add_one(own.ops, OpTally{cause.kind, cause.kind == CauseKind::op ? cause.op : Label(), blame});
  });
  const auto add_as_one_step = [&](auto& tallies, auto& additions) {
    for (auto& tally : additions) {
      tally.blame.steps = times;
      tally.blame.excess_ns = multiple_ns(tally.blame.excess_ns, times);
      add_one(tallies, std::move(tally));
    }
  };
  add_as_one_step(nodes, own.nodes);
  add_as_one_step(ops, own.ops);

  add_one(paths, PathTally{record.ready_last, 1});
  if (record.chains.empty()) return;
  for (const Link& link : record.chains.front().links) {
    add_one(ops, OpTally{.op = link.op, .path_runs = 1, .path_ns = link.duration_ns});
    add_one(paths, PathTally{link.node, 0, link.duration_ns});
  }
}

void Tallies::merge(const Tallies& other) {
  add_all(nodes, other.nodes);
  add_all(ops, other.ops);
  add_all(paths, other.paths);
  unexamined.merge(other.unexamined);
  has_estimates = has_estimates || other.has_estimates;
}

void Summary::add(const Record& record) {
  if (Block::holding(record.generation, block.level) != block) return;
  cells.at((record.generation - block.first()) / block.cell_size()).add(record);
  tallies.add(record);
  if (!delays) return;
  const std::size_t known = delays->size();
  Delay::append_those_of(record, *delays, lists_all);
  settle_delays(delays, known);
}

void Summary::add(const RecordColumns& columns, Generation from) {
  from = std::max({from, block.first(), columns.first});
  const Generation to = std::min(block.last(), columns.first + (columns.size() - 1));
  if (to < from) return;
  RowSums sums(columns);
  columns.visit(
      from - columns.first, (to - columns.first) + 1,
      [&](std::size_t row, std::size_t end) {
        while (row < end) {
          const std::uint64_t offset = (columns.first + row) - block.first();
          const std::size_t stop =
              std::min(end, row + block.cell_size() - offset % block.cell_size());
          cells.at(offset / block.cell_size()).merge(sums.add(row, stop));
          row = stop;
        }
      },
      [&](const Record& record) { add(record); });
  sums.finish(tallies);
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
  if (!delays || !inner.delays) return delays.reset();
  const std::size_t known = delays->size();
  delays->insert(delays->end(), inner.delays->begin(), inner.delays->end());
  settle_delays(delays, known);
}

std::uint64_t Summary::covered() const {
  std::uint64_t count = 0;
  for (const Cell& cell : cells) count += cell.saved + cell.dropped;
  return count;
}

}  // namespace lastin
