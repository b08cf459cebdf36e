// Which generations a range of steps is made of (query/steps/step_source.h).
#include <algorithm>

#include "query/read/sweep.h"
#include "query/steps/step_source.h"
#include "record/facts.h"
#include "record/reason.h"

namespace lastin::query {
namespace {

// A step may begin and end inside generations. Each counts for the side that has most of it.
bool lies_mostly_before(const Source& generations, Generation generation, Nanos time_ns) {
  const std::optional<Record> record = nearest_saved(
      generations, resolve(generations, {generation, generation}).settled, Direction::forward);
  return record && add_times(record->triggered_ns, -record->duration_ns / 2) < time_ns;
}

// The first and the last of some steps.
using StepPair = std::pair<Record, Record>;

// A communicator's generations hold all the time between two of them, whichever barriers the steps
// there were cut from. Those of marks do so only if there is one for each step.
bool one_barrier_spans(const Record& first, const Record& last) {
  const Step& from = first.step.value();
  const Step& to = last.step.value();
  if (first.generation == last.generation) return true;
  return from.barrier == to.barrier && (!from.barrier.name().starts_with(kMarkCall) ||
                                        to.last - from.first == last.generation - first.generation);
}

void split_by_barrier(const Source& steps, Span span, std::vector<StepPair>& parts) {
  const std::optional<Record> first = nearest_saved(steps, span, Direction::forward);
  if (!first || !first->step) return;
  const Record last = nearest_saved(steps, span, Direction::back).value();
  if (!one_barrier_spans(*first, last)) {
    const Generation middle = first->generation + (last.generation - first->generation + 1) / 2;
    split_by_barrier(steps, {first->generation, middle}, parts);
    return split_by_barrier(steps, {middle, last.generation + 1}, parts);
  }
  const Step* const before = parts.empty() ? nullptr : &parts.back().second.step.value();
  if (before != nullptr && before->barrier == first->step->barrier) {
    parts.back().second = last;
  } else {
    parts.emplace_back(*first, last);
  }
}

Stretch stretch_of(const Source& steps, const StepPair& part) {
  const auto& [first, last] = part;
  const Source generations = barrier_of(steps, first.step.value());
  Generation from = first.step.value().first;
  Generation to = last.step.value().last;
  if (lies_mostly_before(generations, to + 1, last.triggered_ns)) ++to;
  const Nanos start_ns = add_times(first.triggered_ns, -first.duration_ns);
  if (from < to && lies_mostly_before(generations, from, start_ns)) ++from;
  return {generations, {from, to}};
}

std::vector<StepPair> parts_of(const Source& source, Range range) {
  std::vector<StepPair> parts;
  if (source.log.holds_steps()) split_by_barrier(source, resolve(source, range).settled, parts);
  return parts;
}

}  // namespace

Source barrier_of(const Source& steps, const Step& step) {
  return {steps.reader, steps.run,
          steps.reader->find_barrier({*steps.run, {}, steps.run->name}, step.barrier.name())};
}

std::vector<Span> without_skipped(const Source& steps, Span settled) {
  if (settled.empty()) return {};
  std::vector<Span> spans{settled};
  if (sum_span(steps, settled, Detail::without_chains, SummaryPart::cells_and_ops).steps.dropped ==
      0)
    return spans;
  const auto skip = [&](Span span, const std::string& reason) {
    if (reason != drop_text::kSkippedNumber && reason != kNotMarked) return;
    spans.back().end = span.from;
    spans.push_back({span.end, settled.end});
  };
  Sweep{.level = kEntriesOnly,
        .walked_only = true,
        .saved = [](const Record& /*step*/) {},
        .dropped = skip}
      .run(steps, settled);
  std::erase_if(spans, [](Span span) { return span.empty(); });
  return spans;
}

std::vector<Stretch> stretches_of(const Source& source, Range range) {
  std::vector<Stretch> stretches;
  for (const StepPair& part : parts_of(source, range))
    stretches.push_back(stretch_of(source, part));
  if (stretches.empty()) stretches.push_back({source, range});
  return stretches;
}

Stretch generations_of(const Source& source, Range range) {
  const std::vector<StepPair> parts = parts_of(source, range);
  if (parts.empty()) return {source, range};
  return stretch_of(source, *std::ranges::max_element(parts, {}, [](const StepPair& part) {
                      return part.second.triggered_ns - part.first.triggered_ns +
                             part.first.duration_ns;
                    }));
}

}  // namespace lastin::query
