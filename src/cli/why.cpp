#include "cli/commands.h"
#include "cli/reading.h"
#include "query/why_text.h"

namespace lastin::cli {

Action define_why(CLI::App& command) {
  struct Flags : Reading {
    std::optional<Generation> generation;
    bool all = false;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags)->required();
  add_generation_option(command, "GENERATION", flags->generation, "Counted from 0")
      ->type_name("")
      ->required();
  command.add_flag("--all", flags->all, "Show every link of every chain, as JSON always does");
  add_json_flag(command, flags->json);
  return [flags] {
    const query::Source source = flags->source();
    const query::Answer answer = query::why(source, flags->generation.value());
    const query::Links links = flags->all ? query::Links::all : query::Links::that_matter;
    print(flags->json ? query::why_json(source, answer) : query::why_text(source, answer, links));
    return 0;
  };
}

}  // namespace lastin::cli
