#include "query/commands/profile/profile.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/reading.h"
#include "query/commands/experiment/experiment_sums.h"
#include "query/commands/profile/job_profile.h"
#include "query/read/words.h"
#include "query/routines/routine_profile.h"
#include "query/steps/components.h"

namespace lastin::cli {
namespace {

std::optional<NodeSet> chosen_nodes(Reading& flags, const query::Source& source) {
  if (flags.component) return flags.ranks_in(*source.run);
  if (flags.barrier.empty() && source.run->mpi) return query::all_nodes(*source.run);
  return std::nullopt;
}

}  // namespace

Action define_profile(CLI::App& command) {
  struct Flags : Reading {
    std::string by = "op";
    std::optional<std::string> routine;
    bool summary = false;
    bool job = false;
    std::uint64_t limit = 20;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags)->description("A barrier (default: step, or the longest)");
  CLI::Option* by =
      command.add_option("--by", flags->by, "A row for each (default: op)")
          ->type_name("")
          ->check(CLI::IsMember({"op", "routine", "node", "rank", "host", "component"}));
  command.add_flag("--summary", flags->summary, "Elapsed time, load balance and efficiency")
      ->excludes(by, add_routine_option(command, flags->routine));
  add_limit_option(command, flags->limit, "How many rows; JSON has all unless this is given");
  add_range_options(command, flags->range);
  command.add_flag("--job", flags->job, "An MPI job's time before, in and after its steps")
      ->excludes("--by", "--summary", "--routine", "--limit", "--from", "--to");
  add_json_flag(command, flags->json);
  return [flags, limit = command.get_option("--limit")] {
    const auto experiment = flags->experiment();
    const auto source = experiment ? experiment->jobs.back().source : flags->main_source();
    const std::string_view noun = query::node_word(*source.run);
    if (flags->job) {
      if (experiment) throw BadInput("--job is for one run, and not for a chain");
      print_rows(query::job_profile(source), flags->json, query::job_profile_text);
      return 0;
    }
    const bool by_component = flags->by == "component";
    const auto rows_of = [&](const query::Source& job, query::Range range) {
      const std::optional<NodeSet> nodes = chosen_nodes(*flags, job);
      return flags->summary ? query::profile_summary(job, range, nodes)
                            : query::profile_by_word(job, flags->by, range, flags->routine, nodes);
    };
    query::Listing<query::Json> listing =
        experiment ? query::experiment_profile(*experiment, flags->range, rows_of)
                   : rows_of(source, flags->range);
    if (flags->summary) {
      print_rows(listing, flags->json,
                 [&](const auto& rows) { return query::profile_summary_text(rows.at(0), noun); });
      return 0;
    }
    const std::size_t all = listing.items.size();
    const bool by_routine = flags->by == "routine";
    if (!flags->json || limit->count() > 0) query::keep_first_rows(listing.items, flags->limit);
    print_rows(listing, flags->json, [&](const auto& rows) {
      const std::size_t hidden = all - rows.size();
      return (by_component ? query::profile_by_component_text(rows, noun)
              : by_routine ? query::routine_profile_text(rows, source.run->mpi)
                           : query::profile_text(rows, query::parse_by(flags->by), noun)) +
             (hidden == 0 ? "" : fmt::format("And {} more: --limit shows them.\n", hidden));
    });
    return 0;
  };
}

}  // namespace lastin::cli
