#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "os/inherited_redo_log.h"

namespace lastin {
namespace {

// Each change is a block of one letter, and the next letter follows it.
TEST(InheritedRedoLog, AChangeIsWholeOrAbsentWhereverItsWriterIsKilled) {
  constexpr std::size_t kBlock = 50'000;
  RedoFile file;
  InheritedRedoLog log(file);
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

TEST(InheritedRedoLog, LogsOfOneFileStayApartAndGoOnInWhoeverInheritsIt) {
  RedoFile file;
  std::array logs{InheritedRedoLog(file), InheritedRedoLog(file), InheritedRedoLog(file)};
  std::array<std::string, 3> wanted;
  std::mt19937 random(1);
  for (int round = 0; round < 600; ++round) {
    const std::size_t one = random() % logs.size();
    const std::string change(random() % (1U << random() % 19), static_cast<char>(round));
    if (random() % 20 == 0) {
      logs[one].rewrite(wanted[one] = change);
    } else {
      wanted[one] += change;
      logs[one].write(change, [&] { return wanted[one]; });
    }
    ASSERT_TRUE(logs[one].contents() == wanted[one]) << round;
  }
  RedoFile heir;
  heir.inherit(Fd(dup(file.descriptor().get())));
  InheritedRedoLog(heir).rewrite(wanted[0] = std::string(8U << 20, 'x'));
  for (std::size_t one = 0; one < logs.size(); ++one)
    EXPECT_TRUE(logs[one].contents() == wanted[one]) << one;
}

}  // namespace
}  // namespace lastin
