#include "query/steps/step_index.h"

#include "query/read/sweep.h"

namespace lastin::query {

Summary& StepIndex::draft(Block block) { return drafts_.try_emplace(block, block).first->second; }

bool StepIndex::add(const Entry& entry, Generation limit) {
  constexpr std::size_t kMostSumming = 8;
  const auto sum = [](Block block, const std::vector<Entry>& batches) {
    Summary summary(block);
    summary.lists_all = true;
    for (const Entry& batch : batches)
      summary.add(decode_entry(batch, Detail::with_chains), std::max(batch.first, block.first()));
    return summary;
  };
  limit = std::min(limit, entry.end());
  bool completes = false;
  for (given_ = std::max(given_, end_); given_ < limit;) {
    const Block block = Block::holding(given_, 0);
    if (entry.kind == EntryKind::batch) batches_.push_back(entry);
    given_ = batches_.empty() ? limit : std::min(limit, span_of(block).end);
    if (batches_.empty() || given_ <= block.last()) break;
    if (summing_.size() == kMostSumming) take_summed();
    // The default policy does without a thread if it can have none.
    summing_.push_back(std::async(sum, block, batches_));
    batches_.clear();
    completes = true;
  }
  return completes;
}

void StepIndex::take_summed() {
  Summary summary = summing_.front().get();
  summing_.pop_front();
  const Block block = summary.block;
  drafts_.emplace(block, std::move(summary));
  end_ = span_of(block).end;
  finish_blocks();
}

void StepIndex::settle() {
  while (!summing_.empty()) take_summed();
  batches_.clear();
  given_ = end_ = std::max(end_, Block::holding(given_, 0).first());
  finish_blocks();
}

// The lowest level comes first. Numbers may jump by billions, so dropped steps are not added one
// block at a time, but are those that were not saved.
void StepIndex::finish_blocks() {
  while (!drafts_.empty() && drafts_.begin()->first.last() < end_) {
    Summary summary = std::move(drafts_.extract(drafts_.begin()).mapped());
    if (summary.block.level < kTopLevel) draft(summary.block.parent()).merge(summary);
    std::uint64_t saved = 0;
    for (std::size_t index = 0; Cell & cell : summary.cells) {
      saved += cell.saved;
      cell.dropped = span_of(summary.block, index++).within({first_, end_}).size() - cell.saved;
    }
    if (saved >= kBlockCells) finished_.emplace(summary.block, summary.encode());
  }
}

std::vector<StoredSummary> StepIndex::summaries(Block first, std::uint64_t count) const {
  std::vector<StoredSummary> found;
  const auto end = finished_.lower_bound({first.level, first.index + count});
  for (auto one = finished_.lower_bound(first); one != end; ++one)
    found.push_back({one->first, one->second});
  return found;
}

std::string StepIndex::encode() const {
  ByteWriter out;
  out.id(first_);
  out.id(end_);
  out.varint(drafts_.size());
  for (const auto& [block, summary] : drafts_) out.text(summary.encode());
  for (const auto& [block, bytes] : finished_) {
    out.u8(block.level);
    out.varint(block.index);
    out.text(bytes);
  }
  return out.str();
}

StepIndex StepIndex::decode(std::string_view bytes) {
  ByteReader in(bytes);
  StepIndex index(in.id<Generation>());
  index.end_ = in.id<Generation>();
  for (std::size_t left = in.count(); left > 0; --left) {
    const Summary summary = Summary::decode(in.text());
    index.drafts_.emplace(summary.block, summary);
  }
  while (!in.done()) {
    const Block block{in.u8(), in.varint()};
    index.finished_.emplace(block, in.text());
  }
  return index;
}

}  // namespace lastin::query
