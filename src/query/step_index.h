// The summaries of steps that a reader works out, as collectors keep them for a barrier.
#pragma once

#include <map>

#include "store/log/log.h"

namespace lastin::query {

class StepIndex {
 public:
  explicit StepIndex(Generation first) : first_(first), end_(first) {}

  // The steps before it have been added.
  [[nodiscard]] Generation end() const { return end_; }
  // Takes the entry that holds end(), and uses it no further than `limit`.
  void add(const Entry& entry, Generation limit);
  // As Reader::summaries(). Blocks with few saved steps have none.
  [[nodiscard]] std::vector<StoredSummary> summaries(Block first, std::uint64_t count) const;

  [[nodiscard]] std::string encode() const;
  // Throws Malformed.
  static StepIndex decode(std::string_view bytes);

 private:
  Summary& draft(Block block);
  void finish_blocks();

  Generation first_;
  Generation end_;
  std::map<Block, Summary> drafts_;  // One of each level at most.
  std::map<Block, std::string> finished_;
};

}  // namespace lastin::query
