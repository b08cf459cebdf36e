#include "query/steps/step_source.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "query/steps/derived_steps.h"
#include "query/steps/recorded_steps.h"
#include "query/totals/windows.h"

namespace lastin::query {
namespace {

// Nothing until it has a step.
std::optional<Source> derive_steps(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                   const std::shared_ptr<const StoredRun>& saved, StepRule rule) {
  auto steps = std::make_shared<DerivedSteps>(reader, *run, saved, std::move(rule));
  const Progress progress = steps->progress();
  // A job that hung in its first step has that one to tell of.
  if (progress.end > progress.log.info.first ||
      (!steps->rule().marks.empty() && steps->unfinished()))
    return Source{&reader, run, steps->log(), {}, steps};
  return std::nullopt;
}

std::vector<Source> derived_loops(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                  const std::shared_ptr<const StoredRun>& saved,
                                  const StepRule& first, std::vector<StepRule> later) {
  later.insert(later.begin(), first);
  std::vector<Source> loops;
  for (StepRule& rule : later) {
    if (auto steps = derive_steps(reader, run, saved, std::move(rule)))
      loops.push_back(std::move(*steps));
  }
  return loops;
}

// With the name `step`, only the first is looked for.
std::vector<Source> loops_of(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                             const NodeSet& ranks, std::string_view name) {
  const auto saved = std::make_shared<const StoredRun>(reader, run->id);
  std::string doubt = saved->progress().doubt;
  std::vector<Source> loops;
  if (saved->facts.empty()) {
    for (const Progress& log : reader.steps(run->id).at_least(doubt)) {
      if (ranks.empty() || share_ranks(ranks, log.log.info.members))
        loops.push_back({&reader, run, log.log});
    }
  } else if (const std::optional<StepRule> first = first_rule(*saved, ranks)) {
    loops =
        derived_loops(reader, run, saved, *first,
                      name == kStep ? std::vector<StepRule>() : later_rules(*saved, *first, ranks));
  }
  const auto is_other = [&](const Source& loop) { return !name.empty() && loop.barrier() != name; };
  if (name.find('@') != std::string_view::npos && std::ranges::all_of(loops, is_other)) {
    if (const std::optional<StepRule> early = loop_before_marks(*saved, ranks))
      loops = derived_loops(reader, run, saved, *early, later_rules(*saved, *early, ranks));
  }
  std::erase_if(loops, is_other);
  if (loops.empty() && !doubt.empty()) throw Unsure(doubt);
  return loops;
}

std::vector<RecordedLoop> longest_first(const std::vector<Source>& sources) {
  std::vector<RecordedLoop> loops;
  for (const Source& source : sources) {
    RecordedLoop& loop = loops.emplace_back(RecordedLoop{source});
    if (sources.size() == 1) break;
    const Span settled = resolve(source, {}).settled;
    loop.steps = settled.size();
    loop.lasted_ns = period_of(source, settled).length_ns();
  }
  std::ranges::stable_sort(loops, std::greater(), &RecordedLoop::lasted_ns);
  return loops;
}

}  // namespace

std::vector<RecordedLoop> rival_loops(const Source& steps) {
  if (!steps.log.holds_steps() || steps.was_chosen()) return {};
  std::vector<Source> loops;
  if (steps.derived && steps.barrier() == kStep) {
    const std::shared_ptr<const StoredRun> saved = steps.derived->saved_run();
    std::vector<StepRule> later = later_rules(*saved, steps.derived->rule());
    if (later.empty()) return {};
    loops = derived_loops(*steps.reader, steps.run, saved, steps.derived->rule(), std::move(later));
  } else {
    loops = loops_of(*steps.reader, steps.run, {}, {});
  }
  return loops.size() > 1 ? longest_first(loops) : std::vector<RecordedLoop>();
}

std::optional<Source> find_steps_of(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                    const NodeSet& ranks, std::string_view name) {
  const std::vector<RecordedLoop> loops = longest_first(loops_of(reader, run, ranks, name));
  return loops.empty() ? std::nullopt : std::optional(loops.front().source);
}

std::vector<std::string> loop_names(Reader& reader, const std::shared_ptr<const RunInfo>& run) {
  std::vector<std::string> names;
  for (const RecordedLoop& loop : longest_first(loops_of(reader, run, {}, {})))
    names.push_back(loop.source.barrier());
  return names;
}

std::optional<Source> find_steps(Reader& reader, const std::shared_ptr<const RunInfo>& run,
                                 std::string_view name) {
  // If none is seen to have the name, the search for steps tells of any doubt.
  for (std::string doubt; const Progress& barrier : reader.barriers(run->id).at_least(doubt)) {
    if (barrier.log.info.name == (name.empty() ? kStep : name))
      return Source{&reader, run, barrier.log};
  }
  return find_steps_of(reader, run, {}, name);
}

void refuse_steps(Reader& reader, const RunInfo& run) {
  constexpr std::string_view kAdvice =
      "name the collective that begins a step with --step-at TEXT, or call lastin_step(n) in the "
      "program; `lastin barriers` lists what can be read without steps";
  const StoredRun saved(reader, run.id);
  saved.check_whole();
  const bool may_go_on = !saved.barriers.empty() && !saved.progress().over;
  if (const std::optional<StepRule> early = loop_before_marks(saved);
      early && (!saved.closed || saved.lacks_end)) {
    const std::string message = fmt::format(
        "the program of run {} can call lastin_step, and {}; its first loop is read as `{}@{}`",
        run.name,
        may_go_on ? "has marked no steps so far" : "had marked no steps when its records broke off",
        kStep, early->name);
    if (may_go_on) throw NoStepsYet(message, saved.has_stayed_silent());
    throw NotFound(message);
  }
  if (may_go_on) {
    throw NoStepsYet(
        fmt::format(
            "no time-step loop has been found in run {} so far, which takes 5 to 60 s of it; or {}",
            run.name, kAdvice),
        saved.has_stayed_silent());
  }
  if (saved.awaits_recover) {
    throw NotFound(
        fmt::format("the first steps of run {} have not reached the store; `lastin recover` "
                    "delivers what the job left in a file",
                    run.name));
  }
  if (saved.broke_off) {
    throw NotFound(
        fmt::format("no time-step loop had been found in run {} when its records broke off, which "
                    "takes 5 to 60 s of it; {}",
                    run.name, kAdvice));
  }
  const bool lacks_some = std::ranges::any_of(saved.barriers, [&](const auto& one) {
    return saved.first_dropped(one.first, {}, one.second.end) < one.second.end;
  });
  throw NotFound(fmt::format("no time-step loop was found in run {}{}; {}", run.name,
                             lacks_some ? ", some of whose generations were dropped" : "",
                             kAdvice));
}

Source cut_steps(Reader& reader, std::string_view run, const StepChoice& choice,
                 std::optional<Generation> last) {
  const auto info = std::make_shared<const RunInfo>(reader.find_run(run).info);
  if (!info->mpi) throw BadInput("--step-at is for MPI programs; name one of this run's barriers");
  if (choice.at.empty()) throw BadInput("--step-at is empty; give a part of a call path");
  const auto saved = std::make_shared<const StoredRun>(reader, info->id);
  std::string doubt = saved->progress().doubt;
  if (saved->facts.empty()) {
    if (auto steps = cut_recorded_steps(reader, info, choice, last)) return std::move(*steps);
  } else {
    saved->check_whole();
    for (const StepRule& rule : chosen_rules(*saved, choice)) {
      if (auto steps = derive_steps(reader, info, saved, rule)) return std::move(*steps);
      // Its steps may be saved all the same, and the next rule's are other ones.
      if (!saved->progress().doubt.empty()) break;
      if (saved->broke_off && rule.marks.empty() &&
          saved->barriers.at(rule.barrier).lacks_counted()) {
        throw Unsure(
            fmt::format("the generations of {} that hold the first such steps have not reached the "
                        "store; `lastin recover` may deliver them",
                        rule.barrier));
      }
      if (doubt.empty() && rule.loop.steps > 0) doubt = StepCutter::of(*saved, rule)->doubt();
    }
  }
  if (!doubt.empty()) throw Unsure(doubt);
  throw NotFound(
      fmt::format("no step of run {} begins at a call whose path holds '{}'; `lastin list BARRIER "
                  "--json` gives each generation's as `call`",
                  info->name, choice.at));
}

}  // namespace lastin::query
