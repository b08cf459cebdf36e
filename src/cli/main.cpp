// Parses the command line, runs one command, and turns its failure into one line and a status.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <map>

#include "base/error.h"
#include "base/start.h"
#include "cli/commands.h"
#include "cli/fail.h"
#include "cli/options.h"

namespace lastin::cli {
namespace {

constexpr int kFailed = 1;
constexpr int kBadInput = 2;
constexpr int kUnsure = 3;

// Last first, as CLI11 takes them.
std::vector<std::string> words_for_parser(int argc, char** argv) {
  std::vector<std::string> words(argv + std::min(argc, 1), argv + argc);
  if (!words.empty() && (words.front() == "run" || words.front() == "mpi")) {
    bool verbatim = false;
    for (std::string& word : words) {
      if (verbatim) word.insert(0, 1, kVerbatimMark);
      verbatim = verbatim || word == "--";
    }
  }
  std::ranges::reverse(words);
  return words;
}

int dispatch(int argc, char** argv) {
  CLI::App app("Finds which node made each step of a parallel run late, and why.", "lastin");
  app.set_version_flag("--version", "lastin " LASTIN_VERSION);
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, Action> actions;
  for (const Command& command : commands()) {
    CLI::App* parser = app.add_subcommand(command.name, command.summary);
    // Under a sanitizer, defining every command's flags would be a good part of a short answer.
    if (std::count(argv, argv + argc, std::string_view(command.name)) > 0) {
      actions[parser] = command.define(*parser);
    }
  }

  try {
    app.parse(words_for_parser(argc, argv));
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::ParseError& error) {
    const auto chosen = app.get_subcommands();
    throw BadInput(fmt::format("{}; see `lastin {}--help`", error.what(),
                               chosen.empty() ? "" : chosen.front()->get_name() + " "));
  }
  if (app.get_subcommands().empty()) throw BadInput("no command given; see `lastin --help`");
  return actions.at(app.get_subcommands().front())();
}

// Memory can run out on any thread, here or in a node that `replay` has forked.
void explain_lack_of_memory() {
  static const std::terminate_handler usual = std::set_terminate([] {
    try {
      if (const auto thrown = std::current_exception()) std::rethrow_exception(thrown);
    } catch (const std::exception& error) {
      if (!is_out_of_memory(error)) usual();
      std::fprintf(stderr, "lastin: %s\n", describe(error));
      std::_Exit(kFailed);
    }
    usual();
  });
}

}  // namespace
}  // namespace lastin::cli

int main(int argc, char** argv) {
  using namespace lastin::cli;
  explain_lack_of_memory();
  lastin::use_usual_thread_stacks();
  try {
    const int status = dispatch(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
      return fail(kFailed, "the output could not be written; is its disk full?");
    }
    return status;
  } catch (const lastin::BadInput& error) {
    return fail(kBadInput, error.what());
  } catch (const lastin::Unsure& error) {
    return fail(kUnsure, error.what());
  } catch (const std::exception& error) {
    return fail(kFailed, lastin::describe(error));
  }
}
