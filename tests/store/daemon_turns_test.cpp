// What a collector tells its host's agents of the time that it took from a core.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdio>

#include "clock/ticks.h"
#include "net/address.h"
#include "store/collector/daemon.h"
#include "timeline/turn_log.h"

namespace lastin {
namespace {

std::filesystem::path own_folder() {
  return testing::TempDir() + "lastin-turns-" + std::to_string(getpid());
}

// The log counts only turns that have ended.
bool work_until_it_is_logged() {
  const Mapped<TurnLog> log = TurnLog::of(getpid());
  const auto cpu_ns = [] { return MachineClock::read_ns(CLOCK_THREAD_CPUTIME_ID); };
  for (const Nanos began_ns = cpu_ns(); cpu_ns() < began_ns + 5 * kSecond;) {
    if (log->cpu_ns() > began_ns + 20 * kMilli) return true;
  }
  return false;
}

// Its first event, which comes before any word to its peers, stands for any long work.
void serve_with_a_slow_event() {
  cookie_io_functions_t slow{};
  slow.write = [](void* /*cookie*/, const char* /*text*/, std::size_t /*size*/) -> ssize_t {
    const bool logged = work_until_it_is_logged();
    std::filesystem::remove_all(own_folder());
    _exit(logged ? 0 : 1);
  };
  stderr = fopencookie(nullptr, "w", slow);
  std::setvbuf(stderr, nullptr, _IONBF, 0);
  const Fd held_port = bind_socket(SOCK_STREAM, loopback(), "");
  std::vector<std::string> collectors;
  for (const int host : {2, 3, 4})
    collectors.push_back(fmt::format("127.0.0.{}:{}", host, ntohs(address_of(held_port).sin_port)));
  Daemon({own_folder(), collectors[0], collectors, "key"}).run();
}

TEST(Daemon, ItsLongWorkIsCutIntoTurns) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(serve_with_a_slow_event(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace lastin
