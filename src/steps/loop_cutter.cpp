// The steps of a loop that was guessed or named.
#include <fmt/format.h>

#include <deque>
#include <utility>

#include "clock/beat.h"
#include "steps/early_begin.h"
#include "steps/loop_index.h"
#include "steps/step_cutter.h"

namespace lastin {
namespace {

// About 30 ms of reading.
constexpr std::uint64_t kBlockEffort = 800'000;
constexpr std::uint64_t kMostStepsInBlock = 1'024;
constexpr std::uint64_t kLeastStepsInBlock = 8;

// The calls of another barrier that end each step, read as they are needed.
class TailCalls {
 public:
  TailCalls(const SavedRun& run, const std::string& barrier) : run_(run), barrier_(barrier) {}

  // Its calls in a step's first generation, and the time until them, belong to the step before.
  // False if some may be on their way.
  bool end_step_before(StepBuilder::Begin& begin, Nanos from_ns, Nanos to_ns) {
    if (barrier_.empty()) return true;
    const Generation end = run_.barriers.at(barrier_).end;
    if (!next_) next_ = run_.generation_before(barrier_, from_ns);
    const auto lacks = [&] { return calls_.empty() || calls_.back().end_ns <= to_ns; };
    const auto take = [&](const SavedRows& rows) {
      each_call(rows, [&](const Label& call, Nanos end_ns, auto... /*rest*/) {
        if (end_ns <= to_ns) calls_.clear();
        calls_.push_back({call, end_ns, std::exchange(dropped_, "")});
      });
      next_ = rows.columns.first + rows.end;
      return lacks();
    };
    const auto lose = [&](Generation /*first*/, Generation stop, const std::string& reason) {
      dropped_ = reason;
      next_ = stop;
      return true;
    };
    if (lacks()) run_.read(barrier_, *next_, end, Detail::without_chains, {take, lose});
    if (lacks() && run_.saved_until_ns(barrier_) < to_ns + kLogsApartNs) return false;
    for (; !calls_.empty() && calls_.front().end_ns <= to_ns; calls_.pop_front()) {
      if (calls_.front().end_ns <= from_ns) continue;
      begin.after = calls_.front().path;
      begin.at_ns = calls_.front().end_ns;
    }
    begin.unplaced = calls_.empty() ? dropped_ : calls_.front().dropped_before;
    return true;
  }

 private:
  struct Call {
    Label path;
    Nanos end_ns = 0;
    std::string dropped_before;  // Why the generation before it was, if so.
  };

  const SavedRun& run_;
  const std::string& barrier_;
  std::optional<Generation> next_;
  std::deque<Call> calls_;
  std::string dropped_;  // The same for the next.
};

class LoopCutter final : public StepCutter {
 public:
  LoopCutter(const SavedRun& run, const StepRule& rule, const Memo& memo, Rest rest)
      : run_(run),
        rule_(rule),
        index_(run, rule, memo, rest),
        block_steps_(
            std::clamp(kBlockEffort / rule.step_effort, kLeastStepsInBlock, kMostStepsInBlock)) {}

  [[nodiscard]] StepRange bounds() const override {
    return {rule_.first, rule_.first + index_.steps() + 1};
  }
  [[nodiscard]] std::uint64_t count() const override { return index_.steps(); }
  [[nodiscard]] StepRange block_of(Generation step) const override {
    const Generation first = rule_.first + (step - rule_.first) / block_steps_ * block_steps_;
    return {first, first + block_steps_};
  }
  [[nodiscard]] std::vector<CutPart> cut(StepRange block) const override;
  [[nodiscard]] std::string doubt() const override;
  [[nodiscard]] bool withholds() const override { return index_.moves().undecided; }

 private:
  enum class Fed : std::uint8_t { enough, to_saved_end, to_dropped_end };

  Fed feed(StepBuilder& builder, StepRange steps, std::optional<StepBuilder::Output> output) const;
  [[nodiscard]] std::string doubt_at(Generation step, Nanos time_ns) const;

