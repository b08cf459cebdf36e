// Compares what `why` prints with the files in golden/. Set LASTIN_UPDATE_GOLDEN to rewrite them.
#include <gtest/gtest.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "query/commands/why/why_text.h"
#include "support/built_files.h"
#include "synthetic_night.h"
#include "synthetic_solver.h"

namespace lastin::query {
namespace {

class Golden : public testing::Test {
 protected:
  void check(bool with_json = true) {
    std::string text = why_text(source_, answer_, Links::that_matter);
    if (with_json) text += "\n" + why_json(source_, answer_);
    const std::string path =
        fmt::format("{}/{}.txt", built_file("golden"),
                    testing::UnitTest::GetInstance()->current_test_info()->name());
    if (std::getenv("LASTIN_UPDATE_GOLDEN") != nullptr) std::ofstream(path) << text;
    std::ostringstream expected;
    expected << std::ifstream(path).rdbuf();
    EXPECT_EQ(text, expected.str());
  }

  void take_from_night(const bench::NightShape& shape, int generation) {
    bench::SyntheticNight night(shape);
    source_.run = std::make_shared<RunInfo>(night.run_info("night"));
    for (int i = 0; i <= generation; ++i) record_ = night.next();
  }

  // Makes advect ordinary.
  void calm() {
    links()[1].duration_ns = 8'060'000;
    links()[1].unusual = false;
    record_.cause.reset();
  }

  std::vector<Link>& links() { return record_.chains[0].links; }

  const NodeId five_{5}, six_{6};
  const Label halo_{"halo"}, advect_{"advect", "ocean.cpp:40"};
  Source source_{nullptr, std::make_shared<RunInfo>(RunInfo{.name = "night"}), {{}, {"step"}}};
  Answer answer_{
      State::saved,
      {},
      {.generation = Generation{17},
       .triggered_ns = 231'500'000,
       .duration_ns = 18'960'000,
       .usual_ns = 13'000'000,
       .waited_on = WaitedOn{six_, halo_, OpId{812}, EventId{4471}, 231'400'000, NodeId{0}, 9000},
       .ready_last = six_,
       .error_ns = 3800,
       .margin_ns = 5'900'000,
       .cause = Cause{CauseKind::op, five_, five_, advect_, 14'010'000, 8'050'000, 1},
       .chains = {{{{six_, halo_, OpId{812}, 500'000, 500'000, false, DelayedBy::message, 21'000},
                    {five_, advect_, OpId{809}, 14'010'000, 8'050'000, true, DelayedBy::barrier,
                     64'000, Crossing{Label("step"), Generation{16}}}}}}}};
  Record& record_ = answer_.record;
};

TEST_F(Golden, clear) { check(); }

TEST_F(Golden, format_1) {
  record_.format_1 = true;
  check();
}

TEST_F(Golden, blocked_rank_and_other_causes) {
  source_.run = std::make_shared<RunInfo>(RunInfo{.name = "night", .mpi = true});
  record_.waited_on.reset();
  record_.cause->op_id = OpId{809};
  record_.cause->runs = 3;
  record_.cause->state = ThreadState::blocked;
  record_.cause->stack = {Label("write"), Label("write_restart", "output.f90:88"), Label("main")};
  links()[0].stalls = {{CauseKind::profiler, six_, six_, 300'000}};
  record_.other_causes = {{CauseKind::profiler, six_, six_, halo_, 300'000, 0, 0},
                          {CauseKind::op, six_, six_, halo_, 90'000, 0, {}, {}, CauseScope::all}};
  check();
}

TEST_F(Golden, paused_rank) {
  calm();
  source_.run = std::make_shared<RunInfo>(RunInfo{.name = "night", .mpi = true});
  links()[0].stalls = {{CauseKind::relay, six_, six_, 6'000'000}};
  record_.cause = Cause{CauseKind::relay, six_, six_, halo_, 6'000'000, 0, 0};
  check(false);
}

TEST_F(Golden, all_nodes_alike) {
  record_.cause->scope = CauseScope::all;
  check(false);
}

TEST_F(Golden, unknown_wait) {
  calm();
  links()[0].stalls = {{CauseKind::unknown, six_, six_, 5'990'000, 20'000}};
  record_.cause = Cause{CauseKind::unknown, six_, six_, halo_, 5'990'000, 20'000, 0};
  check(false);
}

TEST_F(Golden, profiler) {
  calm();
  record_.cause = Cause{CauseKind::profiler, six_, six_, halo_, 6'000'000};
  check(false);
}

TEST_F(Golden, ordinary_row) {
  bench::SyntheticSolver solver({.walked_share = 0});
  source_.run = std::make_shared<RunInfo>(solver.run_info("solver"));
  source_.log.info = solver.barrier_info();
  record_ = solver.next(3).records(2, 3).at(0);
  check();
}

TEST_F(Golden, tie) {
  record_.ties.add(NodeId{4});
  record_.ties.add(NodeId{9});
  record_.chains.push_back(record_.chains[0]);
  record_.chains[1].links[0].node = record_.waited_on->node = NodeId{4};
  check();
}

TEST_F(Golden, transit) {
  record_.waited_on->node = NodeId{2};
  check();
}

TEST_F(Golden, slow_message) {
  calm();
  links()[0].wait_ns = 6'000'000;
  links()[0].stalls = {{CauseKind::message, five_, six_, 5'990'000, 20'000}};
  record_.cause = Cause{CauseKind::message, five_, six_, halo_, 5'990'000, 20'000, 0};
  check();
}

TEST_F(Golden, stalled_relay) {
  calm();
  record_.cause = Cause{CauseKind::relay, NodeId{32}, NodeId{32}, halo_, 6'000'000, 9000};
  check();
}

TEST_F(Golden, collective_without_cause) {
  calm();
  source_.log.info.name = "world";
  record_.duration_ns = 13'100'000;
  record_.waited_on.reset();
  record_.margin_ns.reset();
  links()[1].delayed_by = DelayedBy::event;
  links()[1].crossed.reset();
  record_.chains[0].continues_in = Generation{15};
  check();
}

TEST_F(Golden, first_step) {
  take_from_night({}, 0);
  check();
}

TEST_F(Golden, odd_names) {
  take_from_night({.odd_names = true}, 32);
  check();
}

TEST_F(Golden, long_chain) {
  take_from_night({.rough = true}, 100);
  check(false);
}

TEST_F(Golden, folded) {
  take_from_night({.rough = true}, 101);
  check(false);
}

TEST_F(Golden, dropped) {
  answer_ = {State::dropped, Reason::of_drop("no collector answered"), {Generation{1ULL << 40}}};
  check();
}

}  // namespace
}  // namespace lastin::query
