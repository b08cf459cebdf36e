// What the commands that read a store have in common.
#pragma once

#include <memory>
#include <string>

#include "cli/options.h"
#include "query/commands/experiment/experiment.h"
#include "query/read/json.h"
#include "query/steps/step_source.h"

namespace lastin::cli {

struct Reading {
  StoreAddress store;
  std::string run;
  std::string barrier;
  query::Range range;
  std::optional<std::string> component;
  std::optional<std::string> step_at;
  std::optional<Generation> first_step;
  std::optional<Generation> first_generation;
  bool json = false;

  // Opens the store at the first call.
  Reader& reader();
  // What --step-at and its flags say, for any ranks.
  [[nodiscard]] std::optional<StepChoice> choice() const;
  // The ranks of --component.
  std::optional<NodeSet> ranks_in(const RunInfo& job);
  query::Source source();
  // With no barrier named, as query::open_main_barrier() and open_barriers() choose.
  query::Source main_source();
  std::vector<query::Source> sources();
  // Opens what the flags choose in one job of an experiment.
  query::OpenJob job_opener();
  // Nothing unless `run` is a pattern. Tells of the runs that it leaves out, on standard error.
  std::optional<query::Experiment> experiment();

 private:
  std::shared_ptr<Reader> reader_;
};

// The store's flags, --run and the argument BARRIER, which is returned.
CLI::Option* add_barrier_options(CLI::App& command, Reading& reading);
// --component, --step-at and the flags that go with it, which add_barrier_options() adds too.
void add_step_options(CLI::App& command, Reading& reading);
// --from and --to.
void add_range_options(CLI::App& command, query::Range& range);
CLI::Option* add_generation_option(CLI::App& command, const std::string& name,
                                   std::optional<Generation>& generation, const std::string& help);
CLI::Option* add_routine_option(CLI::App& command, std::optional<std::string>& routine);
void add_limit_option(CLI::App& command, std::uint64_t& limit, const std::string& help);

// To standard output, at once.
void print(std::string_view text);
// Prints rows as JSON or through `as_text`, then throws Unsure if they may be incomplete.
void print_rows(const query::Listing<query::Json>& rows, bool json,
                const std::function<std::string(const std::vector<query::Json>&)>& as_text);

}  // namespace lastin::cli
