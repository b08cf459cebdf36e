// The summaries of steps that a reader works out, as collectors keep them for a barrier.
#pragma once

#include <map>
#include <set>
#include <span>

#include "query/read/source.h"
#include "steps/step_cutter.h"

namespace lastin::query {

class StepIndex {
 public:
  // What some consecutive steps add to it.
  struct Sums {
    Generation end{};
    std::vector<Summary> summaries;  // Of level 0. The first and the last may be of parts.
    std::set<Block> with_files;
  };
  // Of those in `wanted`, which ends where the parts do or a summary does.
  static Sums sum_up(std::span<const CutPart> parts, Span wanted);

  explicit StepIndex(Generation first) : first_(first), end_(first) {}

  // The steps before it have been added.
  [[nodiscard]] Generation end() const { return end_; }
  // They begin at end().
  void add(Sums sums);
  // As Reader::summaries(). Blocks with few saved steps have none.
  [[nodiscard]] std::vector<StoredSummary> summaries(Block first, std::uint64_t count) const;
  // False only if no step of it has a cause that waited for a file.
  [[nodiscard]] bool may_have_files(Block block) const;

  [[nodiscard]] std::string encode() const;
  // Throws Malformed.
  static StepIndex decode(std::string_view bytes);

 private:
  Summary& draft(Block block);
  void finish(Summary summary);

  Generation first_;
  Generation end_;
  std::map<Block, Summary> drafts_;  // Those that are not complete.
  std::map<Block, std::string> finished_;
  std::set<Block> with_files_;  // Of level 0.
};

}  // namespace lastin::query
