#include "query/commands/experiment/experiment.h"

#include <fmt/format.h>

#include <algorithm>

#include "query/commands/compare/counterpart.h"
#include "query/commands/profile/profile.h"
#include "query/read/escape.h"
#include "query/read/sweep.h"
#include "query/steps/components.h"
#include "query/steps/step_source.h"
#include "store/reader/run_pattern.h"

namespace lastin::query {
namespace {

// The program marked its steps, or gave its barrier a first generation.
bool numbers_its_steps(const ExperimentJob& job) {
  const Source& source = job.source;
  if (!source.log.holds_steps()) return source.log.info.first != Generation{};
  const std::optional<Record> step =
      nearest_saved(source, resolve(source, {}).settled, Direction::forward);
  return step && !step->step_was_found();
}

// Until then it runs, or `lastin recover` may bring more.
bool is_closed(Reader& reader, const Run& run, std::string& doubt) {
  const std::vector<Progress> barriers = reader.barriers(run.info.id).at_least(doubt);
  return (run.note || !barriers.empty()) && std::ranges::all_of(barriers, &Progress::closed) &&
         std::ranges::all_of(reader.facts(run.info.id).at_least(doubt), &Progress::closed);
}

// Ranks may be moved between components from job to job, so that another one is the largest. The
// first job decides, so that no answer changes as the chain grows.
class LikeSteps {
 public:
  explicit LikeSteps(std::optional<StepChoice> choice) : choice_(std::move(choice)) {}

  // Throws NotFound.
  Source in_run_of(const Source& guess) try {
    if (!guess.log.holds_steps()) return guess;
    std::optional<Source>& first =
        components_of(*guess.reader, *guess.run).size() > 1 ? coupled_ : single_;
    return first ? sequel(*first, guess, choice_) : first.emplace(guess);
  } catch (const BadInput& unlike) {
    throw NotFound(unlike.what());
  }

