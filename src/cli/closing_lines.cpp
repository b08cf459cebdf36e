#include "cli/closing_lines.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <thread>

#include "query/run_summary.h"
#include "query/words.h"

namespace lastin::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestSummary = 1s;

std::string flags_to_read(const StoreAddress& store, const std::string& selector) {
  std::string flags = "--run " + query::shell_word(selector);
  if (!store.collectors.empty()) {
    return flags + fmt::format(" --collectors {} --key-file {}",
                               query::shell_word(fmt::to_string(fmt::join(store.collectors, ","))),
                               query::shell_word(std::string(store.key_file)));
  }
  if (store.dir != StoreAddress().dir)
    flags += " --store " + query::shell_word(std::string(store.dir));
  return flags;
}

[[noreturn]] void summarise(const StoreAddress& store, const RunInfo& run) {
  try {
    const std::unique_ptr<Reader> reader = open_store(store);
    const std::string exact = fmt::format("{}@{}", run.name, to_hex(run.id));
    query::write_run_summary(*reader, exact, flags_to_read(store, reader->find_run(exact).selector),
                             [](std::string_view line) { fmt::print(stderr, "{}", line); });
  } catch (const std::exception&) {
    _exit(1);  // What kept the records from the store has been told already.
  }
  _exit(0);
}

}  // namespace

void print_closing_lines(const StoreAddress& store, const RunInfo& run) {
  const auto deadline = std::chrono::steady_clock::now() + kLongestSummary;
  const pid_t child = fork();
  if (child == 0) summarise(store, run);
  while (child > 0 && waitpid(child, nullptr, WNOHANG) == 0) {
    if (std::chrono::steady_clock::now() > deadline) return void(kill(child, SIGKILL));
    std::this_thread::sleep_for(2ms);
  }
}

}  // namespace lastin::cli
