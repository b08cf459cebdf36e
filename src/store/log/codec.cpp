#include "store/log/codec.h"

#include <algorithm>

#include "record/batch.h"

namespace lastin {

void check(const Entry& entry) {
  const std::uint64_t most = entry.kind == EntryKind::batch     ? kMaxBatchRecords
                             : entry.kind == EntryKind::dropped ? kMaxEntryGenerations
                             : entry.kind <= EntryKind::totals  ? 1
                                                                : 0;
  if (entry.count == 0 || entry.count > most || entry.end() < entry.first) {
    throw Malformed("an entry's kind or length is out of range");
  }
}

void check(const Log& log) {
  Replicas sorted = log.replicas;
  std::ranges::sort(sorted);
  if (raw(sorted.back()) >= kMaxSlots || std::ranges::adjacent_find(sorted) != sorted.end()) {
    throw Malformed("a log does not have three different replicas");
  }
}

void check(const Block& block) {
  if (block.level >= kSummaryLevels) throw Malformed("a summary's level is out of range");
}

}  // namespace lastin
