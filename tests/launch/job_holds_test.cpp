#include "job/job_holds.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "job/launchers.h"

namespace lastin {
namespace {

TEST(JobHolds, ARunIsHeldByItsNodeAndNotByAChildOfThat) {
  const std::string dir = testing::TempDir() + "lastin-holds-" + std::to_string(getpid());
  std::filesystem::create_directory(dir);
  constexpr RunId kRun{~std::uint64_t{0}};
  std::array<int, 2> ready{};
  std::array<int, 2> over{};
  ASSERT_EQ(pipe(ready.data()) | pipe(over.data()), 0);
  char byte = 0;
  const pid_t node = fork();
  if (node == 0) {
    close(over[1]);
    setenv(kJobDirVariable, dir.c_str(), 1);
    const Fd hold = hold_run(kRun);
    if (fork() == 0) std::ignore = write(ready[1], "", 1);
    _exit(static_cast<int>(read(over[0], &byte, 1)));
  }
  ASSERT_EQ(read(ready[0], &byte, 1), 1);
  EXPECT_FALSE(await_run_holders(dir, kRun, {}));
  EXPECT_TRUE(await_run_holders(dir, RunId{7}, {}));
  EXPECT_TRUE(await_job_holders(dir, {}));
  kill(node, SIGKILL);
  waitpid(node, nullptr, 0);
  EXPECT_TRUE(await_run_holders(dir, kRun, {}));
  for (const int end : {ready[0], ready[1], over[0], over[1]}) close(end);
  std::filesystem::remove(dir);
}

}  // namespace
}  // namespace lastin
