// The summaries of steps that a reader works out, as collectors keep them for a barrier.
#pragma once

#include <deque>
#include <future>
#include <map>

#include "store/log/log.h"

namespace lastin::query {

class StepIndex {
 public:
  explicit StepIndex(Generation first) : first_(first), end_(first) {}

  // The steps before it have been added.
  [[nodiscard]] Generation end() const { return end_; }
  // Takes each entry in turn from the one that holds end(), and uses it no further than `limit`.
  // True if it completes a block, which another thread then sums up.
  bool add(const Entry& entry, Generation limit);
  // Call it after those, before anything else. The steps after the last whole block are left out.
  void settle();
  // As Reader::summaries(). Blocks with few saved steps have none.
  [[nodiscard]] std::vector<StoredSummary> summaries(Block first, std::uint64_t count) const;

  [[nodiscard]] std::string encode() const;
  // Throws Malformed.
  static StepIndex decode(std::string_view bytes);

 private:
  Summary& draft(Block block);
  void take_summed();
  void finish_blocks();

  Generation first_;
  Generation end_;
  Generation given_{};          // How far add() has got,
  std::vector<Entry> batches_;  // and what it has of that block.
  std::deque<std::future<Summary>> summing_;
  std::map<Block, Summary> drafts_;  // Those that are not complete.
  std::map<Block, std::string> finished_;
};

}  // namespace lastin::query
