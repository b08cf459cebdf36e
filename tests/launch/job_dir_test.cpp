#include "job/launch/job_dir.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "job/environment.h"
#include "os/small_file.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class JobDirs : public testing::Test {
 protected:
  void SetUp() override { ASSERT_NE(mkdtemp(store_.data()), nullptr); }
  void TearDown() override { fs::remove_all(store_); }

  static void age(const fs::path& dir, std::chrono::hours by) {
    last_write_time(dir, fs::file_time_type::clock::now() - by);
  }
  // No process here has that id.
  [[nodiscard]] fs::path of_another_machine(const std::string& tail) const {
    fs::path dir = fs::path(store_) / (".lastin-job-1f-2000000000-" + tail);
    create_directory(dir);
    put_file(dir / kJobKeyFile, "theirs");
    return dir;
  }
  void run_another_job() const { const JobDir dir(store_, "another"); }

  std::string store_ = fs::temp_directory_path() / "lastin-test-XXXXXX";
};

TEST_F(JobDirs, TheNextJobRemovesThatOfAKilledLauncher) {
  const pid_t launcher = fork();
  if (launcher == 0) {
    const JobDir dir(store_, "secret");
    raise(SIGKILL);
  }
  waitpid(launcher, nullptr, 0);
  ASSERT_FALSE(fs::is_empty(store_));
  run_another_job();
  EXPECT_TRUE(fs::is_empty(store_));
}

TEST_F(JobDirs, ThatOfALauncherWhichExistsHereStaysHoweverOld) {
  const JobDir dir(store_, "secret");
  age(dir.path(), 10 * JobDir::kLease);
  run_another_job();
  EXPECT_EQ(get_file(fs::path(dir.path()) / kJobKeyFile), "secret");
}

TEST_F(JobDirs, ThatOfAnotherMachineStaysUntilItsLeaseEnds) {
  const fs::path running = of_another_machine("aaaaaa");
  const fs::path killed = of_another_machine("bbbbbb");
  const fs::path records = fs::path(store_) / "job-1f";
  create_directory(records);
  age(running, JobDir::kLease - 1h);
  for (const fs::path& dir : {killed, records}) age(dir, JobDir::kLease + 1h);
  run_another_job();
  EXPECT_EQ(get_file(running / kJobKeyFile), "theirs");
  EXPECT_FALSE(exists(killed));
  EXPECT_TRUE(exists(records));
}

TEST_F(JobDirs, ARenewalBeginsANewLeaseAndPutsBackWhatWasRemoved) {
  JobDir dir(store_, "secret");
  const auto began = std::chrono::system_clock::now();
  age(dir.path(), JobDir::kLease);
  dir.renew(began + JobDir::kRenewalPeriod);
  EXPECT_LT(fs::file_time_type::clock::now() - fs::last_write_time(dir.path()), 1h);

  fs::remove_all(dir.path());
  dir.renew(began + JobDir::kLease);
  EXPECT_EQ(get_file(fs::path(dir.path()) / kJobKeyFile), "secret");
  EXPECT_EQ(fs::status(dir.path()).permissions(), fs::perms::owner_all);
}

}  // namespace
}  // namespace lastin
