// Several runs, such as a chain of restart jobs, that are read as one experiment.
//
// If the program numbers its steps, those are the experiment's numbers too, and a step that a
// restart ran again is in more than one job. Otherwise each job's steps count on from the last's.
#pragma once

#include "query/read/json.h"
#include "query/read/source.h"
#include "steps/step_choice.h"

namespace lastin::query {

struct ExperimentJob {
  std::string selector;
  Source source;
  Span known;               // Its steps so far, in the experiment's numbers.
  std::uint64_t shift = 0;  // By which those exceed its own.
  bool closed = false;      // No more of its steps can come.
  std::string shift_doubt;  // Why that may change, if it can.
  bool counts_on = false;   // From an earlier job, whose last steps it may have run again.

  // Why its steps' numbers may not be the model's, if so.
  [[nodiscard]] std::string number_doubt() const;
  [[nodiscard]] Generation own_number(Generation step) const {
    return Generation{raw(step) - shift};
  }
  // What it has of a range of the experiment, if anything, in its own numbers.
  [[nodiscard]] std::optional<Range> own_part(Range range) const;
};

struct Experiment {
  std::string pattern;
  bool own_numbers = false;
  std::vector<ExperimentJob> jobs;  // Oldest first. There is at least one.
  // The selector of each other run that fits the pattern, and why it has no place.
  std::vector<std::pair<std::string, std::string>> left_out;
  std::string unclosed;  // One of those, which may yet have steps.
  std::string doubt;

  [[nodiscard]] Reader& reader() const { return *jobs.front().source.reader; }
  // The jobs that have some of the range, each with own_part(). If none has, that is the last job
  // with a range past its end. Throws BadInput for a range that runs backwards.
  [[nodiscard]] std::vector<std::pair<const ExperimentJob*, Range>> parts(Range range) const;
  // A line for each run that is left out, and one if steps may get other numbers.
  [[nodiscard]] std::string left_out_text() const;
};

// Takes NAME@ID, and throws NotFound if that run lacks the steps.
using OpenJob = std::function<Source(const std::string& run)>;
// As open_main_barrier(). But `step` is the main loop too, since a long set-up has that name in
// some jobs and not in others.
Source open_job_barrier(Reader& reader, std::string_view run, std::string_view barrier);

// Nothing unless the selector is a pattern that fits a run. Throws NotFound if no run has the
// steps, and Unsure if a job or a step's number may be missed. `choice` is as for
// counterpart().
std::optional<Experiment> open_experiment(Reader& reader, std::string_view selector,
                                          const OpenJob& open,
                                          const std::optional<StepChoice>& choice = {});

// As runs(). For a pattern, a row also has `left_out`, which is why or null, and then barrier,
// own_numbers, first, last, saved_steps and elapsed_ns (of those saved), and repeated and
// repeated_ns (of those that a later job ran again).
Listing<Json> experiment_runs(Reader& reader, std::string_view selector, const OpenJob& open);
// What follows runs_text(). It is empty for other rows.
std::string experiment_runs_text(const std::vector<Json>& rows);

}  // namespace lastin::query
