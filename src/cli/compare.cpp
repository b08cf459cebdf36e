#include "query/compare.h"

#include "cli/commands.h"
#include "cli/reading.h"

namespace lastin::cli {

Action define_compare(CLI::App& command) {
  struct Flags : Reading {
    std::string before;
    std::string after;
    std::uint64_t limit = 10;
  };
  const auto flags = std::make_shared<Flags>();
  command.add_option("BEFORE", flags->before, "A run, NAME or NAME@ID")->type_name("")->required();
  command.add_option("AFTER", flags->after, "Another run")->type_name("")->required();
  command.add_option("BARRIER", flags->barrier, "A barrier (default: each that both runs have)")
      ->type_name("");
  add_store_options(command, flags->store);
  add_limit_option(command, flags->limit, "How many ops, and how many nodes");
  add_json_flag(command, flags->json);
  return [flags] {
    const auto before = query::open_barriers(flags->reader(), flags->before, flags->barrier);
    const auto after = query::open_barriers(flags->reader(), flags->after, flags->barrier);
    print_rows(query::compare_all(before, after, flags->limit), flags->json, [](const auto& rows) {
      std::string text;
      for (const auto& row : rows) text += (text.empty() ? "" : "\n") + query::compare_text(row);
      return text;
    });
    return 0;
  };
}

}  // namespace lastin::cli