 private:
  std::optional<StepChoice> choice_;
  std::optional<Source> coupled_;
  std::optional<Source> single_;
};

struct OpenedRun {
  bool closed = false;
  std::string doubt;
  std::optional<Source> source;
  std::exception_ptr failure;  // Or else why it has none.
};

// Each with a copy of `open`, which may have a state.
std::vector<OpenedRun> open_together(Reader& reader, std::span<const Run> runs,
                                     const OpenJob& open) {
  std::vector<OpenedRun> opened(runs.size());
  on_spare_cores(runs.size(), [&](std::size_t i) {
    opened[i].closed = is_closed(reader, runs[i], opened[i].doubt);
    try {
      const OpenJob own = open;  // NOLINT(performance-unnecessary-copy-initialization)
      opened[i].source = own(full_name(runs[i].info));
    } catch (const NotFound&) {
      opened[i].failure = std::current_exception();
    }
  });
  return opened;
}

void leave_out(Experiment& experiment, const std::string& why, auto is_odd) {
  std::erase_if(experiment.jobs, [&](const ExperimentJob& job) {
    if (!is_odd(job)) return false;
    experiment.left_out.emplace_back(job.selector, why);
    return true;
  });
}

// A job that died in its set-up has collectives, and maybe a loop, that are not the others' steps.
void keep_like_jobs(Experiment& experiment) {
  const bool mpi = experiment.jobs.back().source.run->mpi;
  leave_out(experiment, "it is another kind of program than the newest",
            [&](const ExperimentJob& job) { return job.source.run->mpi != mpi; });
  const auto has_steps = [](const ExperimentJob& job) { return job.source.reads_as_steps(); };
  if (std::ranges::any_of(experiment.jobs, has_steps)) {
    leave_out(experiment, "it has no steps", std::not_fn(has_steps));
  } else {
    const std::string barrier = experiment.jobs.back().source.barrier();
    leave_out(experiment, "its main barrier is not " + barrier,
              [&](const ExperimentJob& job) { return job.source.barrier() != barrier; });
  }
  experiment.own_numbers = std::ranges::any_of(experiment.jobs, numbers_its_steps);
  leave_out(experiment, "it marks no steps, and others do", [&](const ExperimentJob& job) {
    return experiment.own_numbers && job.source.log.holds_steps() && !numbers_its_steps(job);
  });
}

}  // namespace

std::string ExperimentJob::number_doubt() const {
  if (!shift_doubt.empty() || !counts_on) return shift_doubt;
  return "the program does not number its steps, so any that a restart ran again count twice";
}

std::optional<Range> ExperimentJob::own_part(Range range) const {
  const Span part =
      known.within({range.from.value_or(known.from), range.to ? *range.to + 1 : known.end});
  if (part.empty()) return std::nullopt;
  // With an open end, the answer is that of the job alone.
  Range own;
  if (part.from > known.from) own.from = own_number(part.from);
  if (part.end < known.end) own.to = own_number(part.last());
  return own;
}

std::vector<std::pair<const ExperimentJob*, Range>> Experiment::parts(Range range) const {
  check_order(range);
  std::vector<std::pair<const ExperimentJob*, Range>> found;
  for (const ExperimentJob& job : jobs) {
    if (const std::optional<Range> own = job.own_part(range)) found.emplace_back(&job, *own);
  }
  if (const ExperimentJob& last = jobs.back(); found.empty())
    found.emplace_back(&last, Range{last.own_number(last.known.end)});
  return found;
}

std::string Experiment::left_out_text() const {
  std::string text;
  for (const auto& [selector, why] : left_out)
    text += printable(fmt::format("Run {} is left out: {}.", selector, why)) + '\n';
  const auto doubted =
      std::ranges::find_if_not(jobs, &std::string::empty, &ExperimentJob::shift_doubt);
  if (doubted != jobs.end()) {
    text += printable(fmt::format("From run {} on, the steps' numbers may change: {}.",
                                  doubted->selector, doubted->shift_doubt)) +
            '\n';
  }
  return text;
}

Source open_job_barrier(Reader& reader, std::string_view run, std::string_view barrier) {
  Source source = open_main_barrier(reader, run, barrier);
  if (barrier != kStep) return source;
  const std::vector<RecordedLoop> loops = rival_loops(source);
  return loops.empty() ? source : loops.front().source;
}

std::optional<Experiment> open_experiment(Reader& reader, std::string_view selector,
                                          const OpenJob& open,
                                          const std::optional<StepChoice>& choice) {
  if (!is_run_pattern(selector)) return std::nullopt;
  const Reader::Question question(reader);
  std::string doubt;
  const std::vector<Run> runs = runs_that_fit(reader.runs().at_least(doubt), selector);
  if (runs.empty()) return std::nullopt;
  if (!doubt.empty()) throw Unsure(doubt);
  Experiment experiment{std::string(selector)};
  std::vector<ExperimentJob>& jobs = experiment.jobs;
  std::string earlier_doubt;
  std::string shift_doubt;
  std::string refusal;  // With its advice.
  LikeSteps like(choice);
  const std::vector<OpenedRun> all_opened = open_together(reader, runs, open);
  for (const Run& run : runs) {
    const OpenedRun& opened = all_opened[&run - runs.data()];
    earlier_doubt = experiment.doubt;
    if (experiment.doubt.empty()) experiment.doubt = opened.doubt;
    const bool closed = opened.closed;
    try {
      if (!opened.source) std::rethrow_exception(opened.failure);
      const Source source = like.in_run_of(*opened.source);
      const Window window = resolve(source, {});
      if (experiment.doubt.empty()) experiment.doubt = window.doubt;
      if (window.all.empty()) throw NotFound("it has no steps");
      if (shift_doubt.empty() && !jobs.empty())
        shift_doubt = unlike_loops(jobs.back().source, source);
      jobs.push_back({run.selector, source, window.all, 0, closed, shift_doubt});
    } catch (const NotFound& lack) {
      refusal = lack.what();
      experiment.left_out.emplace_back(run.selector, refusal.substr(0, refusal.find("; ")));
      if (!closed) experiment.unclosed = run.selector;
    }
    if (closed || !shift_doubt.empty()) continue;
    shift_doubt = fmt::format(
        "run {} may have more steps, since it is still running, or its records broke off",
        run.selector);
  }
  if (jobs.empty() && !experiment.doubt.empty()) throw Unsure(experiment.doubt);
  if (jobs.empty()) {
    throw NotFound(fmt::format("no run of {} can be read; as for {}, {}", selector,
                               runs.back().selector, refusal));
  }
  keep_like_jobs(experiment);
  if (experiment.own_numbers) {
    for (ExperimentJob& job : jobs) job.shift_doubt.clear();
    return experiment;
  }
  if (!earlier_doubt.empty()) throw Unsure(earlier_doubt);
  for (std::size_t i = 1; i < jobs.size(); ++i) {
    const Generation next = jobs[i - 1].known.end;
    jobs[i].counts_on = true;
    jobs[i].shift = next - jobs[i].known.from;
    jobs[i].known = {next, next + jobs[i].known.size()};
  }
  return experiment;
}

}  // namespace lastin::query
