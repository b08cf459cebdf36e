// What lastin.h promises about wrong calls. It runs as the only node of a run.
#include <gmock/gmock.h>

#include <chrono>
#include <cstring>
#include <string>
#include <thread>

#include "lastin/lastin.h"

namespace {

using testing::HasSubstr;

constexpr std::uint32_t kAlone[] = {0};

#define EXPECT_OK(call) EXPECT_EQ(call, LASTIN_OK) << lastin_error()
#define EXPECT_INVALID(call, words)                \
  do {                                             \
    EXPECT_EQ(call, LASTIN_INVALID);               \
    EXPECT_THAT(lastin_error(), HasSubstr(words)); \
  } while (false)

class Contract : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    ASSERT_EQ(lastin_open(&node), LASTIN_OK) << lastin_error();
    EXPECT_OK(lastin_define_op(node, "work", nullptr, 0, &op));
    lastin_record record;
    EXPECT_INVALID(lastin_send(node, nullptr, &record), "lastin_start");
    EXPECT_OK(lastin_start(node));
  }
  static void TearDownTestSuite() { EXPECT_OK(lastin_close(node, nullptr)); }

  static lastin_barrier* barrier(const char* name, std::uint32_t arrivals = 1,
                                 std::uint64_t first = 0) {
    lastin_barrier* made = nullptr;
    EXPECT_OK(lastin_define_barrier(node, name, kAlone, arrivals, first, &made));
    return made;
  }
  static lastin_event run() {
    lastin_event done;
    const std::int64_t now_ns = lastin_now_ns();
    EXPECT_OK(lastin_report_op(node, op, nullptr, LASTIN_NO_WORKER, now_ns, now_ns, &done));
    return done;
  }

  static inline lastin_node* node = nullptr;
  static inline lastin_op* op = nullptr;
};

TEST_F(Contract, AProcessJoinsOnce) {
  lastin_node* second = node;
  EXPECT_NE(lastin_open(&second), LASTIN_OK);
  EXPECT_EQ(second, nullptr);
  EXPECT_INVALID(lastin_open(nullptr), "`node` is null");
}

TEST_F(Contract, ANullNodeDoesNothing) {
  lastin_barrier* none = barrier("null");
  lastin_record record{.size = 5};
  lastin_winner winner{.ready_last_count = 1};
  EXPECT_OK(lastin_define_barrier(nullptr, "null", kAlone, 1, 0, &none));
  EXPECT_EQ(none, nullptr);
  EXPECT_OK(lastin_arrive(none, 0, nullptr, 0));
  EXPECT_OK(lastin_trigger(none, 0, &record, nullptr));
  EXPECT_OK(lastin_get_winner(none, 0, &winner));
  EXPECT_EQ(record.size + winner.ready_last_count, 0);
  EXPECT_OK(lastin_close(nullptr, nullptr));
}

TEST_F(Contract, NamesAreChecked) {
  lastin_op* made = op;
  EXPECT_INVALID(lastin_define_op(node, nullptr, nullptr, 0, &made), "`name` is null");
  EXPECT_EQ(made, nullptr);
  EXPECT_INVALID(lastin_define_op(node, "", nullptr, 0, &made), "1 to 255 bytes");
  EXPECT_INVALID(lastin_define_op(node, std::string(256, 'x').c_str(), "", 0, &made), "not 256");
  EXPECT_OK(lastin_define_op(node, "work", "elsewhere.c", 1, &made));
  EXPECT_EQ(made, op);
}

TEST_F(Contract, TimesAndWorkersAreChecked) {
  const std::int64_t now_ns = lastin_now_ns();
  const auto report = [&](std::uint32_t worker, std::int64_t began_ns, std::int64_t ended_ns) {
    return lastin_report_op(node, op, nullptr, worker, began_ns, ended_ns, nullptr);
  };
  EXPECT_INVALID(report(0, now_ns, now_ns - 1), "ends before it begins");
  EXPECT_INVALID(report(0, now_ns, INT64_MAX), "ended_ns lies outside the run");
  EXPECT_INVALID(report(0, INT64_MIN, now_ns), "began_ns lies outside the run");
  EXPECT_INVALID(report(LASTIN_MAX_WORKERS, now_ns, now_ns), "LASTIN_NO_WORKER");
  EXPECT_OK(report(7, now_ns - 10, now_ns));
  EXPECT_INVALID(report(7, now_ns - 5, now_ns), "worker 7");
}

