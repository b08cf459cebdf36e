#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "os/inherited_redo_log.h"

namespace lastin {
namespace {

// Each change is a block of one letter, and the next letter follows it.
TEST(InheritedRedoLog, AChangeIsWholeOrAbsentWhereverItsWriterIsKilled) {
  constexpr std::size_t kBlock = 50'000;
  InheritedRedoLog log;
  for (int round = 0; round < 30; ++round) {
    const std::string before = log.contents();
    const pid_t writer = checked(fork(), "fork");
    if (writer == 0) {
      for (char letter = 0;; ++letter) {
        log.write(std::string(kBlock, letter), [&] { return std::string(kBlock, letter); });
      }
    }
    // A reader beside the writer may find a file cut short, which shows that it has begun too.
    try {
      while (log.contents() == before) usleep(100);
    } catch (const std::system_error&) {
    }
    usleep(37 * round);
    kill(writer, SIGKILL);
    waitpid(writer, nullptr, 0);
    const std::string left = log.contents();
    std::string whole;
    for (char letter = left.at(0); whole.size() < left.size(); ++letter)
      whole.append(kBlock, letter);
    ASSERT_TRUE(left == whole);
  }
}

}  // namespace
}  // namespace lastin
