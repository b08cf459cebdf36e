// The places where a collector's entries cannot be read, and what becomes of them.
#pragma once

#include "store/collector/replica_index.h"

namespace lastin {

// A generation whose entry cannot be read.
using Spot = std::pair<LogId, Generation>;

class Damage {
 public:
  void add(LogId log, Generation at);
  [[nodiscard]] const std::set<Spot>& spots() const { return spots_; }
  [[nodiscard]] std::optional<Generation> first_in(LogId log) const;
  // Forgets the spots in [from, end), and gives the first of them.
  std::optional<Generation> forget(LogId log, Generation from, Generation end);
  void forget_deleted(const ReplicaIndex& index);

  // Notes how far a peer's replica goes. If neither peer has the log's first damaged entry, then
  // it was never saved and cannot be repaired, and this gives the extent that ends before it.
  // A peer with a problem may have had the entry, and so does not count. Nor does one that has not
  // caught up from here since it started, since its disk may be old.
  std::optional<Extent> hopeless(const Reply& reply, const Slice& theirs);
  // Notes that a peer cannot read an entry, and gives a bit for each that has said so of that one.
  std::uint64_t note_unreadable(Slot peer, Spot spot);
  // Notes that a peer has another version of the entry that ends there. True once both have.
  bool note_contradicted(Slot peer, Spot end);

 private:
  // For each log a generation, and a bit for each peer that has said the same of it.
  using Reports = std::map<LogId, std::pair<Generation, std::uint64_t>>;
  static std::uint64_t add_report(Reports& reports, Slot peer, Spot spot);

  std::set<Spot> spots_;
  std::map<LogId, std::map<Slot, Extent>> peers_;
  Reports unreadable_;
  Reports contradicted_;
};

}  // namespace lastin
