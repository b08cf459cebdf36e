// `runs` of an experiment.
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "query/commands/experiment/experiment.h"
#include "query/live/catalog.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/step_source.h"

namespace lastin::query {
namespace {

Cell saved_steps_in(const ExperimentJob& job, Span steps) {
  if (steps.empty()) return {};
  const Span own{job.own_number(steps.from), job.own_number(steps.end)};
  return sum_span(job.source, own.within(resolve(job.source, {}).settled), Detail::without_chains,
                  SummaryPart::cells_and_ops)
      .steps;
}

// In order, and apart.
std::vector<Span> joined_spans(std::vector<Span> spans) {
  std::ranges::sort(spans, {}, &Span::from);
  std::vector<Span> all;
  for (const Span span : spans) {
    if (all.empty() || span.from > all.back().end) all.push_back(span);
    all.back().end = std::max(all.back().end, span.end);
  }
  return all;
}

Json experiment_job_json(const ExperimentJob& job, std::span<const ExperimentJob> later) {
  std::vector<Span> again;
  for (const ExperimentJob& other : later) {
    const Span both = other.known.within(job.known);
    if (both.empty()) continue;
    const Span own{other.own_number(both.from), other.own_number(both.end)};
    for (const Span span :
         without_skipped(other.source, own.within(resolve(other.source, {}).settled)))
      again.push_back({span.from + other.shift, span.end + other.shift});
  }
  std::uint64_t repeated = 0;
  Nanos repeated_ns = 0;
  for (const Span span : joined_spans(std::move(again))) {
    const Cell steps = saved_steps_in(job, span.within(job.known));
    repeated += steps.saved;
    repeated_ns = add_times(repeated_ns, steps.total_ns);
  }
  const Cell all = saved_steps_in(job, job.known);
  return {{"left_out", nullptr},      {"barrier", job.source.barrier()},
          {"first", job.known.from},  {"last", job.known.last()},
          {"saved_steps", all.saved}, {"elapsed_ns", all.total_ns},
          {"repeated", repeated},     {"repeated_ns", repeated_ns}};
}

Nanos sum_over_runs(const std::vector<Json>& rows, const char* field) {
  Nanos sum = 0;
  for (const Json& row : rows) sum = add_times(sum, row.value(field, Nanos{}));
  return sum;
}

}  // namespace

Listing<Json> experiment_runs(Reader& reader, std::string_view selector, const OpenJob& open) {
  const Reader::Question question(reader);
  Listing<Json> rows = runs(reader, selector);
  std::map<std::string, Json*> by_selector;
  for (Json& row : rows.items) by_selector[row["selector"]] = &row;
  const auto add_to = [&](const std::string& run, const Json& more) {
    if (by_selector.contains(run)) by_selector[run]->update(more);
  };
  try {
    const std::optional<Experiment> experiment = open_experiment(reader, selector, open);
    if (!experiment) return rows;
    for (const auto& [run, why] : experiment->left_out) add_to(run, {{"left_out", why}});
    for (std::span jobs(experiment->jobs); !jobs.empty(); jobs = jobs.subspan(1)) {
      add_to(jobs[0].selector, experiment_job_json(jobs[0], jobs.subspan(1)));
      add_to(jobs[0].selector, {{"own_numbers", experiment->own_numbers}});
      if (!jobs[0].number_doubt().empty())
        add_to(jobs[0].selector, {{"number_doubt", jobs[0].number_doubt()}});
    }
  } catch (const NotFound& lack) {
    for (Json& row : rows.items) row["left_out"] = lack.what();
  } catch (const Unsure& error) {
    if (rows.doubt.empty()) rows.doubt = error.what();
  }
  return rows;
}

std::string experiment_runs_text(const std::vector<Json>& rows) {
  Table table({"run", ">first", ">last", ">steps", ">took", ">mean", ">run again"});
  std::uint64_t jobs = 0;
  bool own_numbers = false;
  for (const Json& row : rows) {
    if (!row.contains("left_out")) return "";
    if (!row["left_out"].is_null()) {
      table.remark(text_of(row["selector"]) + " is left out: " + text_of(row["left_out"]));
      continue;
    }
    ++jobs;
    own_numbers = row["own_numbers"];
    const Nanos steps = row["saved_steps"];
    table.row({text_of(row["selector"]), text_of(row["first"]), text_of(row["last"]),
               text_of(row["saved_steps"]), time_text(row["elapsed_ns"]),
               steps == 0 ? "?" : time_text(row["elapsed_ns"].get<Nanos>() / steps),
               own_numbers ? text_of(row["repeated"]) : "?"});
  }
  if (jobs == 0) return "";
  std::string text = fmt::format("\n{}{} ran {} in {}.\n", table.str(), count_text(jobs, "job"),
                                 count_text(sum_over_runs(rows, "saved_steps"), "step"),
                                 time_text(sum_over_runs(rows, "elapsed_ns")));
  if (!own_numbers) {
    return text +
           "The program marks no steps, so they count on from job to job, and repeats cannot be "
           "told.\n";
  }
  const Nanos repeated = sum_over_runs(rows, "repeated");
  if (repeated == 0) return text;
  return text + fmt::format("Of that, {} went on {} that a later job ran again.\n",
                            time_text(sum_over_runs(rows, "repeated_ns")),
                            count_text(repeated, "step"));
}

}  // namespace lastin::query
