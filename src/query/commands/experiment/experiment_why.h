// One step of an experiment.
#pragma once

#include "query/commands/experiment/experiment.h"
#include "query/commands/why/why_text.h"

namespace lastin::query {

struct JobsAnswer {
  const ExperimentJob* job = nullptr;
  Answer answer;  // In the job's own numbers.
};

// The step in each job that ran it. The one to tell of comes first: the latest that saved it.
// Throws NotFound for a step that lies before or between the jobs.
std::vector<JobsAnswer> experiment_step(const Experiment& experiment, Generation step);
// The same for the step that was under way at a time (at_time.h), which counts from the first job.
std::vector<JobsAnswer> experiment_step_at(const Experiment& experiment, std::string_view time);

// As why_json(), but `generation` is the experiment's number. It adds selector, run_generation (the
// job's own number) and also_in: [{selector, state, duration_ns}].
std::string experiment_why_json(std::span<const JobsAnswer> step);
std::string experiment_why_text(std::span<const JobsAnswer> step, Links links);

}  // namespace lastin::query
