#include <gtest/gtest.h>
#include <unistd.h>

#include "job/environment.h"

namespace lastin {
namespace {

TEST(PublishedRuns, SayWhetherTheirNodesAreMpiRanks) {
  const std::string dir = testing::TempDir() + "lastin-published-" + std::to_string(getpid());
  std::filesystem::create_directory(dir);
  setenv(kJobDirVariable, dir.c_str(), 1);
  for (const bool mpi : {false, true}) {
    RunInfo run{RunId{mpi ? 2U : 1U}, "run", mpi ? 2 : 1, 1, {{"host"}}};
    run.hosts[0].nodes.add(NodeId{0});
    run.mpi = mpi;
    publish_run(run);
    // Once it has collectors of its own, it is made known again from an address table.
    run.mpi = false;
    publish_run(run);
    const std::vector<PublishedRun> runs = published_runs(dir);
    EXPECT_EQ(runs.size(), mpi ? 2U : 1U);
    EXPECT_EQ(runs.at(mpi ? 1 : 0).info.mpi, mpi);
  }
  unsetenv(kJobDirVariable);
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace lastin
