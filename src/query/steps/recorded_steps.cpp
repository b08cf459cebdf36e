#include "query/steps/recorded_steps.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "query/read/sweep.h"
#include "query/steps/derived_steps.h"
#include "query/steps/step_count.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

// Between two looks at whether enough has been read.
constexpr std::uint64_t kGenerationsAtOnce = 32'768;

// If the call is `at_top` of its loop, the generation that ends at it holds the step before.
StepBuilder::Cut cut_at_text(const StepChoice& choice, StepCount& count, bool at_top) {
  return [&choice, &count, at_top, due = std::optional<Generation>(),
          holds = std::vector<std::optional<bool>>()](const StepBuilder::Asked& asked) mutable {
    const auto& [site, call, generation, start_ns, end_ns, walked, in_earlier_step] = asked;
    if (site >= holds.size()) holds.resize(site + 1);
    std::optional<bool>& known = holds[site];
    if (!known) known = call.name().find(choice.at) != std::string_view::npos;
    bool begins = *known && generation >= choice.from;
    if (at_top)
      begins =
          std::exchange(due, begins ? std::optional(generation + 1) : std::nullopt) == generation;
    const auto number = begins ? count.begin_step(generation) : std::nullopt;
    return number ? std::optional(StepBuilder::Begin{*number}) : std::nullopt;
  };
}

// Whether the text names the call of a loop that was found, and whose steps begin after it.
bool names_call_at_top(const Progress& barrier, const std::optional<Source>& recorded,
                       const StepChoice& choice) {
  if (!recorded) return false;
  const std::optional<Record> step =
      nearest_saved(*recorded, resolve(*recorded, {}).settled, Direction::forward);
  if (!step || !step->step_was_found() || step->generation != Generation{1} ||
      step->step->barrier.name() != barrier.log.info.name || step->step->first == Generation{} ||
      step->call.name().find(choice.at) == std::string_view::npos) {
    return false;
  }
  const Source generations{recorded->reader, recorded->run, barrier.log};
  const Generation before{raw(step->step->first) - 1};
  const std::optional<Record> record =
      nearest_saved(generations, resolve(generations, {before, before}).settled, Direction::back);
  return record && record->call.name() == step->call.name();
}

// Returns whether it got to the end.
bool feed(StepBuilder& builder, StepCount& count, Reader& reader, const Progress& barrier,
          Generation from, const std::function<bool()>& enough) {
  for (Generation next = std::max(barrier.log.info.first, from); next < barrier.end;) {
    builder.flush();
    if (count.lost() || enough()) return false;
    reader.read(barrier.log, next, std::min(next + kGenerationsAtOnce, barrier.end),
                [&](const Entry& entry) {
                  next = entry.end();
                  if (entry.kind != EntryKind::dropped)
                    return builder.add(decode_entry(entry, Detail::with_chains), 0, entry.count);
                  count.add_dropped({entry.first, entry.end()});
                  builder.add_dropped(entry.bytes);
                });
  }
  return true;
}

