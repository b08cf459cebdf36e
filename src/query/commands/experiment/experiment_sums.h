// `top` and `profile` of an experiment. Each job is judged against its own usual step, and the
// jobs' rows are then added up. A step that ran twice counts twice, since both took their time.
//
// A node is the same only in jobs of one size, which its row gives as `of_nodes`. A row's `host` or
// `nodes` is null if the jobs differ in that. It also has `of_jobs`, the number that it took part
// in, and but for a node `jobs`: each one's own row, with its `selector`.
#pragma once

#include "query/commands/experiment/experiment.h"
#include "query/commands/top/top.h"
#include "query/read/words.h"

namespace lastin::query {

// As top(). A step, and a row's `worst`, also have selector and run_generation. The other rows have
// `led_jobs`, the number of jobs in which they cost most.
Ranking experiment_top(const Experiment& experiment, const TopOptions& options);

// One of the functions of profile.h.
using ProfileOfJob = std::function<Listing<Json>(const Source&, Range)>;

// Nodes and hosts differ in their jobs, so they come by `relative_work`: their work over
// `even_work_ns`, which is that of as many mean nodes of the same jobs.
Listing<Json> experiment_profile(const Experiment& experiment, Range range,
                                 const ProfileOfJob& of_job);

// To a table with one line for each row. It does nothing unless they are an experiment's.
void add_job_columns(Table& table, const std::vector<Json>& rows);

}  // namespace lastin::query
