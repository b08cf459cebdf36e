// What a writer leaves for its successor: where each of its logs ends, and the entries that may not
// be on two collectors yet. An entry is written here before it is sent to anyone. So a successor
// sends the same bytes again, and is free to decide only what comes after them.
#pragma once

#include <map>

#include "base/redo_log.h"
#include "store/writer/outbox.h"

namespace lastin {

class SealedLogs {
 public:
  // With what `redo` holds, which must outlive this.
  explicit SealedLogs(RedoLog& redo);

  [[nodiscard]] const std::map<BarrierId, LogTail>& tails() const { return tails_; }
  // Takes in what the outbox has sealed and released since the last call.
  void note(const Outbox& outbox);
  // Call this before any of that is sent.
  void commit();

 private:
  void apply(LogTail change);

  RedoLog* redo_;
  std::map<BarrierId, LogTail> tails_;
  ByteWriter changes_;
};

std::map<BarrierId, LogEnd> log_ends_in(RedoLog& redo);

}  // namespace lastin
