#include "query/commands/compare/compare.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/reading.h"
#include "query/read/words.h"

namespace lastin::cli {
namespace {

void add_window_option(CLI::App& command, const std::string& name, query::Range& range,
                       const std::string& help) {
  const auto set = [name, &range](std::string_view text) {
    const std::size_t dash = text.find('-');
    if (dash == std::string_view::npos) {
      throw BadInput(fmt::format("{} is '{}'; give a range such as 1-100, or 900-", name, text));
    }
    if (dash > 0) range.from = query::parse_generation(text.substr(0, dash), name);
    if (dash + 1 < text.size()) range.to = query::parse_generation(text.substr(dash + 1), name);
  };
  command.add_option_function<std::string>(name, set, help)->type_name("FROM-TO");
}

}  // namespace

Action define_compare(CLI::App& command) {
  struct Flags : Reading {
    std::string before;
    std::string after;
    query::Windows windows;
    std::uint64_t limit = 10;
  };
  const auto flags = std::make_shared<Flags>();
  command.add_option("BEFORE", flags->before, "A run, NAME or NAME@ID (default: the newest)")
      ->type_name("");
  command.add_option("AFTER", flags->after, "Another run (default: the same)")->type_name("");
  command
      .add_option("BARRIER", flags->barrier,
                  "A barrier (default: step under MPI, or else each that both have)")
      ->type_name("");
  add_window_option(command, "--before", flags->windows.before, "Only these generations of BEFORE");
  add_window_option(command, "--after", flags->windows.after, "Only these of AFTER");
  add_store_options(command, flags->store);
  add_step_options(command, *flags);
  command
      .add_option_function<std::string>(
          "--by", [flags](const std::string& by) { flags->windows.by_routine = by == "routine"; },
          "A row for each (default: op)")
      ->type_name("")
      ->check(CLI::IsMember({"op", "routine"}));
  add_routine_option(command, flags->windows.routine);
  add_limit_option(command, flags->limit, "How many ops, and how many nodes");
  add_json_flag(command, flags->json);
  return [flags, &command] {
    if (flags->after.empty() && (command.count("--before") == 0 || command.count("--after") == 0)) {
      throw BadInput("give two runs, or two windows of one with --before and --after");
    }
    flags->run = flags->before;
    const auto before = flags->sources();
    if (!flags->after.empty()) flags->run = flags->after;
    flags->component.reset();  // The other run may call it otherwise. compare_all() finds it.
    const auto after = flags->sources();
    print_rows(query::compare_all(before, after, flags->limit, flags->windows, flags->choice()),
               flags->json, [&](const auto& rows) {
                 std::string text;
                 for (const auto& row : rows) {
                   text += (text.empty() ? "" : "\n") +
                           query::compare_text(row, query::node_word(*after[0].run));
                 }
                 return text;
               });
    return 0;
  };
}

}  // namespace lastin::cli
