// The time of one rank's stretches, summed by op until it is spent on a path. A loop comes to the
// same few ops again and again, and finding a path's share costs more than reading the stretch.
#pragma once

#include <array>
#include <bit>

#include "agent/timelines/ranks.h"
#include "agent/walk/path.h"

namespace lastin::agent {

class PendingShares {
 public:
  PendingShares(Path& path, Rank& rank) : path_(path), rank_(rank) {}

  // One run of the op, or of the call that ends it, which must be about messages.
  void add(timeline::OpIndex op, bool call, Nanos length_ns) {
    const std::size_t place = (2U * op + (call ? 1 : 0)) % kPlaces;
    Sum& sum = sums_[place];
    const bool used = (used_ >> place & 1) != 0;
    if (used && sum.op == op) return ++sum.runs, void(sum.time_ns += length_ns);
    if (used) spend(place);
    used_ |= 1U << place;
    sum = {length_ns, 1, op};
  }
  // Before anything is charged, and before the path is folded.
  void spend() {
    for (; used_ != 0; used_ &= used_ - 1) spend(static_cast<std::size_t>(std::countr_zero(used_)));
  }

 private:
  static constexpr std::size_t kPlaces = 32;
  struct Sum {
    Nanos time_ns = 0;
    std::uint32_t runs = 0;
    timeline::OpIndex op = 0;
  };

  void spend(std::size_t place) {
    const Sum& sum = sums_[place];
    const OpKind& kind = *rank_.op(sum.op).kind;
    const bool call = place % 2 == 1;
    path_.spend(call ? PathKind::message : PathKind::op, rank_.id(), call ? kind.call : kind.work,
                sum.time_ns, sum.runs);
  }

  Path& path_;
  Rank& rank_;
  std::uint32_t used_ = 0;  // A bit for each place.
  std::array<Sum, kPlaces> sums_;
};

}  // namespace lastin::agent
