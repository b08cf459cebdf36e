#include "cli/closing_lines.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <ctime>
#include <thread>

#include "query/commands/why/run_summary.h"
#include "query/read/words.h"

namespace lastin::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kLongestSummary = 1s;
// A sanitizer makes the work many times as long, and the waits no longer.
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr std::chrono::nanoseconds kMostUncountedWork = 4 * kLongestSummary;
#else
constexpr std::chrono::nanoseconds kMostUncountedWork{0};
#endif

std::chrono::nanoseconds uncounted_work(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (clock_getcpuclockid(process, &clock) == 0) clock_gettime(clock, &used);
  return std::min(std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec),
                  kMostUncountedWork);
}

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
    if (std::chrono::steady_clock::now() > deadline + uncounted_work(child))
      return void(kill(child, SIGKILL));
    std::this_thread::sleep_for(2ms);
  }
}

}  // namespace lastin::cli
