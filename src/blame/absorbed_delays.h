// An op that was delayed on a side branch catches up later, and its path can then become the
// barrier's without costing it anything: it hands over a worker, or ends just after the others.
// An op that keeps a worker may likewise hold up only ops with time to spare. This takes such
// delays out of a record's causes.
#pragma once

#include <array>

#include "blame/cause.h"

namespace lastin {

class AbsorbedDelays {
 public:
  // For each saved record in turn.
  void remove_from(Record& record, const CommonExcess& common);

 private:
  static constexpr std::size_t kOpGroups = 16;
  using Work = std::array<float, kOpGroups>;  // Typical time, by a hash of the op.
  // How long the next generation should take, by the cycle that best fits the latest.
  struct Turn {
    float expected_ns = 0;
    float doubt_ns = 0;
  };

  // From the arrival back, up to that sum.
  static Work work_of(const Chain& chain, Nanos most_ns);
  [[nodiscard]] bool is_ordinary(Nanos duration_ns, const Chain& chain) const;
  [[nodiscard]] Turn next_turn() const;
  [[nodiscard]] bool has_cost_nothing(Nanos excess_ns, const Record& record) const;

  static constexpr std::size_t kKept = 64;
  std::array<float, kKept> ordinary_ns_{};  // The latest generations, less their causes,
  std::array<std::array<std::uint8_t, kOpGroups>, kKept> shares_{};  // and their work's shares.
  std::size_t seen_ = 0;
  Nanos pace_ns_ = 0;  // A moving average of whole generations.
};

}  // namespace lastin
