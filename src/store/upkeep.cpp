#include "store/upkeep.h"

#include "record/batch.h"

namespace lastin {
namespace {

constexpr std::size_t kSummaryBlocksAStep = 16;
// About 5 MB a second, so that an application on the same machine does not feel it.
constexpr std::size_t kScrubBytesAStep = 256U << 10;
constexpr Nanos kScrubPause = 50 * kMilli;
constexpr Nanos kBetweenScrubs = 24 * 3600 * kSecond;

bool ends_parent(Block block) {
  return block.level + 1 < kSummaryLevels && block.parent().last() == block.last();
}

}  // namespace

Upkeep::Upkeep(Holdings& holdings, LocalTime now) : holdings_(holdings), scrub_due_(now) {}

LocalTime Upkeep::due() const { return holdings_.has_chores() ? LocalTime{0} : scrub_due_; }

void Upkeep::scrub_again(const Replica& replica, Generation from, LocalTime now) {
  auto& range = to_scrub_.try_emplace(replica.log.id, from, from).first->second;
  range = {std::min(range.first, from), replica.extent.end};
  scrub_due_ = std::min(scrub_due_, now);
}

bool Upkeep::step(LocalTime now, Damage& damage) {
  const bool wrote = now >= scrub_due_ && scrub_some(now, damage);
  const bool erased = holdings_.erase_some();
  return summarise_some(now, damage) || erased || wrote;
}

// Logs take turns, so that a busy one does not hold back the others' summaries.
bool Upkeep::summarise_some(LocalTime now, Damage& damage) {
  const std::set<LogId>& logs = holdings_.unsummarised();
  std::size_t blocks = 0;
  for (std::size_t turn = 0; turn < logs.size() && blocks < kSummaryBlocksAStep; ++turn) {
    const auto next = logs.upper_bound(summarised_last_);
    summarised_last_ = next != logs.end() ? *next : *logs.begin();
    const Replica& replica = *holdings_.find(summarised_last_);
    Block block = Block::holding(replica.summarised_to, 0);
    for (; block.last() < replica.extent.generations_end() && blocks < kSummaryBlocksAStep;
         ++block.index, ++blocks) {
      if (!summarise(replica, block, damage)) scrub_again(replica, replica.log.info.first, now);
    }
    holdings_.stage_summarised(replica.log.id, block.first());
  }
  return blocks > 0;
}

bool Upkeep::summarise(const Replica& replica, Block block, Damage& damage) try {
  Archive archive = holdings_.archive();
  const LogId log = replica.log.id;
  Summary summary(block);
  for (Generation from = block.first(); from <= block.last();) {
    const Slice slice = archive.read(replica, from, block.last() + 1);
    if (slice.damaged_at) {
      damage.add(log, *slice.damaged_at);
      return false;
    }
    for (const Entry& entry : slice.entries) {
      from = entry.end();
      if (entry.kind == EntryKind::dropped) {
        summary.add_dropped(entry.first, entry.first + (entry.count - 1));
      } else if (entry.kind == EntryKind::batch) {
        for (const Record& record : decode_batch(entry.bytes)) summary.add(record);
      }
    }
  }
  archive.put(log, summary);

  for (; ends_parent(block); block = block.parent()) {
    Summary parent(block.parent());
    for (std::uint64_t which = 0; which < kBlockChildren; ++which) {
      const Block child = parent.block.child(which);
      if (child.last() < replica.log.info.first) continue;
      const std::optional<std::string> bytes = archive.summary(log, child);
      if (!bytes) return false;
      parent.merge(Summary::decode(*bytes));
    }
    archive.put(log, parent);
  }
  return true;
} catch (const Malformed&) {
  // A batch from a newer writer is kept all the same. Readers do without its summary.
  return true;
}

bool Upkeep::has_summaries(LogId log, Block block) {
  for (; holdings_.archive().summary(log, block); block = block.parent()) {
    if (!ends_parent(block)) return true;
  }
  return false;
}

bool Upkeep::scrub_some(LocalTime now, Damage& damage) {
  constexpr std::size_t kLeastBytesABlock = 1024;
  scrub_due_ = now + kScrubPause;
  if (now >= next_pass_) {
    holdings_.mend_catalogue();
    for (const auto& [id, replica] : holdings_.replicas()) {
      to_scrub_[id] = {replica.log.info.first, replica.extent.end};
    }
    next_pass_ = LocalTime::never();
  }
  bool wrote = false;
  for (std::size_t budget = kScrubBytesAStep; budget > 0 && !to_scrub_.empty();) {
    auto& [id, range] = *to_scrub_.begin();
    auto& [from, end] = range;
    const Replica* replica = holdings_.find(id);
    end = std::min(end, replica != nullptr ? replica->extent.end : from);
    if (from >= end) {
      to_scrub_.erase(to_scrub_.begin());
      continue;
    }
    const Block block = Block::holding(from, 0);
    const Generation block_end = end <= block.last() ? end : block.last() + 1;
    const Slice slice = holdings_.archive().read(*replica, from, block_end, budget);
    budget -= std::min(budget, kLeastBytesABlock);
    // A repair covers the rest of its block.
    if (slice.damaged_at) damage.add(id, *slice.damaged_at);
    from = slice.damaged_at ? block_end : std::min(block_end, slice.entries.back().end());
    if (from == block_end && block.last() < replica->summarised_to && !has_summaries(id, block)) {
      summarise(*replica, block, damage);
      wrote = true;
    }
  }
  if (to_scrub_.empty()) scrub_due_ = next_pass_ = std::min(next_pass_, now + kBetweenScrubs);
  return wrote;
}

}  // namespace lastin
