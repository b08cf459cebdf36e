#include "query/steps/step_index.h"

#include "query/read/sweep.h"

namespace lastin::query {

Summary& StepIndex::draft(Block block) { return drafts_.try_emplace(block, block).first->second; }

StepIndex::Sums StepIndex::sum_up(std::span<const CutPart> parts, Span wanted) {
  Sums sums{wanted.end};
  for (const CutPart& part : parts) {
    if (!part.dropped.empty()) continue;
    for (Span rest = wanted.within({part.steps.first, part.steps.end}); !rest.empty();) {
      const Block block = Block::holding(rest.from, 0);
      if (sums.summaries.empty() || sums.summaries.back().block != block)
        sums.summaries.emplace_back(block).lists_all = true;
      sums.summaries.back().add(part.saved, rest.from);
      rest.from = span_of(block).end;
    }
    for (const Record& step : part.saved.walked) {
      step.each_cause([&](const Cause& cause) {
        if (cause.file.percent > 0) sums.with_files.insert(Block::holding(step.generation, 0));
      });
    }
  }
  return sums;
}

void StepIndex::add(Sums sums) {
  for (Summary& summary : sums.summaries) {
    const Block block = summary.block;
    if (drafts_.contains(block)) {
      drafts_.at(block).merge(summary);
    } else {
      drafts_.emplace(block, std::move(summary));
    }
  }
  with_files_.merge(sums.with_files);
  end_ = sums.end;
  // The lowest level comes first, and adds to drafts that come later.
  for (auto one = drafts_.begin(); one != drafts_.end();) {
    const bool is_complete = one->first.last() < end_;
    if (is_complete) finish(std::move(one->second));
    one = is_complete ? drafts_.erase(one) : std::next(one);
  }
}

// Numbers may jump by billions, so dropped steps are not added one block at a time, but are those
// that were not saved.
void StepIndex::finish(Summary summary) {
  if (summary.block.level < kTopLevel) draft(summary.block.parent()).merge(summary);
  std::uint64_t saved = 0;
  for (std::size_t index = 0; Cell & cell : summary.cells) {
    saved += cell.saved;
    cell.dropped = span_of(summary.block, index++).within({first_, end_}).size() - cell.saved;
  }
  if (saved >= kBlockCells) finished_.emplace(summary.block, summary.encode());
}

bool StepIndex::may_have_files(Block block) const {
  const auto next = with_files_.lower_bound(Block::holding(block.first(), 0));
  return block.last() >= end_ || (next != with_files_.end() && next->first() <= block.last());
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
  out.varint(with_files_.size());
  for (const Block block : with_files_) out.varint(block.index);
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
  for (std::size_t left = in.count(); left > 0; --left) index.with_files_.insert({0, in.varint()});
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
