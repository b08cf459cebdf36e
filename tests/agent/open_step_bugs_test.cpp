// Programs whose guessed steps are still partly wrong. Each test holds what is right, and records
// the rest for tests/e2e/known/test_steps.py.
#include "steps_fixture.h"

namespace lastin::agent {
namespace {

using OpenStepBugs = StepsTest;

TEST_F(OpenStepBugs, OutputEarlyInAStep) {
  for (int n = 1; n <= 100; ++n) {
    const bool writes = n % 25 == 10;
    if (writes) call("main:7 > output:4 > MPI_Allgather", 62 * kMilli);
    call(kCfl, (writes ? 8 : 10) * kMilli);
  }
  ASSERT_EQ(end(), 100U);
  EXPECT_EQ(slow_steps(), 4);
  RecordProperty("in_its_own_step", is_slow(step(60)) ? 1 : 0);
}

TEST_F(OpenStepBugs, ALastStepWithNoMessagesAfterSeveralCollectives) {
  const Link halo{NodeId{1}, Label("advect"), OpId{}, 2 * kMilli};
  for (int n = 1; n <= 30; ++n) {
    n == 1 ? call(kCfl, 10 * kMicro) : walk(kCfl, {{halo, halo, halo, halo}}, 8 * kMilli);
    call("main:9 > MPI_Allreduce", 3 * kMicro);
  }
  walk("main:20 > MPI_Barrier", {NodeId{1}, Label("advect"), OpId{}, 8 * kMilli});
  const std::size_t steps = close();
  ASSERT_GE(steps, 29U);
  RecordProperty("is_told",
                 steps == 30 || step(steps).call.source().ends_with("sent no messages") ? 1 : 0);
}

}  // namespace
}  // namespace lastin::agent
