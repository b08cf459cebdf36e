// lastin delete
#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "query/read/escape.h"
#include "query/read/json.h"
#include "query/steps/step_cache.h"
#include "store/collector/folder.h"
#include "store/reader/admin.h"
#include "store/reader/catalogue.h"

namespace lastin::cli {
namespace {

struct DeleteOptions {
  StoreAddress store;
  std::string run;
  bool force = false;
  bool json = false;
};

// One that has lost its name goes by "@ID", as `verify` shows it.
RunInfo find_doomed(const Reader::Connect& connect, const std::string& selector) try {
  std::string doubt;
  const std::vector<Run> runs = Reader(connect).runs().at_least(doubt);
  // Readers take the newest, but a deletion cannot be undone.
  std::vector<std::string> namesakes;
  for (const Run& run : runs) {
    if (run.info.name == selector) namesakes.push_back(run.selector);
  }
  if (namesakes.size() > 1) {
    throw BadInput(fmt::format("{} runs are named {}; choose with --run {}", namesakes.size(),
                               selector, fmt::join(namesakes, " or ")));
  }
  if (!namesakes.empty() && !doubt.empty()) {
    throw Unsure(fmt::format("{}; another run may have this name, so choose with --run {}", doubt,
                             selector + "@" + to_hex(choose_run({runs, ""}, selector).info.id)));
  }
  return choose_run({runs, doubt}, selector).info;
} catch (const NotFound&) {
  for (const LogId log : find_nameless(*connect())) {
    if (selector == "@" + to_hex(log.run)) return {log.run};
  }
  throw;
}

// A deletion that is interrupted leaves files, and no run that could be named again.
void finish_deletions(const std::filesystem::path& store) {
  for (const JobFolder& job : JobFolder::all_in(store)) {
    try {
      if (job.manifest().value_or(Manifest{}).run.deleted) job.empty();
    } catch (const std::runtime_error&) {
      continue;  // It may be another user's.
    }
  }
}

int run_delete(const DeleteOptions& options) {
  if (options.run.empty()) throw BadInput("--run is empty; name the run to delete");
  const Reader::Connect connect = connect_to(options.store);
  if (options.store.collectors.empty()) finish_deletions(options.store.dir);
  const RunInfo run = find_doomed(connect, options.run);
  const Vouched vouched{options.force};
  if (const JobFolder job = JobFolder::of(options.store.dir, run.id);
      options.store.collectors.empty() && job.exists()) {
    delete_job(job, run, vouched);
  } else {
    if (options.store.collectors.empty()) StoreFolder{options.store.dir}.refuse_unless_writable();
    delete_run(*connect(), run, vouched);
  }
  query::StepCache::forget(run.id);
  if (options.json) {
    fmt::print("{}\n", query::dump({{"run", run.name}, {"id", to_hex(run.id)}, {"deleted", true}}));
  } else {
    fmt::print("Deleted run {}@{}.\n", query::printable(run.name), to_hex(run.id));
  }
  return 0;
}

}  // namespace

Action define_delete(CLI::App& command) {
  const auto options = std::make_shared<DeleteOptions>();
  command.add_option("--run", options->run, "The run to delete, NAME or NAME@ID")
      ->type_name("NAME")
      ->required();
  command.add_flag("--force", options->force,
                   "You know that the run is gone, though lastin can see no sign of its end");
  add_store_options(command, options->store);
  add_json_flag(command, options->json);
  return [options] { return run_delete(*options); };
}

}  // namespace lastin::cli
