// What a writer leaves for its successor: where each of its logs ends, and the entries that may not
// be on two collectors yet. An entry is written here before it is sent to anyone. So a successor
// sends the same bytes again, and is free to decide only what comes after them.
#pragma once

#include <map>

#include "base/redo_log.h"
#include "store/writer/outbox.h"

namespace lastin {

// How far the totals of some nodes go.
struct TotalsEnd {
  NodeSet nodes;
  Nanos time_ns = 0;
};

class SealedLogs {
 public:
  // With what `redo` holds, which must outlive this.
  explicit SealedLogs(RedoLog& redo);

  [[nodiscard]] const std::map<BarrierId, LogTail>& tails() const { return tails_; }
  // Takes in what the outbox has sealed and released since the last call.
  void note(const Outbox& outbox, bool placed);
  // False for a window of nodes' totals that has been taken before. Each must come in the same
  // pieces again, and each node's in order.
  bool take_once(const TotalsWindow& window);
  // Call this before any of that is sent. If the redo log has no room, it stays as it was until
  // fewer entries are waiting, which takes sending them. A successor that comes meanwhile sends
  // other bytes, and the collectors refuse those.
  void commit();

 private:
  void apply(LogTail change);
  void apply(const TotalsEnd& change);
  [[nodiscard]] std::string encode_all() const;
  [[nodiscard]] std::size_t entry_bytes() const;

  RedoLog* redo_;
  std::map<BarrierId, LogTail> tails_;
  std::map<NodeId, Nanos> totals_ends_ns_;
  ByteWriter changes_;
  std::optional<std::size_t> retry_at_bytes_;  // Of entries, while the redo log lacks changes.
};

std::map<BarrierId, LogEnd> log_ends_in(RedoLog& redo);

}  // namespace lastin
