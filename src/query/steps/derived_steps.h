// Steps that are worked out from a run's saved facts as they are asked for, and read as a log does.
// Any number of threads may call at once.
#pragma once

#include <atomic>
#include <chrono>
#include <mutex>

#include "query/steps/kept_blocks.h"
#include "query/steps/step_cache.h"
#include "query/steps/step_index.h"
#include "query/steps/stored_run.h"
#include "steps/step_cutter.h"

namespace lastin::query {

Entry entry_of(const CutPart& part);

class DerivedSteps {
 public:
  DerivedSteps(Reader& reader, const RunInfo& run, std::shared_ptr<const StoredRun> saved,
               StepRule rule);

  [[nodiscard]] const StepRule& rule() const { return rule_; }
  // `step`, or for a later loop such as `step@main:12`.
  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] const Log& log() const { return log_; }
  std::shared_ptr<const StoredRun> saved_run() { return view()->run; }

  // As Reader's, but that Progress::saved is an estimate, and counts dropped steps too.
  Progress progress();
  Progress wait_for(Generation step, Nanos timeout_ns);
  std::optional<Entry> entry(Generation step);
  void read(Generation from, Generation end, const Reader::Visit& visit);
  // The step that was under way when the run was cut short, if that is known.
  std::optional<Generation> unfinished();
  // Only a long run has any. The first call reads it that far, on all cores.
  std::vector<StoredSummary> summaries(Block first, std::uint64_t count);
  // As StepIndex's, for a block of which that has given the summary.
  bool may_have_files(Block block);
  // Works out the blocks of those steps on spare cores, for one who is about to read them in turn.
  void prepare(std::span<const Generation> steps);
  // How much of the steps that it has worked out it keeps in memory.
  void keep_bytes(std::size_t bytes) { blocks_.set_most_bytes(bytes); }

 private:
  using Clock = std::chrono::steady_clock;
  struct View {
    std::shared_ptr<const StoredRun> run;
    std::unique_ptr<StepCutter> cutter;
    Progress progress;
  };

  std::shared_ptr<const View> view();
  std::shared_ptr<const View> look(std::shared_ptr<const StoredRun> saved);
  void rest_after(Clock::time_point look_began);
  [[nodiscard]] static bool is_filed(const View& seen, StepRange block);
  // Holds at least those of the block's steps that are before `end` and complete.
  std::shared_ptr<const CutBlock> cut(const View& seen, StepRange block, Generation end);
  StepIndex::Sums sum_up(const View& seen, StepRange block, Span wanted);
  void extend_index(Generation end);

  Reader& reader_;
  StepRule rule_;
  std::string name_;
  Log log_;
  StepCache cache_;
  std::mutex view_mutex_;
  std::shared_ptr<const View> view_;
  std::atomic<Clock::time_point> stale_;
  std::string later_doubt_;  // Of a look that saw less than that.
  KeptBlocks blocks_;
  std::mutex index_mutex_;
  std::optional<StepIndex> index_;
};

}  // namespace lastin::query
