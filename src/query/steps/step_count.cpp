#include "query/steps/step_count.h"

#include <algorithm>
#include <utility>

#include "query/read/sweep.h"

namespace lastin::query {
namespace {

// Fewer may agree by chance, as a solver's first iterations do.
constexpr std::uint64_t kLeastAgreeingSteps = 8;

std::optional<Generation> first_overwritten(const Source& steps, Span span, int level) {
  std::optional<Generation> found;
  const Sweep sweep{.level = level,
                    .part = SummaryPart::cells_and_ops,
                    .walked_only = true,
                    .saved = [](const Record& /*record*/) {},
                    .dropped =
                        [&](Span dropped, const std::string& reason) {
                          if (!found && reason.ends_with(kOverwritten)) found = dropped.from;
                        },
                    .summary =
                        [&](const Summary& summary) {
                          if (found || std::ranges::none_of(summary.cells, &Cell::dropped)) return;
                          found = first_overwritten(steps, span_of(summary.block),
                                                    summary.block.level - 1);
                        }};
  sweep.run(steps, span);
  return found;
}

}  // namespace

std::optional<Generation> first_miscount(const Source& steps, Generation end) {
  if (steps.cut || steps.derived || steps.progress().dropped == 0) return std::nullopt;
  return first_overwritten(steps, {steps.log.info.first, end}, kTopLevel);
}

StepCount::StepCount(const Progress& barrier, const std::optional<Source>& recorded,
                     Generation first_step)
    : next_(first_step) {
  if (barrier.dropped == 0 || !recorded || !recorded->log.holds_steps()) return;
  const Span settled = resolve(*recorded, {}).settled;
  const Generation miscount = first_miscount(*recorded, settled.end).value_or(settled.end);
  const Sweep sweep{.level = kEntriesOnly, .saved = [&](const Record& record) {
                      const Step& step = record.step.value();
                      if (step.barrier.name() != barrier.log.info.name) return;
                      if (record.step_was_found() && record.generation > miscount) return;
                      recorded_.push_back({{step.first, step.last + 1}, record.generation});
                    }};
  sweep.run(*recorded, settled);
}

void StepCount::add_dropped(Span generations) {
  if (!gap_) gap_ = generations;
  if (gap_->end == generations.from) gap_->end = generations.end;
}

std::optional<Generation> StepCount::begin_step(Generation generation) {
  const auto holder = std::ranges::upper_bound(
      recorded_, generation, {}, [](const RecordedStep& step) { return step.generations.end; });
  const bool held = holder != recorded_.end() && holder->generations.from <= generation;
  if (gap_) {
    const bool behind = held && raw(holder->number) + offset_ < raw(next_);
    lost_ = lost_ || behind || agreeing_ < kLeastAgreeingSteps || holder == recorded_.end();
    if (lost_ || !held) return std::nullopt;
    next_ = holder->number + offset_;
    gap_.reset();
  }
  if (held) {
    const std::uint64_t offset = raw(next_) - raw(holder->number);
    if (agreeing_++ == 0) offset_ = offset;
    if (offset != offset_) recorded_.clear();
  }
  return std::exchange(next_, next_ + 1);
}

}  // namespace lastin::query
