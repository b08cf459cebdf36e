#include "cli/commands.h"
#include "cli/reading.h"
#include "query/list.h"
#include "query/perfetto.h"

namespace lastin::cli {

Action define_export(CLI::App& command) {
  struct Flags : Reading {
    std::string format;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags)->required();
  command.add_option("--format", flags->format, "A trace with flow arrows, or a row a generation")
      ->type_name("")
      ->check(CLI::IsMember({"perfetto", "csv"}))
      ->required();
  add_range_options(command, flags->range);
  return [flags] {
    if (flags->format == "csv") {
      query::list(flags->source(), {flags->range, query::ListFormat::csv}, print);
    } else {
      query::export_perfetto(flags->source(), flags->range, print);
    }
    return 0;
  };
}

}  // namespace lastin::cli
