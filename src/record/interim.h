// Interim totals say what nodes have done in a window of totals (totals.h) that is still open, so
// that a killed run loses only its last moments. Windows grow to over an hour, and a log would keep
// every version for good. So these are no entries: each replaces the last in its slot, and all are
// erased once the window has ended. They have no quorum, and are only ever added to what is saved.
#pragma once

#include <string>

#include "base/ids.h"

namespace lastin {

// `sums` have one row for each node. A snapshot of all ops does not take the slots of the one
// before it, which readers use until it is whole. A successor does not know whose turn it is.
enum class InterimKind : std::uint8_t { sums, even_ops, odd_ops, successors_ops };
inline constexpr std::uint64_t kInterimKinds = 4;

// For a piece whose lowest node is `first`.
constexpr std::uint64_t interim_slot(NodeId first, InterimKind kind) {
  return raw(first) * kInterimKinds + raw(kind);
}
constexpr InterimKind kind_of_interim(std::uint64_t slot) {
  return static_cast<InterimKind>(slot % kInterimKinds);
}

// All hosts take a snapshot of their ops at one time, and take turns over this long to send it.
inline constexpr Nanos kInterimSpreadNs = 10 * kSecond;

struct InterimPiece {
  std::uint64_t slot = 0;
  std::string bytes;  // From encode_interim_totals(). None erase the slot.
  auto operator<=>(const InterimPiece&) const = default;
};

}  // namespace lastin
