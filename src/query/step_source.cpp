#include "query/step_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "query/step_count.h"
#include "query/sweep.h"
#include "record/batch_builder.h"
#include "steps/step_builder.h"

namespace lastin::query {
namespace {

// Between two looks at whether enough has been read.
constexpr std::uint64_t kGenerationsAtOnce = 32'768;

// If the call is `at_top` of its loop, the generation that ends at it holds the step before.
StepBuilder::Cut cut_at_text(const StepChoice& choice, StepCount& count, bool at_top) {
  return [&choice, &count, at_top, due = std::optional<Generation>(),
          holds = std::vector<std::optional<bool>>()](const StepBuilder::Asked& asked) mutable {
    const auto& [site, call, generation, end_ns, walked] = asked;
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
    if (count.lost() || enough()) return false;
    reader.read(barrier.log, next, std::min(next + kGenerationsAtOnce, barrier.end),
                [&](const Entry& entry) {
                  next = entry.end();
                  if (entry.kind != EntryKind::dropped)
                    return builder.add(decode_entry(entry, Detail::with_chains));
                  count.add_dropped({entry.first, entry.end()});
                  builder.add_dropped(entry.bytes);
                });
  }
  return true;
}

std::string uncounted_text(const Progress& barrier, Span gap) {
  return fmt::format(
      "generations {} to {} of {} were dropped, so the steps among them cannot be counted, and the "
      "numbers of later ones are not known; --first-generation {} counts anew from there, and "
      "--first-step N numbers the first",
      raw(gap.from), raw(gap.last()), barrier.log.info.name, raw(gap.end));
}

CutSteps cut(Reader& reader, const Progress& barrier, const std::optional<Source>& recorded,
             const StepChoice& choice, std::optional<Generation> last) {
  CutSteps steps{barrier};
  Progress& progress = steps.progress;
  progress.log.info.name = kStepsLog;
  progress.end = progress.log.info.first = choice.first;
  progress.saved = progress.dropped = progress.pending = 0;
  const auto keep = [&](Entry entry) {
    (entry.kind == EntryKind::dropped ? progress.dropped : progress.saved) += entry.count;
    progress.end = entry.end();
    steps.entries.push_back(std::move(entry));
  };
  // The steps of one call may be more than a batch can hold, or in a form that it cannot.
  const auto keep_saved = [&](RecordColumns columns) {
    BatchBuilder batch(kBatchRecords);
    for (std::size_t row = 0; row < columns.size(); batch.clear()) {
      row = batch.add(columns, row, columns.size());
      const RecordColumns& part = batch.columns();
      keep({EntryKind::batch, part.first, part.size(), encode_columns(part)});
    }
  };
  const auto keep_dropped = [&](Generation first, std::uint64_t count, const std::string& reason) {
    keep({EntryKind::dropped, first, count, reason});
  };

  StepBuilder builder(Label(barrier.log.info.name), Label(choice.at));
  StepCount count(barrier, recorded, choice.first);
  StepCount trial = count;
  const bool at_top = names_call_at_top(barrier, recorded, choice);
  builder.start(cut_at_text(choice, trial, at_top), std::nullopt);
  feed(builder, trial, reader, barrier, choice.from, [&] { return builder.knows_usual(); });
  builder.start(cut_at_text(choice, count, at_top), StepBuilder::Output{keep_saved, keep_dropped});
  const bool read_all = feed(builder, count, reader, barrier, choice.from,
                             [&] { return last && progress.end > *last; });
  if (count.lost() || (read_all && barrier.over)) builder.finish(at_top);
  // A barrier with dropped generations may have no such collective at all.
  if (const std::optional<Span>& gap = count.gap();
      gap && (count.lost() || !steps.entries.empty())) {
    progress.doubt = uncounted_text(barrier, *gap);
    if (steps.entries.empty()) throw Unsure(progress.doubt);
  }
  return steps;
}

// A step may begin and end inside generations. Each counts for the side that has most of it.
bool lies_mostly_before(const Source& generations, Generation generation, Nanos time_ns) {
  const std::optional<Record> record = nearest_saved(
      generations, resolve(generations, {generation, generation}).settled, Direction::forward);
  return record && add_times(record->triggered_ns, -record->duration_ns / 2) < time_ns;
}

std::vector<RecordedLoop> longest_first(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                        const std::vector<Progress>& logs) {
  std::vector<RecordedLoop> loops;
  for (const Progress& log : logs) {
    RecordedLoop& loop = loops.emplace_back(RecordedLoop{{&reader, run, log.log}});
    if (logs.size() == 1) break;
    const Span settled{log.log.info.first, log.end};
    loop.steps = settled.size();
    const std::optional<Record> first = nearest_saved(loop.source, settled, Direction::forward);
    const std::optional<Record> last = nearest_saved(loop.source, settled, Direction::back);
    if (first && last) loop.lasted_ns = add_times(last->triggered_ns, -first->triggered_ns);
    if (last) loop.lasted_ns = add_times(loop.lasted_ns, last->duration_ns);
  }
  std::ranges::stable_sort(loops, std::greater(), &RecordedLoop::lasted_ns);
  return loops;
}

}  // namespace

std::vector<RecordedLoop> rival_loops(Reader& reader, const std::shared_ptr<const RunInfo>& run) {
  const std::vector<Progress> logs = reader.steps(run->id).items;
  return logs.size() > 1 ? longest_first(reader, run, logs) : std::vector<RecordedLoop>();
}

std::optional<Source> continuation_of(const Source& source) {
  if (source.cut || !source.log.holds_steps()) return std::nullopt;
  const std::vector<Progress> logs = source.reader->steps(source.run->id).items;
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
  const std::vector<Progress> logs = source.reader->steps(source.run->id).items;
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

std::optional<Source> find_steps(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                 std::string_view name) {
  const Listing<Progress> barriers = reader.barriers(run->id);
  for (const Progress& barrier : barriers.items) {
    if (barrier.log.info.name == (name.empty() ? kStep : name))
      return Source{&reader, run, barrier.log};
  }
  Listing<Progress> steps = reader.steps(run->id);
  std::erase_if(steps.items, [&](const Progress& log) {
    return !name.empty() && Source{.log = log.log}.barrier() != name;
  });
  if (!steps.items.empty()) return longest_first(reader, run, steps.items).front().source;
  if (!steps.doubt.empty()) throw Unsure(steps.doubt);
  return std::nullopt;
}

void refuse_steps(Reader& reader, const RunInfo& run) {
  constexpr std::string_view kAdvice =
      "name the collective that begins a step with --step-at TEXT, or call lastin_step(n) in the "
      "program; `lastin barriers` lists what can be read without steps";
  const std::vector<Progress> barriers = reader.barriers(run.id).items;
  if (!std::ranges::all_of(barriers, &Progress::over)) {
    throw NoStepsYet(fmt::format(
        "no time-step loop has been found in run {} so far, which takes 5 to 60 s of it; or {}",
        run.name, kAdvice));
  }
  throw NotFound(fmt::format("no time-step loop was found in run {}; {}", run.name, kAdvice));
}

Source cut_steps(Reader& reader, std::string_view run, const StepChoice& choice,
                 std::optional<Generation> last) {
  const auto info = std::make_shared<const RunInfo>(reader.find_run(run).info);
  if (!info->mpi) throw BadInput("--step-at is for MPI programs; name one of this run's barriers");
  if (choice.at.empty()) throw BadInput("--step-at is empty; give a part of a call path");
  Listing<Progress> barriers = reader.barriers(info->id);
  if (!barriers.doubt.empty()) throw Unsure(barriers.doubt);
  const std::optional<Source> recorded = find_steps(reader, info);
  // A set-up may make the loop's calls too, and on more ranks.
  std::optional<Record> one;
  if (recorded) one = nearest_saved(*recorded, resolve(*recorded, {}).settled, Direction::forward);
  std::ranges::stable_sort(barriers.items, std::greater(), [&](const Progress& barrier) {
    return std::tuple(one && one->step && one->step->barrier.name() == barrier.log.info.name,
                      barrier.log.info.members.size(), barrier.saved);
  });
  for (const Progress& barrier : barriers.items) {
    auto steps = std::make_shared<const CutSteps>(cut(reader, barrier, recorded, choice, last));
    if (!steps->entries.empty()) return {&reader, info, steps->progress.log, steps};
  }
  throw NotFound(fmt::format(
      "no step of run {} begins at a collective whose call path holds '{}'; `lastin list BARRIER "
      "--json` gives each generation's as `call`",
      info->name, choice.at));
}

Stretch generations_of(const Source& source, Range range) {
  if (!source.log.holds_steps()) return {source, range};
  const Span settled = resolve(source, range).settled;
  const std::optional<Record> first = nearest_saved(source, settled, Direction::forward);
  const std::optional<Record> last = nearest_saved(source, settled, Direction::back);
  if (!first || !last || !first->step || !last->step) return {source, range};
  const Source generations{source.reader, source.run,
                           source.reader->find_barrier({*source.run, {}, source.run->name},
                                                       first->step->barrier.name())};
  Generation from = first->step->first;
  Generation to = last->step->last;
  if (lies_mostly_before(generations, to + 1, last->triggered_ns)) ++to;
  const Nanos start_ns = add_times(first->triggered_ns, -first->duration_ns);
  if (from < to && lies_mostly_before(generations, from, start_ns)) ++from;
  return {generations, {from, to}};
}

}  // namespace lastin::query
