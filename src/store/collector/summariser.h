// Writes the summaries of consecutive blocks of level 0, and of each larger block that ends with
// one, a little at a time. A block is merged from its children's summaries, and from the entries
// where one is missing. They are all written at the end, so that they share a sync.
//
// Where generations come in thousands to a batch, a summary of level 0 would cost more bytes and
// time than its rows, so there is none. Nor is there inside a long range of dropped ones.
#pragma once

#include <deque>
#include <map>

#include "store/collector/archive.h"

namespace lastin {

// The work that takes about a quarter of a millisecond, in ordinary rows.
inline constexpr std::int64_t kSummaryWorkAStep = 8192;

// Whether it is a batch of columns from a solver.
bool is_large(const Entry& entry);
// Step numbers may jump by billions, and a summary of each block between would fill the disk.
bool is_long_gap(const Entry& entry);

class Summariser {
 public:
  // From `first`, which the replica holds whole, up to `end` at most.
  Summariser(LogId log, Block first, Generation end)
      : log_(log), first_(first), block_(first), end_(end) {}

  // Works until it has finished, or has used up `work`. Returns whether it has finished.
  bool step(Archive archive, const Replica& replica, std::int64_t work);
  // So that little is lost if the collector stops.
  void end_soon() { end_ = std::min(end_, block_.first() + 4 * Block::size_at(1)); }

  [[nodiscard]] LogId log() const { return log_; }
  [[nodiscard]] Block first() const { return first_; }
  // Once it has finished: the next block to summarise, the damaged entry that stopped it, and
  // whether the last batch was a large one.
  [[nodiscard]] Block next() const { return block_; }
  [[nodiscard]] std::optional<Generation> damaged_at() const { return damaged_at_; }
  [[nodiscard]] bool large_batches() const { return large_batches_; }
  // Whether it is so far behind the replica that catching up matters more than short steps.
  [[nodiscard]] bool lags(const Replica& replica) const;

  // Whether all that it would write for `block` is there. `entry` holds the block's start.
  static bool has_written(Archive archive, LogId log, Block block, const Entry& entry);

 private:
  std::optional<std::string> summary_of(Archive& archive, Block block) const;
  void begin(Block block, const Replica& replica);
  void end_block(const Replica& replica);
  void end_level_0(const Replica& replica);
  bool merge_child(Archive& archive, const Replica& replica, std::int64_t& work);
  void add_entry(Archive& archive, const Replica& replica, std::int64_t& work);

  LogId log_;
  Block first_;
  Block block_;  // Of level 0. The draft is of this, or of one that ends with it.
  Generation end_;
  std::optional<Summary> draft_;
  Generation drafted_to_{};
  std::deque<Entry> ahead_;  // Read, and not yet added.
  bool large_batches_ = false;
  std::map<Block, std::string> made_;
  std::size_t made_bytes_ = 0;
  bool finished_ = false;
  std::optional<Generation> damaged_at_;
};

}  // namespace lastin
