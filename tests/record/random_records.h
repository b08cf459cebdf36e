// Records with every field at random: often a repeat of an earlier value, sometimes an extreme.
#pragma once

#include <random>

#include "record/columns.h"

namespace lastin {

class RandomRecords {
 public:
  explicit RandomRecords(std::uint64_t seed) : random_(seed) {}

  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }

  std::vector<Record> batch(Generation first, std::size_t count) {
    std::vector<Record> records;
    records.reserve(count);
    for (std::size_t i = 0; i < count; ++i) records.push_back(record(first + i));
    return records;
  }

  // Each column of times is plain, in units, or rounded, and may have gaps.
  RecordColumns columns(Generation first, std::size_t rows) {
    RecordColumns made{.first = first, .previous_triggered_ns = any()};
    for (auto places = 1 + below(5); places > 0; --places) {
      Place& place = made.places.emplace_back(Place{label()});
      if (coin()) place.op_typical_ns = any();
      if (coin()) place.usual_ns = any();
    }
    made.triggered_ns = times(rows);
    made.margin_ns = times(rows);
    made.error_ns = times(rows);
    if (coin()) made.op_ns = times(rows);
    const bool tied = coin();
    const std::uint64_t walked_in_8 = coin() ? below(2) : below(9);
    for (std::size_t row = 0; row < rows; ++row) {
      made.ready_last.push_back(node());
      made.place.push_back(static_cast<std::uint32_t>(below(made.places.size())));
      if (tied) made.tie_ranges.push_back(static_cast<std::uint32_t>(below(3)));
      for (auto left = tied ? made.tie_ranges.back() : 0; left > 0; --left) {
        const auto [low, high] = std::minmax({raw(node()), raw(node())});
        made.ties.push_back({low, high});
      }
      if (below(8) < walked_in_8) made.walked.push_back(record(first + row));
    }
    return made;
  }

 private:
  std::vector<Nanos> times(std::size_t count) {
    const std::uint64_t unit = coin() ? 1 : 1ULL << below(64);
    const bool rounded = coin();
    const bool gaps = coin();
    std::vector<Nanos> made(count);
    for (Nanos& time_ns : made) {
      time_ns = static_cast<Nanos>(any<std::uint64_t>() * unit);
      if (rounded) time_ns = round_to_5_bits(time_ns & INT64_MAX);
      if (gaps && below(4) == 0) time_ns = kNoTime;
    }
    return made;
  }

  Cause cause() {
    Cause one{static_cast<CauseKind>(below(5)), node(), node(), label(), any(), any()};
    if (coin()) one.link = below(4);
    if (coin()) one.op_id = any<OpId>();
    if (below(2) == 1)
      one.scope = one.kind == CauseKind::message ? CauseScope::link : CauseScope::all;
    if (coin()) one.runs = any<std::uint32_t>();
    if (coin()) one.state = static_cast<ThreadState>(below(4));
    while (coin()) one.stack.push_back(label());
    return one;
  }

  bool coin() { return below(2) == 0; }
  template <class T = Nanos>
  T any() {
    if (below(3) != 0) last_ = below(8) == 0 ? ~0ULL << below(64) : random_() >> below(64);
    return static_cast<T>(last_);
  }
  NodeId node() { return static_cast<NodeId>(below(coin() ? 12 : kMaxNodes)); }
  Label label() {
    if (below(9) == 0) return {};
    std::string name(below(3), static_cast<char>(below(coin() ? 2 : 256)));
    if (coin()) name = std::string(below(3) * 140, 'a') + name + std::string(below(3) * 140, 'a');
    return Label(name, coin() ? "" : std::string(below(2) * 300, 'x') + std::to_string(below(20)));
  }

  Link link() {
    Link one{node(), label(), any<OpId>(), any()};
    if (coin()) one.typical_ns = any();
    one.unusual = coin();
    one.delayed_by = static_cast<DelayedBy>(below(7));
    one.wait_ns = any();
    if (coin()) one.crossed = Crossing{label(), any<Generation>()};
    while (below(4) == 0) {
      one.stalls.push_back({static_cast<CauseKind>(below(5)), node(), node(), any(), any()});
    }
    return one;
  }

  Chain chain(const std::vector<Chain>& earlier) {
    Chain path;
    while (below(4) != 0) path.links.push_back(link());
    if (!earlier.empty() && coin()) {
      const auto& other = earlier[below(earlier.size())].links;
      path.links.insert(path.links.end(), other.begin() + std::ptrdiff_t(below(other.size() + 1)),
                        other.end());
    }
    if (coin()) path.continues_in = any<Generation>();
    if (coin()) path.fold = Fold{any<std::uint64_t>(), any()};
    return path;
  }

  Record record(Generation generation) {
    Record one{generation, any(), any()};
    if (coin()) one.usual_ns = any();
    if (coin()) {
      one.waited_on = WaitedOn{node(), label(), any<OpId>(), any<EventId>(), any(), node(), any()};
    }
    one.ready_last = node();
    for (auto ties = below(3) * below(9); ties > 0; --ties) one.ties.add(node());
    one.error_ns = any();
    if (coin()) one.margin_ns = any();
    if (coin()) one.mean_wait_ns = any();
    if (coin()) one.cause = cause();
    while (one.cause && coin()) one.other_causes.push_back(cause());
    for (auto chains = below(7); chains > 0; --chains) one.chains.push_back(chain(one.chains));
    return one;
  }

  std::mt19937_64 random_;
  std::uint64_t last_ = 0;
};

}  // namespace lastin
