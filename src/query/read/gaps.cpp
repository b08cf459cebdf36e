#include "query/read/gaps.h"

#include "query/read/sweep.h"

namespace lastin::query {
namespace {

class GapSearch {
 public:
  GapSearch(Reader& reader, const Progress& progress, std::size_t most)
      : reader_(reader), progress_(progress), most_(most), at_(progress.log.info.first) {}

  std::vector<Gap> run() && {
    search_to(progress_.end, kTopLevel);
    gaps_.resize(std::min(gaps_.size(), most_));
    return std::move(gaps_);
  }

 private:
  // Only the start of another shows that the last gap is whole.
  [[nodiscard]] bool done() const { return found_ >= progress_.dropped || gaps_.size() > most_; }

  void search_to(Generation end, int level) {
    while (at_ < end && !done()) {
      const Block block = Block::holding(at_, static_cast<std::uint8_t>(level));
      const Generation block_end = block.last() < end ? block.last() + 1 : end;
      const Span suspect = around_drops_in(block).within({at_, block_end});
      if (!suspect.empty()) {
        at_ = suspect.from;
        level > 0 ? search_to(suspect.end, level - 1) : read_to(suspect.end);
      }
      at_ = std::max(at_, block_end);
    }
  }

  // From the first of its cells that has drops to the last. All of it, if it has no summary.
  Span around_drops_in(Block block) {
    if (block.last() >= progress_.end) return {block.first(), progress_.end};
    const std::vector<StoredSummary> stored = reader_.summaries(progress_.log, block, 1);
    if (stored.empty()) return span_of(block);
    const Summary summary = Summary::decode(stored[0].bytes, SummaryPart::cells_and_ops);
    Span around{block.first(), block.first()};
    for (std::size_t cell = 0; cell < kBlockCells; ++cell) {
      if (summary.cells[cell].dropped == 0) continue;
      if (around.empty()) around.from = span_of(block, cell).from;
      around.end = span_of(block, cell).end;
    }
    return around;
  }

  void read_to(Generation end) {
    reader_.read(progress_.log, at_, end, [&](const Entry& entry) {
      at_ = entry.end();
      if (entry.kind != EntryKind::dropped) return;
      found_ += entry.count;
      if (!gaps_.empty() && gaps_.back().span.end == entry.first &&
          gaps_.back().reason == entry.bytes) {
        gaps_.back().span.end = entry.end();
      } else {
        gaps_.push_back({{entry.first, entry.end()}, entry.bytes});
      }
    });
  }

  Reader& reader_;
  const Progress& progress_;
  std::size_t most_;
  Generation at_;            // All before it has been searched,
  std::uint64_t found_ = 0;  // and so many generations there were dropped.
  std::vector<Gap> gaps_;
};

}  // namespace

std::vector<Gap> find_gaps(Reader& reader, const Progress& progress, std::size_t most) {
  return GapSearch(reader, progress, most).run();
}

}  // namespace lastin::query
