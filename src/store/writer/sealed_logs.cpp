#include "store/writer/sealed_logs.h"

#include "store/log/codec.h"

namespace lastin {

auto fields(codec::Is<LogTail> auto& v) {
  return std::tie(v.log, v.oldest, v.entries, v.end.generation, v.end.triggered_ns, v.closed);
}

SealedLogs::SealedLogs(RedoLog& redo) : redo_(&redo) {
  const std::string bytes = redo.contents();
  for (ByteReader in(bytes); !in.done();) {
    LogTail change;
    codec::get(in, change);
    apply(std::move(change));
  }
}

// A change is a tail that lists only its new entries.
void SealedLogs::apply(LogTail change) {
  LogTail& tail = tails_[change.log.id.barrier];
  const auto needed = std::ranges::upper_bound(tail.entries, change.oldest, {}, &Entry::end);
  tail.entries.erase(tail.entries.begin(), needed);
  tail.entries.insert(tail.entries.end(), std::move_iterator(change.entries.begin()),
                      std::move_iterator(change.entries.end()));
  change.entries = std::move(tail.entries);
  tail = std::move(change);
}

void SealedLogs::note(const Outbox& outbox) {
  const auto known = tails_.find(outbox.log().id.barrier);
  const bool is_new = known == tails_.end();
  if (!is_new && known->second.end.generation == outbox.sealed()) return;
  LogTail change = outbox.tail(is_new ? Generation{} : known->second.end.generation);
  changes_.bytes(codec::encode(change));
  apply(std::move(change));
}

void SealedLogs::commit() {
  if (changes_.size() == 0) return;
  redo_->write(changes_.view(), [&] {
    ByteWriter all;
    for (const auto& [barrier, tail] : tails_) codec::put(all, tail);
    return all.str();
  });
  changes_.clear();
}

std::map<BarrierId, LogEnd> log_ends_in(RedoLog& redo) {
  const SealedLogs logs(redo);
  std::map<BarrierId, LogEnd> ends;
  for (const auto& [barrier, tail] : logs.tails()) ends[barrier] = tail.end;
  return ends;
}

}  // namespace lastin
