#include "query/top.h"

#include "cli/commands.h"
#include "cli/reading.h"

namespace lastin::cli {

Action define_top(CLI::App& command) {
  const auto reading = std::make_shared<Reading>();
  const auto options = std::make_shared<query::TopOptions>();
  query::CauseFilter& filter = options->filter;
  add_barrier_options(command, *reading)->description("A barrier (default: all of the run's)");
  command
      .add_option_function<std::string>(
          "--by", [options](const std::string& word) { options->by = query::parse_by(word); },
          "What to rank (default: step)")
      ->type_name("step|node|host|op");
  add_limit_option(command, options->limit, "How many rows, 10,000 at most");
  add_range_options(command, options->range);
  command
      .add_option_function<std::uint32_t>(
          "--node", [&filter](std::uint32_t node) { filter.node = NodeId{node}; },
          "Only steps that this node was the cause of, by its excess")
      ->type_name("N");
  command.add_option("--host", filter.host, "The same for a host")->type_name("NAME");
  command.add_option("--op", filter.op, "The same for an op")->type_name("NAME");
  command
      .add_option_function<std::string>(
          "--kind",
          [&filter](const std::string& word) { filter.kind = query::parse_cause_kind(word); },
          "The same for a kind of cause")
      ->type_name("op|message|relay");
  add_json_flag(command, reading->json);
  return [reading, options] {
    const auto sources = query::open_barriers(reading->reader(), reading->run, reading->barrier);
    print_rows(query::top(sources, *options), reading->json,
               [&](const auto& rows) { return query::top_text(rows, options->by); });
    return 0;
  };
}

}  // namespace lastin::cli
