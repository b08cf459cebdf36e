#include "cli/commands.h"
#include "cli/reading.h"
#include "query/commands/experiment/experiment_why.h"
#include "query/commands/why/explain.h"
#include "query/commands/why/why_text.h"
#include "query/totals/at_time.h"

namespace lastin::cli {

Action define_why(CLI::App& command) {
  struct Flags : Reading {
    std::optional<Generation> generation;
    std::optional<std::string> at;
    bool all = false;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags)->required();
  CLI::Option* generation =
      add_generation_option(command, "GENERATION", flags->generation, "Its number")->type_name("");
  command.add_option("--at", flags->at, "Or the one under way at 14:30, or at +90m from the start")
      ->type_name("TIME")
      ->excludes(generation);
  command.add_flag("--all", flags->all, "Show every link of every chain, as JSON always does");
  add_json_flag(command, flags->json);
  return [flags] {
    if (!flags->generation && !flags->at) {
      throw BadInput("GENERATION is required, or --at TIME; see `lastin why --help`");
    }
    const query::Links links = flags->all ? query::Links::all : query::Links::that_matter;
    if (const auto experiment = flags->experiment()) {
      const auto step = flags->at ? query::experiment_step_at(*experiment, *flags->at)
                                  : query::experiment_step(*experiment, flags->generation.value());
      print(flags->json ? query::experiment_why_json(step)
                        : query::experiment_why_text(step, links));
      return 0;
    }
    flags->range.to = flags->generation;
    const query::Source source = flags->source();
    if (flags->at) {
      flags->generation =
          query::generation_at(source, query::parse_time_in_run(*flags->at, source));
    }
    const query::Answer answer =
        (flags->json ? query::why : query::why_to_explain)(source, flags->generation.value());
    print(flags->json ? query::why_json(source, answer) : query::why_text(source, answer, links));
    return 0;
  };
}

}  // namespace lastin::cli
