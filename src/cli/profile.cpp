#include "query/profile.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/reading.h"
#include "query/words.h"

namespace lastin::cli {

Action define_profile(CLI::App& command) {
  struct Flags : Reading {
    std::string by = "op";
    bool summary = false;
    std::uint64_t limit = 20;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags)->description("A barrier (default: step, or the longest)");
  CLI::Option* by = command.add_option("--by", flags->by, "A row for each (default: op)")
                        ->type_name("")
                        ->check(CLI::IsMember({"op", "node", "rank", "host"}));
  command.add_flag("--summary", flags->summary, "Elapsed time, load balance and efficiency")
      ->excludes(by);
  add_limit_option(command, flags->limit, "How many rows; JSON has all unless this is given");
  add_range_options(command, flags->range);
  add_json_flag(command, flags->json);
  return [flags, limit = command.get_option("--limit")] {
    const auto source = flags->main_source();
    const std::string_view noun = query::node_word(*source.run);
    if (flags->summary) {
      print_rows(query::profile_summary(source, flags->range), flags->json,
                 [&](const auto& rows) { return query::profile_summary_text(rows.at(0), noun); });
      return 0;
    }
    const query::By row_for = query::parse_by(flags->by);
    Listing<query::Json> listing = query::profile(source, row_for, flags->range);
    const std::size_t all = listing.items.size();
    if (!flags->json || limit->count() > 0) listing.items.resize(std::min(all, flags->limit));
    print_rows(listing, flags->json, [&](const auto& rows) {
      const std::size_t hidden = all - rows.size();
      return query::profile_text(rows, row_for, noun) +
             (hidden == 0 ? "" : fmt::format("And {} more: --limit shows them.\n", hidden));
    });
    return 0;
  };
}

}  // namespace lastin::cli
