// The generations at which a loop's step number is known, so that a step is found without reading
// the run from its start, and across dropped generations. They come from the counts of calls, and
// from reading only what was not counted. Where no count tells the steps, the run is read once, and
// a memo keeps what was found.
#pragma once

#include "steps/loop_moves.h"

namespace lastin {

class LoopIndex {
 public:
  struct Anchor {
    std::size_t stretch = 0;
    Generation generation{};
    LoopCut cut;  // Before that generation.
  };
  // Dropped generations whose calls nobody counted.
  struct Uncounted {
    std::string barrier;
    Generation first{};
    Generation end{};
    Generation step{};  // The last before them.
  };

  // The run and the rule must outlive it.
  LoopIndex(const SavedRun& run, const StepRule& rule, const Memo& memo, Rest rest);

  [[nodiscard]] const LoopCalls& calls() const { return calls_; }
  // The last stretch ends where the numbers are no longer known, or not yet.
  [[nodiscard]] const LoopMoves& moves() const { return moves_; }
  // The first such. A guessed loop goes on with an estimate, and a reader's ends there.
  [[nodiscard]] const std::optional<Uncounted>& uncounted() const { return uncounted_; }
  [[nodiscard]] std::uint64_t steps() const { return anchors_.back().cut.steps(); }

  // The last at which that step has surely not begun.
  [[nodiscard]] const Anchor& before(Generation step) const;
  // The first at which it has surely ended, or else the last.
  [[nodiscard]] const Anchor& after(Generation step) const;
  // For a generation that follows dropped ones. Nothing if more are dropped before the next count.
  [[nodiscard]] std::optional<LoopCut> cut_at(std::size_t stretch, Generation generation) const;

 private:
  // The generation with which LoopCut::steps() became that.
  struct Turn {
    Generation generation{};
    std::uint64_t steps = 0;
  };

  bool add_stretch(std::size_t index, LoopCut& cut);
  bool read_once(std::size_t index, Generation end, LoopCut& cut);
  bool read_uncounted(std::size_t index, Generation end, bool final, LoopCut& cut);
  [[nodiscard]] std::optional<Turn> last_turn(std::uint64_t most_steps) const;
  [[nodiscard]] std::uint64_t estimated_steps(Generation end) const;

  const SavedRun& run_;
  const StepRule& rule_;
  LoopCalls calls_;
  LoopMoves moves_;
  std::vector<Anchor> anchors_;
  std::optional<Uncounted> uncounted_;
  std::uint64_t gaps_ = 0;
  std::map<std::pair<std::size_t, Generation>, LoopCut> memo_;  // As an anchor has them.
  std::uint64_t new_in_memo_ = 0;                               // Generations.
};

}  // namespace lastin
