#include "query/commands/top/top.h"

#include "cli/commands.h"
#include "cli/decimal.h"
#include "cli/reading.h"
#include "query/commands/experiment/experiment_sums.h"
#include "query/read/words.h"

namespace lastin::cli {

Action define_top(CLI::App& command) {
  const auto reading = std::make_shared<Reading>();
  const auto options = std::make_shared<query::TopOptions>();
  query::CauseFilter& filter = options->filter;
  add_barrier_options(command, *reading)
      ->description("A barrier (default: step under MPI, or else all)");
  command
      .add_option_function<std::string>(
          "--by", [options](const std::string& word) { options->by = query::parse_by(word); },
          "What to rank (default: step)")
      ->type_name("step|node|rank|host|op|link|file");
  add_limit_option(command, options->limit, "How many rows, 10,000 at most");
  add_range_options(command, options->range);
  command
      .add_option_function<std::uint32_t>(
          "--node,--rank", [&filter](std::uint32_t node) { filter.node = NodeId{node}; },
          "Only steps that this node was a cause of, by its excess")
      ->type_name("N")
      ->transform(without_leading_zeros);
  command.add_option("--host", filter.host, "The same for a host")->type_name("NAME");
  command.add_option("--op", filter.op, "The same for an op")->type_name("NAME");
  command
      .add_option_function<std::string>(
          "--kind",
          [&filter](const std::string& word) { filter.kind = query::parse_cause_kind(word); },
          "The same for a kind of cause")
      ->type_name("op|message|relay|profiler|unknown");
  add_routine_option(command, options->routine);
  add_json_flag(command, reading->json);
  return [reading, options] {
    const auto experiment = reading->experiment();
    const auto sources =
        experiment ? std::vector{experiment->jobs.back().source} : reading->sources();
    const query::Ranking ranking =
        experiment ? query::experiment_top(*experiment, *options) : query::top(sources, *options);
    print_rows(ranking, reading->json, [&](const auto& /*rows*/) {
      return query::top_text(ranking, options->by,
                             query::node_word(sources.empty() ? RunInfo() : *sources[0].run));
    });
    return 0;
  };
}

}  // namespace lastin::cli