  const SavedRun& run_;
  const StepRule& rule_;
  LoopIndex index_;
  std::uint64_t block_steps_;
};

std::string LoopCutter::doubt_at(Generation step, Nanos time_ns) const {
  if (const auto& gap = index_.uncounted(); gap && step > gap->step) {
    return fmt::format(
        "lastin lost generations in step {}, and could only estimate the steps among them",
        raw(gap->step));
  }
  const auto& moved = index_.moves().doubt;
  return moved && time_ns > moved->first ? moved->second : rule_.loop.doubt;
}

std::string LoopCutter::doubt() const {
  const std::optional<LoopIndex::Uncounted>& gap = index_.uncounted();
  return gap && rule_.named ? uncounted_text(gap->barrier, gap->first, gap->end) : "";
}

// Gives the builder the generations of those steps, and at least the first of the next.
LoopCutter::Fed LoopCutter::feed(StepBuilder& builder, StepRange steps,
                                 std::optional<StepBuilder::Output> output) const {
  const std::vector<LoopStretch>& stretches = index_.moves().stretches;
  const LoopIndex::Anchor& from = index_.before(steps.first);
  const LoopIndex::Anchor& to = index_.after(steps.end);
  std::optional<LoopCut> cut = from.cut;  // Nothing while the numbers are not known.
  TailCalls tail(run_, rule_.tail);
  EarlyBegin early(run_, rule_, index_.calls());
  Fed fed = Fed::to_saved_end;
  Generation next = steps.first;
  // A barrier's first generation after a move counts from the last one before it.
  std::string last_dropped;
  std::string moved_among_dropped;
  const auto begins = [&](const StepBuilder::Asked& asked,
                          LoopCalls::Role role) -> std::optional<StepBuilder::Begin> {
    std::optional<Generation> step = cut->take(role, asked.end_ns, asked.walked);
    const std::string unplaced = std::exchange(moved_among_dropped, "");
    if (const auto sooner = early.take(asked, *cut, step.has_value())) step = sooner;
    if (!step || *step < next || fed == Fed::enough) return std::nullopt;
    StepBuilder::Begin begin{.number = *step, .doubt = doubt_at(*step, asked.end_ns)};
    const bool sure = tail.end_step_before(begin, asked.start_ns, asked.end_ns);
    if (begin.unplaced.empty()) begin.unplaced = unplaced;
    if (!sure || *step >= steps.end) fed = Fed::enough;
    next = *step + 1;
    return sure ? std::optional(begin) : std::nullopt;
  };
  std::vector<std::optional<LoopCalls::Role>> roles;  // By the builder's site.
  builder.start(
      Label(stretches[from.stretch].barrier),
      [&](const StepBuilder::Asked& asked) {
        if (asked.site >= roles.size()) roles.resize(asked.site + 1);
        std::optional<LoopCalls::Role>& role = roles[asked.site];
        if (!role) role = index_.calls().role_of(asked.call.name());
        return cut ? begins(asked, *role) : std::nullopt;
      },
      std::move(output));

  for (std::size_t index = from.stretch; index < stretches.size() && fed != Fed::enough; ++index) {
    const LoopStretch& stretch = stretches[index];
    const auto saved = [&](const SavedRows& rows) {
      if (std::exchange(fed, Fed::to_saved_end) == Fed::to_dropped_end)
        cut = index_.cut_at(index, rows.first());
      early.read_from(stretch, rows);
      builder.add(rows.columns, rows.begin, rows.end, [&] { return fed == Fed::enough; });
      return fed != Fed::enough;
    };
    const auto dropped = [&](Generation /*first*/, Generation /*end*/, const std::string& reason) {
      builder.add_dropped(last_dropped = reason);
      fed = Fed::to_dropped_end;
      return true;
    };
    if (index != from.stretch) {
      builder.move_to(Label(stretch.barrier));
      if (fed == Fed::to_dropped_end) moved_among_dropped = last_dropped;
    }
    run_.read(stretch.barrier, index == from.stretch ? from.generation : stretch.from,
              index == to.stretch ? to.generation : stretch.end, Detail::with_chains,
              {saved, dropped});
    if (index == to.stretch) break;
  }
  return fed;
}

std::vector<CutPart> LoopCutter::cut(StepRange block) const {
  StepBuilder builder(rule_.loop.begins.name(), rule_.members);
  const std::uint64_t to_learn = steps_to_learn_from(rule_.step_effort);
  // The first steps are held against those that the guess has seen.
  const std::uint64_t seen = std::max<std::uint64_t>(rule_.loop.steps, 1) - 1;
  if (block.first == rule_.first)
    feed(builder, {block.first, block.first + std::min(to_learn, seen)}, {});
  CutParts parts(block);
  const Generation from{raw(block.first) - std::min(to_learn, block.first - rule_.first)};
  const Fed fed = feed(builder, {from, block.end}, parts.output());
  const Generation counted = rule_.first + index_.steps();
  if (fed != Fed::enough && (run_.closed || !doubt().empty() || counted > block.end)) {
    if (rule_.loop.at_top && !run_.cut_short && !run_.lacks_end &&
        builder.open_step() < Generation{raw(counted) - 1})
      builder.doubt_if_followed(run_.latest_ns());
    if (!run_.cut_short || counted > block.end || fed == Fed::to_dropped_end || builder.has_ended())
      builder.finish(!rule_.named || rule_.loop.at_top);
    if (fed == Fed::to_dropped_end) parts.drop_until(counted, kAmongDropped);
  }
  builder.flush();
  // Only the last two turns can be under way, or turn out to be no steps.
  const Generation past{std::max(raw(counted), raw(rule_.first) + 2) - 2};
  parts.drop_until(builder.open_step().value_or(past), kAmongDropped);
  return parts.take();
}

}  // namespace

std::unique_ptr<StepCutter> loop_cutter(const SavedRun& run, const StepRule& rule, const Memo& memo,
                                        Rest rest) {
  return std::make_unique<LoopCutter>(run, rule, memo, rest);
}

}  // namespace lastin
