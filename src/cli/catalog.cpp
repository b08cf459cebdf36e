// `lastin runs` and `lastin barriers`.
#include "query/live/catalog.h"

#include "cli/commands.h"
#include "cli/reading.h"
#include "store/reader/run_pattern.h"

namespace lastin::cli {

Action define_runs(CLI::App& command) {
  const auto reading = std::make_shared<Reading>();
  add_store_options(command, reading->store);
  command
      .add_option("--run", reading->run,
                  "Only this run, NAME or NAME@ID, or a chain of jobs such as 'exp-*'")
      ->type_name("NAME");
  add_step_options(command, *reading);
  add_json_flag(command, reading->json);
  return [reading] {
    if ((reading->component || reading->step_at) && !is_run_pattern(reading->run))
      throw BadInput(
          "only a chain of jobs is listed with its steps; name one, as in --run 'exp-*'");
    print_rows(query::experiment_runs(reading->reader(), reading->run, reading->job_opener()),
               reading->json, [](const auto& rows) {
                 return query::runs_text(rows) + query::experiment_runs_text(rows);
               });
    return 0;
  };
}

Action define_barriers(CLI::App& command) {
  const auto reading = std::make_shared<Reading>();
  add_store_options(command, reading->store);
  add_run_option(command, reading->run);
  add_json_flag(command, reading->json);
  return [reading] {
    print_rows(query::barriers(reading->reader(), reading->run), reading->json,
               query::barriers_text);
    return 0;
  };
}

}  // namespace lastin::cli
