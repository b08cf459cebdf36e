// The steps that a program marked. Each says which generations it is made of (record/facts.h).
#include <algorithm>
#include <utility>

#include "base/error.h"
#include "clock/beat.h"
#include "steps/step_cutter.h"

namespace lastin {
namespace {

// A piece has a fifth of a second of steps, or else one step.
constexpr std::uint64_t kPiecesInBlock = 32;
// The first steps are held against so many, and are not shown before.
constexpr std::size_t kFirstMarkedSteps = 8;

using MarkedSteps = std::span<const MarkedStep>;

Generation end_of(const MarkedStep& step) {
  return step.last + (step.end == MarkedStep::End::in_next ? 2 : 1);
}

bool is_lost(const MarkedStep& step) { return step.end == MarkedStep::End::lost; }

// The job ended in it, so only its number is told.
bool is_unfinished(const MarkedStep& step) { return step.barrier.name().empty() && !is_lost(step); }

// Their generations follow each other on one barrier.
bool go_together(const MarkedStep& step, const MarkedStep& next) {
  return step.barrier == next.barrier && step.last + 1 == next.first &&
         step.end_ns == next.start_ns && !is_lost(step) && !is_lost(next);
}

// If only some ranks mark, the last one may be none of them. What it lost is then taken to lie
// after the mark, unless hardly any of their work does.
StepBuilder::Begin begin_after(const MarkedStep& step, std::size_t members,
                               const StepBuilder::Asked& generation) {
  constexpr Nanos kHardlyAnyPart = 16;
  if (step.end != MarkedStep::End::in_next) return {};
  if (step.ranks >= members) return {.at_ns = step.end_ns};
  const Nanos waited_ns = std::max<Nanos>(generation.end_ns - step.end_ns - step.ahead_ns, 0);
  const bool works_after = (step.end_ns - generation.start_ns) / kHardlyAnyPart <= step.ahead_ns;
  return {.at_ns = step.end_ns + (works_after ? 0 : waited_ns), .unplaced_ns = waited_ns};
}

class MarkCutter final : public StepCutter {
 public:
  MarkCutter(const SavedRun& run, const StepRule& rule, Rest rest);

  [[nodiscard]] StepRange bounds() const override { return bounds_; }
  [[nodiscard]] std::uint64_t count() const override { return count_; }
  [[nodiscard]] StepRange block_of(Generation step) const override {
    const std::uint64_t block = block_index(step);
    return {first_of(block), first_of(block + 1)};
  }
  [[nodiscard]] std::vector<CutPart> cut(StepRange block) const override;
  [[nodiscard]] bool withholds() const override { return withholds_; }
  [[nodiscard]] std::optional<Generation> unfinished(Generation /*end*/) const override {
    return unfinished_;
  }

 private:
  void find_end();
  void read(std::uint64_t from, std::uint64_t end, std::vector<MarkedStep>& steps) const;
  [[nodiscard]] Generation first_of(std::uint64_t block) const;
  [[nodiscard]] std::uint64_t block_index(Generation step) const;
  [[nodiscard]] bool is_saved(const MarkedStep& step) const;
  void feed(StepBuilder& builder, MarkedSteps steps,
            const std::optional<StepBuilder::Output>& output) const;
  void feed_barrier(StepBuilder& builder, MarkedSteps steps) const;

