// Small weighted samples of durations, which merge up a tree, and the robust figures they give.
#pragma once

#include <cstdint>
#include <random>
#include <vector>

#include "record/bytes.h"

namespace lastin {

using Random = std::minstd_rand;

struct Figure {
  Nanos median_ns = 0;
  Nanos spread_ns = 0;  // The median distance from the median.
};

// Stands for any number of runs with a bounded number of durations.
class Sample {
 public:
  // `durations_ns` stand for `runs` runs, in equal shares.
  void add(const std::vector<Nanos>& durations_ns, std::uint64_t runs, Random& random);
  // `count` durations, evenly spaced by weight.
  [[nodiscard]] std::vector<Nanos> draw(std::size_t count, Random& random);
  [[nodiscard]] std::uint64_t runs() const { return runs_; }

  void encode(Random& random, ByteWriter& out);
  void add_encoded(ByteReader& in, Random& random);

 private:
  std::vector<std::pair<Nanos, double>> weighted_;
  std::uint64_t runs_ = 0;
};

// An op's recent runs over all nodes. Older reports fade as new ones come.
class Reservoir {
 public:
  static constexpr std::uint64_t kMinRuns = 20;

  void add(Sample sample, Random& random);
  [[nodiscard]] bool enough() const { return runs_ >= kMinRuns; }
  [[nodiscard]] Figure figure();

 private:
  std::vector<Nanos> durations_ns_;
  std::uint64_t runs_ = 0;
  double weight_ = 0;
  bool split_ = false;
};

}  // namespace lastin
