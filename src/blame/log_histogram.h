// A histogram of durations on a logarithmic scale, and the baseline that it gives.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace lastin {

// What is typical of some duration.
struct Baseline {
  Nanos median_ns = 0;
  Nanos spread_ns = 0;  // The median absolute deviation.
  bool split = false;   // About half the runs are far slower, and these figures are of the rest.

  // The longest duration that is ordinary jitter, if an excess up to `floor_ns` always is.
  [[nodiscard]] Nanos limit_ns(Nanos floor_ns) const;
  // The same for an op, whose floor is 2% of the median and at least 20 us.
  [[nodiscard]] Nanos limit_ns() const;
  [[nodiscard]] bool unusual(Nanos duration_ns) const { return duration_ns > limit_ns(); }
};

// 260 bytes, trivially copyable, and empty if all zeros. Only occupied buckets are kept, and they
// are 0.4% wide at most. When all slots are taken, the two neighbours whose merger moves the least
// weight the least far become one, so resolution stays where the runs are, whatever the outliers.
class LogHistogram {
 public:
  // Fewer runs than this say too little about jitter for a baseline to be trusted.
  static constexpr std::uint64_t kMinRuns = 20;

  // A negative duration counts as zero. Weights are floats: halve before a million single adds.
  void add(Nanos duration_ns, std::uint64_t runs = 1);
  void merge(const LogHistogram& other);
  // Ages it: what has been added counts half from now on.
  void halve();

  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::uint64_t runs() const;
  // The duration with that share of the runs below it. These give zeros if it is empty.
  [[nodiscard]] Nanos quantile_ns(double share) const;
  [[nodiscard]] Nanos median_ns() const { return quantile_ns(0.5); }
  // That of the run with so many shorter ones.
  [[nodiscard]] Nanos nth_ns(std::uint64_t place) const;
  // When half the runs are far slower than the rest, as with one slow node of two, the median could
  // fall on either side of the gap, so the quick half is taken. `previous` steadies that choice.
  [[nodiscard]] Baseline baseline(const Baseline& previous = {}) const;

  void encode(ByteWriter& out) const;
  static LogHistogram decode(ByteReader& in);  // Throws Malformed.

 private:
  static constexpr std::uint32_t kSlots = 32;

  void insert(std::int32_t position, float weight);
  void merge_cheapest_pair();
  [[nodiscard]] double total_weight() const;
  [[nodiscard]] Baseline baseline_at(double share) const;

  // Ascending. A position is the bits of the duration as a float, which grow with its logarithm.
  // Those of free slots are zero.
  std::array<std::int32_t, kSlots> positions_{};
  std::array<float, kSlots> weights_{};
  std::uint32_t size_ = 0;
};

}  // namespace lastin
