#include "query/commands/experiment/experiment_why.h"

#include <algorithm>

#include "query/read/escape.h"
#include "query/read/set_up.h"
#include "query/read/words.h"
#include "query/totals/at_time.h"

namespace lastin::query {
namespace {

void put_first(std::vector<JobsAnswer>& answers, auto is_wanted) {
  const auto found = std::ranges::find_if(answers, is_wanted);
  if (found != answers.end()) std::rotate(answers.begin(), found, found + 1);
}

Nanos start_of_job_unix_ns(const ExperimentJob& job) {
  const RunInfo& run = *job.source.run;
  return run.started_unix_ns + set_up_ns(*job.source.reader, run).value_or(0);
}

}  // namespace

std::vector<JobsAnswer> experiment_step(const Experiment& experiment, Generation step) {
  std::vector<JobsAnswer> answers;
  const ExperimentJob* to_come = nullptr;
  for (const ExperimentJob& job : experiment.jobs) {
    if (job.own_part({step, step}))
      answers.insert(answers.begin(), {&job, why(job.source, job.own_number(step))});
    const bool may_get_it = &job == &experiment.jobs.back() || !job.closed;
    if (may_get_it && step >= job.known.end &&
        (to_come == nullptr || job.known.end >= to_come->known.end))
      to_come = &job;
  }
  if (answers.empty() && to_come != nullptr)
    answers.push_back({to_come, why(to_come->source, to_come->own_number(step))});
  if (answers.empty() && !experiment.doubt.empty()) throw Unsure(experiment.doubt);
  if (answers.empty() && !experiment.unclosed.empty()) {
    throw Unsure(
        fmt::format("no job is known to have run step {}, but the records of run {} are not whole",
                    raw(step), experiment.unclosed));
  }
  if (answers.empty()) {
    throw NotFound(fmt::format("no job ran step {}; `lastin runs --run {}` shows the steps of each",
                               raw(step), shell_word(experiment.pattern)));
  }
  put_first(answers, [](const JobsAnswer& one) { return one.answer.state == State::saved; });
  return answers;
}

std::vector<JobsAnswer> experiment_step_at(const Experiment& experiment, std::string_view time) {
  const ExperimentJob* job = experiment.jobs.data();
  const Nanos unix_ns = start_of_job_unix_ns(*job) + parse_time_in_run(time, job->source);
  for (const ExperimentJob& later : experiment.jobs) {
    if (start_of_job_unix_ns(later) <= unix_ns) job = &later;
  }
  try {
    const Generation own = generation_at(job->source, unix_ns - start_of_job_unix_ns(*job));
    std::vector<JobsAnswer> answers = experiment_step(experiment, own + job->shift);
    put_first(answers, [&](const JobsAnswer& one) { return one.job == job; });
    return answers;
  } catch (const BadInput& error) {
    throw BadInput(fmt::format("{} was the latest job then: {}", job->selector, error.what()));
  }
}

std::string experiment_why_json(std::span<const JobsAnswer> step) {
  const auto& [job, answer] = step.front();
  Json all = Json::parse(why_json(job->source, answer));
  all.update({{"generation", answer.record.generation + job->shift},
              {"selector", job->selector},
              {"run_generation", answer.record.generation},
              {"also_in", Json::array()}});
  if (!job->number_doubt().empty()) all.emplace("number_doubt", job->number_doubt());
  for (const auto& [other, its] : step.subspan(1)) {
    all["also_in"].push_back(
        {{"selector", other->selector},
         {"state", word(its.state)},
         {"duration_ns", its.state == State::saved ? Json(its.record.duration_ns) : Json()}});
  }
  return dump(all) + '\n';
}

std::string experiment_why_text(std::span<const JobsAnswer> step, Links links) {
  const auto& [job, answer] = step.front();
  const std::uint64_t own = raw(answer.record.generation);
  std::string text = fmt::format("Step {} is {} run {}.\n", own + job->shift,
                                 job->shift == 0 ? "in" : fmt::format("step {} of", own),
                                 printable(job->selector));
  if (const std::string doubt = job->number_doubt(); !doubt.empty()) {
    const char* const what =
        job->shift_doubt.empty() ? "The model's number may be lower" : "That may change";
    text += printable(fmt::format("{}: {}", what, doubt)) + ".\n";
  }
  for (const auto& [other, its] : step.subspan(1)) {
    text += fmt::format("It is also in run {}, where it {}.\n", printable(other->selector),
                        its.state == State::saved ? "took " + time_text(its.record.duration_ns)
                                                  : fmt::format("is {}", word(its.state)));
  }
  return text + why_text(job->source, answer, links);
}

}  // namespace lastin::query
