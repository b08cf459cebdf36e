#include "store/collector/summariser.h"

#include "record/batch.h"
#include "record/batch_builder.h"

namespace lastin {
namespace {

constexpr std::int64_t kWorkARecord = 48;
constexpr std::size_t kReadAheadBytes = 64U << 10;
constexpr std::size_t kMostMadeBytes = 64U << 10;

bool ends_parent(Block block) {
  return block.level + 1 < kSummaryLevels && block.parent().last() == block.last();
}

bool lies_in_long_gap(Block block, const Entry& entry) {
  return is_long_gap(entry) && entry.first <= block.first() && entry.end() > block.last();
}

}  // namespace

bool is_large(const Entry& entry) {
  return entry.kind == EntryKind::batch && entry.count > kBatchRecords;
}

bool is_long_gap(const Entry& entry) {
  return entry.kind == EntryKind::dropped && entry.count >= Block::size_at(1);
}

bool Summariser::has_written(Archive archive, LogId log, Block block, const Entry& entry) {
  if (lies_in_long_gap(block, entry)) return true;
  if (!is_large(entry) && !archive.summary(log, block)) return false;
  while (ends_parent(block)) {
    block = block.parent();
    if (!archive.summary(log, block)) return false;
  }
  return true;
}

bool Summariser::lags(const Replica& replica) const {
  const std::uint64_t behind = std::max(replica.extent.end, block_.last()) - block_.last();
  const bool by_parents = draft_ ? draft_->block.level > 0 : ends_parent(block_);
  return behind > 4 * Block::size_at(by_parents ? 2 : 0);
}

bool Summariser::step(Archive archive, const Replica& replica, std::int64_t work) {
  while (!finished_ && work > 0) {
    try {
      if (!draft_) {
        // If the blocks before it were passed over, so is this one.
        const bool passed_over = ends_parent(block_) && block_.first() > replica.log.info.first &&
                                 !summary_of(archive, {0, block_.index - 1});
        begin(passed_over ? block_.parent() : block_, replica);
      } else if (drafted_to_ > draft_->block.last()) {
        made_bytes_ += (made_[draft_->block] = draft_->encode()).size();
        end_block(replica);
        work -= kSummaryWorkAStep / 8;
      } else if (!merge_child(archive, replica, work)) {
        add_entry(archive, replica, work);
      }
    } catch (const Malformed&) {
      // A batch from a newer writer is kept all the same. Readers do without its summary.
      end_level_0(replica);
      work -= kSummaryWorkAStep;
    }
  }
  if (!finished_) return false;
  for (const auto& [block, bytes] : made_) archive.put(log_, {block, bytes});
  return true;
}

std::optional<std::string> Summariser::summary_of(Archive& archive, Block block) const {
  const auto found = made_.find(block);
  return found != made_.end() ? found->second : archive.summary(log_, block);
}

void Summariser::begin(Block block, const Replica& replica) {
  draft_.emplace(block);
  drafted_to_ = std::max(block.first(), replica.log.info.first);
  ahead_.clear();
}

void Summariser::end_block(const Replica& replica) {
  ends_parent(draft_->block) ? begin(draft_->block.parent(), replica) : end_level_0(replica);
}

void Summariser::end_level_0(const Replica& replica) {
  draft_.reset();
  ++block_.index;
  if (large_batches_) block_ = block_.parent().child(kBlockChildren - 1);
  finished_ = damaged_at_ || made_bytes_ >= kMostMadeBytes ||
              block_.last() >= std::min(end_, replica.extent.generations_end());
}

bool Summariser::merge_child(Archive& archive, const Replica& replica, std::int64_t& work) {
  if (draft_->block.level == 0) return false;
  const Block child = Block::holding(drafted_to_, draft_->block.level - 1);
  if (drafted_to_ != std::max(child.first(), replica.log.info.first)) return false;
  const std::optional<std::string> bytes = summary_of(archive, child);
  if (!bytes) return false;
  draft_->merge(Summary::decode(*bytes));
  drafted_to_ = child.last() + 1;
  ahead_.clear();
  work -= static_cast<std::int64_t>(bytes->size());
  return true;
}

void Summariser::add_entry(Archive& archive, const Replica& replica, std::int64_t& work) {
  const Block block = draft_->block;
  if (ahead_.empty()) {
    std::size_t budget_bytes = kReadAheadBytes;
    Slice slice = archive.read(replica, drafted_to_, block.last() + 1, budget_bytes);
    damaged_at_ = slice.damaged_at;
    if (damaged_at_ || slice.entries.empty()) return end_level_0(replica);
    std::ranges::move(slice.entries, std::back_inserter(ahead_));
  }
  const Entry entry = std::move(ahead_.front());
  ahead_.pop_front();
  large_batches_ = is_large(entry);
  if (large_batches_ && block.level == 0 && draft_->covered() == 0) return end_block(replica);
  if (block.level == 0 && lies_in_long_gap(block, entry)) {
    block_.index = Block::holding(entry.end(), 0).index - 1;
    --work;
    return end_level_0(replica);
  }
  if (entry.kind == EntryKind::dropped) {
    draft_->add_dropped(drafted_to_, entry.first + (entry.count - 1));
  } else if (entry.kind == EntryKind::batch) {
    const RecordColumns columns = decode_columns(entry.bytes, Detail::for_summary);
    draft_->add(columns, drafted_to_);
    work -= static_cast<std::int64_t>(columns.size() + kWorkARecord * columns.walked.size());
  }
  drafted_to_ = entry.end();
  --work;
}

}  // namespace lastin