TEST_F(Contract, AnEventThatWasNeverFilledInIsRefused) {
  lastin_event junk;
  std::memset(&junk, 1, sizeof junk);
  lastin_record record{.size = 5};
  EXPECT_INVALID(lastin_send(node, &junk, &record), "neither all zeros");
  EXPECT_EQ(record.size, 0);
}

TEST_F(Contract, MergeKeepsTheLaterEvent) {
  const lastin_event earlier = run();
  const lastin_event later = run();
  lastin_event merged{};
  for (const lastin_event* one : {&earlier, &later, &earlier}) lastin_merge(&merged, one);
  EXPECT_EQ(std::memcmp(&merged, &later, sizeof merged), 0);
}

TEST_F(Contract, TreesAreChecked) {
  lastin_barrier* made = nullptr;
  const auto define = [&](std::uint32_t parent, std::uint32_t arrivals) {
    return lastin_define_barrier(node, "tree", &parent, arrivals, 0, &made);
  };
  EXPECT_INVALID(define(1, 1), "a parent is not a member");
  EXPECT_INVALID(define(LASTIN_NO_NODE, 1), "root");
  EXPECT_INVALID(define(0, 0), "needs an arrival");
  EXPECT_OK(define(0, 2));
  EXPECT_EQ(made, barrier("tree", 2));
  EXPECT_INVALID(define(0, 3), "other arrivals");
  EXPECT_INVALID(lastin_define_barrier(node, "tree", kAlone, 2, 9, &made), "other options");
}

// tests/e2e/test_c_api.py looks for both generations in the store.
TEST_F(Contract, WrongCallsOnABarrierLoseNothing) {
  constexpr std::uint64_t kFirst = std::uint64_t{1} << 40;
  lastin_barrier* step = barrier("misused", 2, kFirst);
  lastin_record record;
  lastin_winner winner;
  EXPECT_INVALID(lastin_arrive(step, kFirst - 1, nullptr, 0), "is past");
  EXPECT_INVALID(lastin_arrive(step, kFirst + 65'536, nullptr, 0), "too far");
  const lastin_event earlier = run();
  const lastin_event later = run();
  EXPECT_OK(lastin_arrive(step, kFirst, &later, 22));
  EXPECT_INVALID(lastin_trigger(step, kFirst, &record, nullptr), "lacks the arrivals of node 0");
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  EXPECT_OK(lastin_arrive(step, kFirst, &earlier, 11));
  EXPECT_INVALID(lastin_arrive(step, kFirst, &later, 0), "all 2 arrivals");
  for (int i = 0; i < 2; ++i) EXPECT_OK(lastin_arrive(step, kFirst + 1, nullptr, 0));
  EXPECT_INVALID(lastin_trigger(step, kFirst + 1, &record, nullptr), "must trigger first");
  EXPECT_INVALID(lastin_pass_up(step, kFirst, &record), "no parent");
  EXPECT_INVALID(lastin_get_winner(step, kFirst, &winner), "has not triggered");

  EXPECT_OK(lastin_trigger(step, kFirst, &record, nullptr));
  EXPECT_INVALID(lastin_pass_down(step, record.bytes, record.size, 0, nullptr, nullptr), "root");
  EXPECT_INVALID(lastin_combine(step, record.bytes, record.size, 0), "from lastin_pass_up");
  EXPECT_INVALID(lastin_trigger(step, kFirst, &record, nullptr), "already");
  EXPECT_OK(lastin_trigger(step, kFirst + 1, nullptr, nullptr));
  EXPECT_OK(lastin_get_winner(step, kFirst, &winner));
  EXPECT_EQ(winner.precondition, 22);
  EXPECT_EQ(winner.ready_last_count, 1);
}

// Damage ends the profiling, so tests/runtime/damaged_record_test.cpp has that.
TEST_F(Contract, AnEmptyRecordIsRefused) {
  lastin_record record;
  lastin_event event;
  EXPECT_OK(lastin_send(node, nullptr, &record));
  EXPECT_INVALID(lastin_receive(node, record.bytes, 0, 0, &event), "not a record");
  EXPECT_INVALID(lastin_receive(node, nullptr, 9, 0, &event), "`bytes` is null");
  EXPECT_OK(lastin_receive(node, record.bytes, record.size, LASTIN_TIME_UNKNOWN, &event));
}

}  // namespace
