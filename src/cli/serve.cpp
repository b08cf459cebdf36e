// lastin serve: the viewer and its HTTP API, until a signal ends it.
#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "cli/commands.h"
#include "cli/options.h"
#include "net/key.h"
#include "query/read/json.h"
#include "serve/viewer.h"
#include "store/reader/run_pattern.h"

namespace lastin::cli {
namespace {

constexpr std::size_t kMaxTokenBytes = 1024;

struct ServeOptions {
  StoreAddress store;
  std::string run;
  std::string listen = "127.0.0.1:8642";
  std::filesystem::path token_file;
  bool json = false;
};

std::string read_token(const ServeOptions& options) {
  if (options.token_file.empty()) return {};
  std::string token = read_key_file(options.token_file);
  if (token.size() > kMaxTokenBytes ||
      !std::ranges::all_of(token, [](char c) { return c > ' ' && c <= '~'; })) {
    throw BadInput(fmt::format(
        "a token goes into links, so it must be at most {} ASCII characters without spaces: try "
        "the output of `openssl rand -hex 16`",
        kMaxTokenBytes));
  }
  if (!options.store.key_file.empty() && token == read_key_file(options.store.key_file)) {
    throw BadInput("a token goes into links, so it must not be the collectors' key: make another");
  }
  return token;
}

int run_viewer(const ServeOptions& options) {
  // Before any thread starts, so that they all leave these signals to sigwait().
  sigset_t endings;
  sigemptyset(&endings);
  sigaddset(&endings, SIGINT);
  sigaddset(&endings, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &endings, nullptr);

  // Otherwise each of the server's threads gets a heap of its own, and keeps its largest answer's
  // room.
  mallopt(M_ARENA_MAX, serve::kMaxQueries + serve::kMaxDownloads);
  mallopt(M_MMAP_THRESHOLD, 1 << 20);

  const Reader::Connect store = connect_to(options.store);
  // With its id, so that the link never opens a later run of the same name.
  std::string run = options.run;
  if (!run.empty()) {
    Reader reader(store);
    // If none is seen to fit, find_run() tells of any doubt.
    if (std::string doubt; runs_that_fit(reader.runs().at_least(doubt), run).empty())
      run = full_name(reader.find_run(run).info);
  }
  const serve::Viewer viewer(store, options.listen, read_token(options));
  const serve::Access& access = viewer.access();
  const std::string link = viewer.link(run, access.owner_needs_token);
  const std::string shared = viewer.link(run, true);
  if (options.json) {
    fmt::print("{}\n",
               query::dump({{"url", link}, {"token_url", shared}, {"token", access.token}}));
  } else {
    fmt::print("The viewer is at {}\n", link);
    if (link != shared) {
      fmt::print(
          "That link works only for you, here or through ssh. This one works for anyone:\n{}\n",
          shared);
    }
    fmt::print("Press Ctrl-C to stop it.\n");
  }
  std::fflush(stdout);

  int signal = 0;
  sigwait(&endings, &signal);
  // There is nothing to save, and a download under way could keep a thread for minutes.
  std::quick_exit(0);
}

}  // namespace

Action define_serve(CLI::App& command) {
  const auto options = std::make_shared<ServeOptions>();
  add_store_options(command, options->store);
  add_run_option(command, options->run);
  command
      .add_option("--listen", options->listen,
                  "Port 0 picks a free one. On any address but loopback, you too need the token")
      ->type_name("HOST:PORT")
      ->capture_default_str();
  command
      .add_option("--token-file", options->token_file,
                  "Demand this file's secret as the token, from you too")
      ->type_name("FILE");
  add_json_flag(command, options->json);
  return [options] { return run_viewer(*options); };
}

}  // namespace lastin::cli
