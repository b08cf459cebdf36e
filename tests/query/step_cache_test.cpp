// The size of the readers' cache of steps.
#include "query/steps/step_cache.h"

#include <gtest/gtest.h>

#include "less_evidence/answers.h"
#include "less_evidence/memory_store.h"

namespace lastin::query {
namespace {

class CacheFolder : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    setenv("XDG_CACHE_HOME", folder_.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): none runs yet.
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  [[nodiscard]] std::vector<std::filesystem::path> files(std::string_view name) const {
    std::vector<std::filesystem::path> found;
    for (const auto& file : std::filesystem::recursive_directory_iterator(folder_)) {
      if (file.path().native().ends_with(name)) found.push_back(file.path());
    }
    return found;
  }

 private:
  std::string folder_ = testing::TempDir() + "lastin-cache-XXXXXX";
};

TEST_F(CacheFolder, HasOneIndexOfALiveRunsNamedSteps) {
  mpi_sim::Scenario scenario{.ranks_per_host = 2, .steps = 3'000};
  scenario.step.push_back({mpi_sim::Verb::allreduce, kMilli, 0, 1, "cfl"});
  scenario.step.resize(30, {mpi_sim::Verb::allreduce, 40 * kMicro, 0, 1, "dot"});
  const auto whole = less_evidence::MemoryStore::of(scenario);
  for (const Nanos time_ns : {4'500 * kMilli, 5'500 * kMilli, 6'500 * kMilli}) {
    const less_evidence::MemoryStore live = whole.until(sim::SimTime{time_ns});
    less_evidence::top_charges(less_evidence::Question{.step_at = "cfl"}.open(*live.reader()), {});
  }
  EXPECT_EQ(files("-index").size(), 1U);
}

TEST_F(CacheFolder, HasNoStepsFromBeforeRecover) {
  mpi_sim::Scenario scenario{.ranks_per_host = 2, .steps = 2'400};
  scenario.step.push_back({mpi_sim::Verb::sendrecv, kMilli, 0, 1, "halo"});
  scenario.step.resize(101, {mpi_sim::Verb::allreduce, 20 * kMicro, 0, 1, "dot"});
  scenario.delays = {{101 * 1'100, 1, mpi_sim::DelayKind::extra_work, 50 * kMilli}};
  const auto whole = less_evidence::MemoryStore::of(scenario);
  less_evidence::MemoryStore undelivered = whole;
  for (less_evidence::MemoryStore::TimedLog& log : undelivered.logs) {
    if (log.log.is_barrier()) log.keep_until(sim::SimTime{3 * kSecond});
  }
  const auto read = [](const less_evidence::MemoryStore& store) {
    const auto reader = store.reader();
    const Source steps = less_evidence::Question{.step_at = "halo"}.open(*reader);
    return std::pair(less_evidence::top_charges(steps, {}), less_evidence::shown_by(steps));
  };
  const auto before = read(undelivered);
  const auto warm = read(whole);
  StepCache::forget(whole.run.info.id);
  EXPECT_EQ(before.second.size(), 2'400U);
  EXPECT_TRUE(warm == read(whole));
}

TEST_F(CacheFolder, KeepsToItsLimitWithinOneRun) {
  const RunInfo run{RunId{1}, "model"};
  StepCache(run, "one").put("index", "");
  std::filesystem::resize_file(files("-index").at(0), 600U << 20);
  const StepCache other(run, "other");
  other.put("index", "kept");
  EXPECT_EQ(files("-index").size(), 1U);
  EXPECT_EQ(other.get("index"), "kept");
}

TEST_F(CacheFolder, KeepsNoDraftOfAFileThatCannotBeWritten) {
  const StepCache cache({RunId{1}, "model"}, "steps");
  cache.put("index", "");
  const std::filesystem::path index = files("-index").at(0);
  std::filesystem::remove(index);
  std::filesystem::create_directory(index);
  const std::size_t before = files("").size();
  cache.put("index", "lost");
  EXPECT_EQ(files("").size(), before);
}

TEST_F(CacheFolder, IsNotSharedWithAnotherBuild) {
  const RunInfo run{RunId{1}, "model"};
  StepCache(run, "steps", "/bin/sh").put("index", "old");
  EXPECT_EQ(StepCache(run, "steps", "/bin/sh").get("index"), "old");
  EXPECT_EQ(StepCache(run, "steps").get("index"), std::nullopt);
}

}  // namespace
}  // namespace lastin::query
