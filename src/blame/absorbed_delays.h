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
  [[nodiscard]] bool is_ordinary(Nanos duration_ns, const Chain& chain) const;
  [[nodiscard]] bool is_out_of_turn(Nanos duration_ns) const;

  static constexpr std::size_t kKept = 64;
  std::array<float, kKept> ordinary_ns_{};  // The latest generations, less their causes,
  std::array<std::uint32_t, kKept>
      longest_ops_{};  // and the op that took most of each, if any did.
  std::size_t seen_ = 0;
};

}  // namespace lastin