  const SavedRun& run_;
  const std::string& log_;
  const NodeSet& members_;
  std::uint64_t pieces_ = 0;
  std::vector<MarkedStep> first_steps_;
  StepRange bounds_;
  std::uint64_t count_ = 0;
  bool withholds_ = false;
  std::optional<Generation> unfinished_;
};

MarkCutter::MarkCutter(const SavedRun& run, const StepRule& rule, Rest rest)
    : run_(run), log_(rule.marks), members_(rule.members) {
  if (const auto found = run.pieces.find(log_); found != run.pieces.end()) pieces_ = found->second;
  for (std::uint64_t piece = 0; piece < pieces_ && first_steps_.size() < kFirstMarkedSteps; ++piece)
    read(piece, piece + 1, first_steps_);
  const auto saved = [&](const MarkedStep& step) { return is_saved(step); };
  if (first_steps_.empty()) return;
  bounds_ = {first_steps_.front().number, first_steps_.front().number};
  const bool has_all = first_steps_.size() >= kFirstMarkedSteps || run.has_closed(log_);
  withholds_ = rest == Rest::unknown && !run.closed &&
               !(has_all && std::ranges::all_of(first_steps_, saved));
  if (withholds_) return;
  first_steps_.resize(std::min(first_steps_.size(), UsualStep::kSamples));
  find_end();
}

// Marks and generations are saved apart, so either may lack the other. Until all logs are closed,
// the steps end before the first that does.
void MarkCutter::find_end() {
  const Nanos sure_ns = run_.closed ? INT64_MAX : run_.saved_until_ns() - kLogsApartNs;
  const auto saved = [&](const MarkedStep& step) { return is_saved(step); };
  for (std::uint64_t end = pieces_; end > 0;) {
    const std::uint64_t from = end - std::min(end, 2 * kPiecesInBlock);
    std::vector<MarkedStep> steps;
    read(from, std::exchange(end, from), steps);
    count_ = std::max(count_, steps.size() * pieces_ / std::min(pieces_, 2 * kPiecesInBlock));
    if (steps.empty()) continue;
    if (from + 2 * kPiecesInBlock >= pieces_ && is_unfinished(steps.back()))
      unfinished_ = steps.back().number;
    const auto after = run_.closed ? std::find_if(steps.rbegin(), steps.rend(), saved).base()
                                   : std::ranges::find_if_not(steps, saved);
    if (after != steps.end() || bounds_.end == bounds_.first)
      bounds_.end = after == steps.begin() ? bounds_.first : after[-1].number + 1;
    if (bounds_.end != bounds_.first && steps.front().start_ns <= sure_ns) break;
  }
}

// An agent that starts again may tell of steps a second time.
void MarkCutter::read(std::uint64_t from, std::uint64_t end, std::vector<MarkedStep>& steps) const {
  run_.read_pieces(log_, from, std::min(end, pieces_), [&](std::string_view piece) {
    for (MarkedStep& step : decode_marked_steps(piece)) {
      if (steps.empty() || step.number > steps.back().number) steps.push_back(std::move(step));
    }
  });
}

// A block begins just after the last step of the one before, so that no block's end is to come.
Generation MarkCutter::first_of(std::uint64_t block) const {
  if (block == 0) return bounds_.first;
  if (block * kPiecesInBlock > pieces_) return Generation{kHighestStep + 1};
  std::vector<MarkedStep> steps;
  read(block * kPiecesInBlock - 1, block * kPiecesInBlock, steps);
  return steps.at(steps.size() - 1).number + 1;
}

std::uint64_t MarkCutter::block_index(Generation step) const {
  std::uint64_t low = 0;
  for (std::uint64_t high = pieces_ / kPiecesInBlock; low < high;) {
    const std::uint64_t middle = (low + high + 1) / 2;
    first_of(middle) <= step ? low = middle : high = middle - 1;
  }
  return low;
}

bool MarkCutter::is_saved(const MarkedStep& step) const {
  if (is_lost(step)) return true;
  const auto barrier = run_.barriers.find(step.barrier.name());
  if (barrier == run_.barriers.end()) return false;
  // The mark that ended it shows it to be whole, even if the generation around that never
  // triggered.
  const bool was_last = run_.cut_short && step.end == MarkedStep::End::in_next;
  return (was_last ? step.last + 1 : end_of(step)) <= barrier->second.end;
}

// Takes steps that go together.
void MarkCutter::feed_barrier(StepBuilder& builder, MarkedSteps steps) const {
  const std::string barrier(steps.front().barrier.name());
  const std::size_t members = run_.barriers.at(barrier).members.size();
  auto next = steps.begin();
  // The last step may go on after its generations, with messages or on another communicator.
  const Nanos loop_end_ns = steps.back().loop_end_ns;
  const auto ends_after = [&](Nanos time_ns) {
    return next == steps.end() && time_ns < loop_end_ns && !builder.is_too_soon(loop_end_ns);
  };
  builder.go_on(
      steps.front().barrier,
      [&](const StepBuilder::Asked& asked) -> std::optional<StepBuilder::Begin> {
        if (!asked.in_earlier_step && ends_after(asked.start_ns) && loop_end_ns <= asked.end_ns)
          return StepBuilder::Begin{.at_ns = loop_end_ns};
        while (next != steps.end() && next->first < asked.generation) ++next;
        if (asked.generation != (next != steps.end() ? next->first : steps.back().last + 1))
          return std::nullopt;
        StepBuilder::Begin begin = next == steps.begin()
                                       ? StepBuilder::Begin{.at_ns = next->start_ns}
                                       : begin_after(next[-1], members, asked);
        if (next != steps.end()) begin.number = (next++)->number;
        return begin;
      });
  const auto saved = [&](const SavedRows& rows) {
    builder.add(rows.columns, rows.begin, rows.end);
    return true;
  };
  const auto dropped = [&](Generation first, Generation /*end*/, const std::string& reason) {
    // A live reader has been shown the open step if it needs none of these.
    if (next != steps.begin() && end_of(next[-1]) <= first) builder.end_step();
    builder.add_dropped(reason);
    return true;
  };
  const Generation end = std::min(end_of(steps.back()), run_.barriers.at(barrier).end);
  run_.read(barrier, steps.front().first, end, Detail::with_chains, {saved, dropped});
  if (end < end_of(steps.back())) builder.add_unrecorded(steps.back().end_ns);
  if (ends_after(0)) builder.add_unrecorded(loop_end_ns);
  steps.back().end == MarkedStep::End::unmarked ? builder.finish() : builder.end_step();
}

void MarkCutter::feed(StepBuilder& builder, MarkedSteps steps,
                      const std::optional<StepBuilder::Output>& output) const {
  builder.start({}, {}, output);
  while (!steps.empty()) {
    std::size_t count = 1;
    while (count < steps.size() && go_together(steps[count - 1], steps[count]) &&
           is_saved(steps[count])) {
      ++count;
    }
    if (is_saved(steps.front()) && !is_lost(steps.front()))
      feed_barrier(builder, steps.first(count));
    steps = steps.subspan(count);
  }
  builder.flush();
}

std::vector<CutPart> MarkCutter::cut(StepRange block) const {
  const std::uint64_t first_piece = block_index(block.first) * kPiecesInBlock;
  std::vector<MarkedStep> steps;
  read(first_piece - std::min(first_piece, 2 * kPiecesInBlock), first_piece, steps);
  if (!steps.empty()) {
    const std::uint64_t effort = 2 * (end_of(steps.back()) - steps.back().first);
    const auto to_learn = std::min<std::uint64_t>(steps_to_learn_from(effort), steps.size());
    steps.erase(steps.begin(), steps.end() - static_cast<std::ptrdiff_t>(to_learn));
  }
  read(first_piece, first_piece + kPiecesInBlock, steps);
  std::erase_if(steps, [&](const MarkedStep& step) { return step.number >= bounds_.end; });

  CutParts parts(block);
  auto told = steps.cbegin();
  // Accounts for the numbers before that one of which the builder has said nothing.
  const auto fill_until = [&](Generation end) {
    for (; told != steps.cend() && told->number <= end; ++told) {
      const bool follows = told == steps.cbegin() || told[-1].end_ns == told->start_ns;
      parts.drop_until(told->number, follows ? kSkippedNumber : kLostMarks);
      if (told->number == end) break;
      if (!is_saved(*told) && !run_.closed) throw Unsure("some steps are still on their way");
      if (is_lost(*told)) parts.drop_until(told->number + 1, kLostMarks);
      parts.drop_until(told->number + 1, is_saved(*told) ? kAmongDropped : kUnsavedGenerations);
    }
  };
  const auto saved = [&](RecordColumns made) {
    fill_until(made.first);
    parts.add_saved(std::move(made));
  };
  const auto dropped = [&](Generation step, const std::string& reason) {
    fill_until(step);
    parts.drop_until(step + 1, reason);
  };
  StepBuilder builder("", members_);
  if (first_piece == 0) feed(builder, first_steps_, std::nullopt);
  feed(builder, steps, {{saved, dropped, block.first}});
  fill_until(bounds_.end);
  return parts.take();
}

}  // namespace

std::unique_ptr<StepCutter> mark_cutter(const SavedRun& run, const StepRule& rule, Rest rest) {
  return std::make_unique<MarkCutter>(run, rule, rest);
}

}  // namespace lastin
