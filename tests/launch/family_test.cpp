#include "job/launch/family.h"

#include <gtest/gtest.h>

#include <fstream>
#include <limits>

namespace lastin {
namespace {

TEST(TasksLeft, AreThoseOfTheTightestCgroupAbove) {
  std::string mount = testing::TempDir() + "lastin-cgroups-XXXXXX";
  ASSERT_NE(mkdtemp(mount.data()), nullptr);
  const auto make = [&](const std::string& name, const char* most, int used) {
    std::filesystem::create_directories(mount + name);
    std::ofstream(mount + name + "/pids.max") << most << '\n';
    std::ofstream(mount + name + "/pids.current") << used << '\n';
  };
  make("/job", "100", 70);
  make("/job/step", "max", 5);
  make("/job/step/task", "50", 5);
  make("/pids/full", "8", 9);
  EXPECT_EQ(tasks_left_in("0::/job/step/task\n", mount), 30);
  EXPECT_EQ(tasks_left_in("4:memory:/job\n3:pids:/full\n", mount), 0);
  EXPECT_EQ(tasks_left_in("0::/other\n", mount), std::numeric_limits<std::uint64_t>::max());
  std::filesystem::remove_all(mount);
}

}  // namespace
}  // namespace lastin
