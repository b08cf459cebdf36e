// An op that was delayed on a side branch catches up later, and its path can then become the
// barrier's without costing it anything: it hands over a worker, or ends just after the others.
// This takes such a delay out of a record's causes.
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

  // From the arrival back, up to that sum.
  static Work work_of(const Chain& chain, Nanos most_ns);
  [[nodiscard]] bool is_ordinary(Nanos duration_ns, const Chain& chain) const;
  [[nodiscard]] bool is_out_of_turn(Nanos duration_ns) const;

  static constexpr std::size_t kKept = 64;
  std::array<float, kKept> ordinary_ns_{};  // The latest generations, less their causes,
  std::array<std::array<std::uint8_t, kOpGroups>, kKept> shares_{};  // and their work's shares.
  std::size_t seen_ = 0;
};

}  // namespace lastin
