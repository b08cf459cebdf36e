// Interim totals (record/interim.h) travel as entries of their writer's log of totals, far beyond
// its end. A collector that does not know them ignores them there, and has none to give.
#pragma once

#include "record/interim.h"
#include "store/log/protocol.h"

namespace lastin {

inline constexpr Generation kFirstInterim{1ULL << 62};

inline Entry entry_of(InterimPiece piece) {
  return {EntryKind::totals, kFirstInterim + piece.slot, 1, std::move(piece.bytes)};
}
inline InterimPiece interim_in(Entry entry) {
  return {entry.first - kFirstInterim, std::move(entry.bytes)};
}

// It then has no others. A barrier's generations may have such numbers too.
inline bool is_interim(const Parcel& parcel) {
  return !parcel.entries.empty() && parcel.entries.front().kind == EntryKind::totals &&
         parcel.entries.front().first >= kFirstInterim;
}
// The reply has the last ones of the range, the last first.
inline bool is_interim(const Log& log, const ReadRange& range) {
  return range.from >= kFirstInterim && log.holds_totals();
}

}  // namespace lastin
