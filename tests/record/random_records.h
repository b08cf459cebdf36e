// Records with every field at random: often a repeat of an earlier value, sometimes an extreme.
#pragma once

#include <random>

#include "record/record.h"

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

 private:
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
      one.stalls.push_back({static_cast<CauseKind>(below(3)), node(), node(), any(), any()});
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
    if (coin()) {
      one.cause = Cause{static_cast<CauseKind>(below(3)), node(), node(), label(), any(), any()};
      if (coin()) one.cause->link = below(4);
    }
    for (auto chains = below(7); chains > 0; --chains) one.chains.push_back(chain(one.chains));
    return one;
  }

  std::mt19937_64 random_;
  std::uint64_t last_ = 0;
};

}  // namespace lastin