CutSteps cut(Reader& reader, const Progress& barrier, const std::optional<Source>& recorded,
             const StepChoice& choice, std::optional<Generation> last) {
  CutSteps steps{barrier};
  Progress& progress = steps.progress;
  progress.log.info.name = kStepsLog;
  progress.end = progress.log.info.first = choice.first;
  progress.saved = progress.dropped = progress.pending = 0;
  CutParts parts({choice.first, Generation{UINT64_MAX}});

  StepBuilder builder(choice.at);
  const Label name(barrier.log.info.name);
  StepCount count(barrier, recorded, choice.first);
  StepCount trial = count;
  const bool at_top = names_call_at_top(barrier, recorded, choice);
  builder.start(name, cut_at_text(choice, trial, at_top), std::nullopt);
  feed(builder, trial, reader, barrier, choice.from, [&] { return builder.knows_usual(); });
  builder.start(name, cut_at_text(choice, count, at_top), parts.output());
  const bool read_all = feed(builder, count, reader, barrier, choice.from,
                             [&] { return last && parts.end() > *last; });
  if (count.lost() || (read_all && barrier.over)) builder.finish(at_top);
  builder.flush();
  parts.drop_until(builder.open_step().value_or(Generation{}), kAmongDropped);
  progress.end = parts.end();
  for (const CutPart& part : parts.take()) {
    const Entry& entry = steps.entries.emplace_back(entry_of(part));
    (entry.kind == EntryKind::dropped ? progress.dropped : progress.saved) += entry.count;
  }
  // A barrier with dropped generations may have no such collective at all.
  if (const std::optional<Span>& gap = count.gap();
      gap && (count.lost() || !steps.entries.empty())) {
    progress.doubt = uncounted_text(barrier.log.info.name, gap->from, gap->end);
    if (steps.entries.empty()) throw Unsure(progress.doubt);
  }
  return steps;
}

}  // namespace

std::optional<Source> continuation_of(const Source& source) {
  if (source.cut || source.derived || !source.log.holds_steps()) return std::nullopt;
  const std::vector<Progress> logs = source.reader->steps(source.run->id).whole();
  std::optional<Source> next;
  for (const Progress& log : logs) {
    const Source other{source.reader, source.run, log.log};
    // Another loop that was found counts from 1.
    if (other.barrier() > source.barrier() && log.log.info.first > source.log.info.first &&
        (!next || other.barrier() < next->barrier())) {
      next = other;
    }
  }
  if (!next) return std::nullopt;
  const auto were_found = [](const Source& steps) {
    const auto one = nearest_saved(steps, resolve(steps, {}).settled, Direction::forward);
    return one ? std::optional(one->step_was_found()) : std::nullopt;
  };
  const std::optional<bool> own = were_found(source);
  const std::optional<bool> later = were_found(*next);
  return !own || !later || own == later ? next : std::nullopt;
}

std::optional<Source> marked_steps_after(const Source& source, Generation step) {
  if (source.cut || !source.log.holds_steps()) return std::nullopt;
  const Generation end = source.progress().end;
  if (step < end) return std::nullopt;
  for (RecordedLoop& loop : source.derived ? rival_loops(source) : std::vector<RecordedLoop>()) {
    const Span steps = resolve(loop.source, {}).settled;
    if (steps.from >= end && steps.from <= step && step < steps.end) return std::move(loop.source);
  }
  const std::vector<Progress> logs = source.reader->steps(source.run->id).whole();
  for (const Progress& log : logs) {
    const Source later{source.reader, source.run, log.log};
    // A loop that was found counts from 1.
    if (log.log.info.first >= std::max(end, Generation{2}) && later.barrier() > source.barrier() &&
        log.log.info.first <= step && step < log.end) {
      return later;
    }
  }
  return std::nullopt;
}

std::optional<Source> cut_recorded_steps(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                         const StepChoice& choice, std::optional<Generation> last) {
  std::vector<Progress> barriers = reader.barriers(run->id).whole();
  const std::optional<Source> recorded = find_steps(reader, run);
  // A set-up may make the loop's calls too, and on more ranks.
  std::optional<Record> one;
  if (recorded) one = nearest_saved(*recorded, resolve(*recorded, {}).settled, Direction::forward);
  std::ranges::stable_sort(barriers, std::greater(), [&](const Progress& barrier) {
    return std::tuple(one && one->step && one->step->barrier.name() == barrier.log.info.name,
                      barrier.log.info.members.size(), barrier.saved);
  });
  for (const Progress& barrier : barriers) {
    auto steps = std::make_shared<const CutSteps>(cut(reader, barrier, recorded, choice, last));
    if (!steps->entries.empty()) return Source{&reader, run, steps->progress.log, steps};
  }
  return std::nullopt;
}

}  // namespace lastin::query
