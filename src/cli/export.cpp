#include "cli/commands.h"
#include "cli/reading.h"
#include "query/commands/export/list.h"
#include "query/commands/export/perfetto.h"
#include "query/commands/export/rank_table.h"

namespace lastin::cli {

Action define_export(CLI::App& command) {
  struct Flags : Reading {
    std::string format;
    std::string by;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags);
  CLI::Option* format =
      command
          .add_option("--format", flags->format, "A trace with flow arrows, or a row a generation")
          ->type_name("")
          ->check(CLI::IsMember({"perfetto", "csv"}));
  CLI::Option* by =
      command.add_option("--by", flags->by, "CSV with a row for each rank and window")
          ->type_name("")
          ->check(CLI::IsMember({"node", "rank"}));
  add_range_options(command, flags->range);
  add_json_flag(command, flags->json);
  command.get_option("--json")->needs(by)->excludes(format);
  return [flags] {
    if (!flags->by.empty()) {
      if (flags->format == "perfetto") throw BadInput("--by gives a table; leave out --format");
      const auto experiment = flags->experiment();
      query::export_ranks(experiment ? *experiment : query::alone(flags->main_source()),
                          flags->range,
                          flags->json ? query::TableFormat::json : query::TableFormat::csv,
                          flags->component, print);
    } else if (flags->barrier.empty() || flags->format.empty()) {
      throw BadInput("BARRIER and --format are required, or --by rank; see `lastin export --help`");
    } else if (flags->format == "csv") {
      query::list(flags->source(), {flags->range, query::ListFormat::csv}, print);
    } else {
      query::export_perfetto(flags->source(), flags->range, print);
    }
    return 0;
  };
}

}  // namespace lastin::cli
