// The blocks of steps that were worked out last, encoded. Any thread may call.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <set>

#include "steps/step_cutter.h"
#include "store/log/log.h"

namespace lastin::query {

struct CutBlock {
  StepRange steps;  // That the entries hold.
  std::vector<Entry> entries;
};

class KeptBlocks {
 public:
  using Kept = std::shared_ptr<const CutBlock>;
  static constexpr std::size_t kUsualBytes = std::size_t{8} << 20;

  // From the next that is made. The latest few are kept whatever their size.
  void set_most_bytes(std::size_t bytes);
  // One that holds those steps, or null.
  Kept recall(StepRange steps);
  // Or else what `make` gives, which begins with them. Others who want that meanwhile wait for it.
  Kept recall_or_make(StepRange steps, const std::function<CutBlock()>& make);

 private:
  Kept find(StepRange steps);

  std::mutex mutex_;
  std::condition_variable made_;
  std::set<Generation> making_;  // By their first steps.
  std::list<Kept> blocks_;       // The latest used first.
  std::size_t bytes_ = 0;
  std::size_t most_bytes_ = kUsualBytes;
};

}  // namespace lastin::query
