// What readers are told of a run whose profiler, not whose application, has failed.
#include "store/writer/shipper.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "query/live/catalog.h"
#include "store/reader/store.h"
#include "support/built_files.h"
#include "support/replaced_new.h"

namespace {

// The shipper's thread gets this many allocations, and then that many fail.
std::atomic<std::int64_t> allocations_left = INT64_MAX;
std::atomic<std::int64_t> failures_left = 0;
thread_local bool own_allocations_fail = false;

}  // namespace

bool allocation_fails() {
  std::array<char, 16> name{};
  if (failures_left > 0) prctl(PR_GET_NAME, name.data());
  return own_allocations_fail || (std::string_view(name.data()) == "lastin-ship" &&
                                  --allocations_left < 0 && --failures_left >= 0);
}

namespace lastin {
namespace {

using testing::HasSubstr;

constexpr BarrierId kStep{1};

class ShipperTest : public testing::Test {
 public:
  ~ShipperTest() override {
    recording_.reset();
    std::filesystem::remove_all(address_.dir);
  }

  std::unique_ptr<Shipper> start_run() {
    run_ = {RunId{raw(run_.id) + 1}, std::to_string(raw(run_.id)), 0, 1, {{"host", {}}}};
    recording_->begin(run_);
    auto shipper = start_shipper({run_, NodeId{0}, recording_->collectors(), recording_->key(),
                                  kDefaultBufferRecords, address_.dir});
    shipper->open(kStep, {"step"});
    return shipper;
  }

  void restart_third_collector_after(std::string_view command) {
    const std::filesystem::path program = address_.dir / "start";
    std::ofstream(program) << "#!/bin/sh\ncase $* in *collector-2*) " << command << ";; esac\n"
                           << "exec '" << built_file("lastin") << "' \"$@\"\n";
    permissions(program, std::filesystem::perms::owner_all);
    recording_.emplace(address_, program);
  }

  static void append(Shipper& shipper, std::uint64_t from, std::uint64_t end) {
    for (; from < end; ++from) shipper.append(kStep, Record{Generation{from}});
  }

  query::Json run_row() { return query::runs(*open_store(address_), run_.name).items.at(0); }

  const StoreAddress address_{testing::TempDir() + "lastin-shipper-" + std::to_string(getpid())};
  std::optional<Recording> recording_{std::in_place, address_, built_file("lastin")};
  RunInfo run_;
};

TEST_F(ShipperTest, ABarrierThatItsRecorderNeverClosedIsIncomplete) {
  append(*start_run(), 0, 10);
  recording_->leave_note(run_, "the job ended");
  EXPECT_EQ(run_row()["state"], "incomplete");
  EXPECT_EQ(run_row()["saved"], 10);
}

TEST_F(ShipperTest, AShortRunHasThreeCopiesThoughOneOfItsCollectorsIsSlowToStart) {
  restart_third_collector_after("sleep 0.2");
  append(*start_run(), 0, 10);
  recording_.reset();
  EXPECT_EQ(run_row()["copies"], 3);
}

TEST_F(ShipperTest, ARunDoesNotWaitForACollectorThatCouldNotStart) {
  restart_third_collector_after("exit 1");
  // Waiting for it would take two seconds each time.
  const auto limit = std::chrono::steady_clock::now() + std::chrono::seconds(20);
  for (int run = 0; run < 10; ++run) start_run();
  EXPECT_LT(std::chrono::steady_clock::now(), limit);
}

TEST_F(ShipperTest, OnlyTheApplicationsFailureMakesARunFailed) {
  for (const auto& [note, state] : {std::pair("the job ended", "incomplete"),
                                    {"the nodes exited", "incomplete"},
                                    {"node 3 was killed by signal 9", "failed"}}) {
    const std::unique_ptr<Shipper> shipper = start_run();
    while (run_row()["barriers"].empty()) std::this_thread::yield();
    recording_->leave_note(run_, note);
    EXPECT_EQ(run_row()["state"], state) << "with the log open";
    shipper->finish();
    EXPECT_EQ(run_row()["state"], state) << "with the log closed by the shipper";
  }
}

TEST_F(ShipperTest, WhereverItsThreadRunsOutOfMemoryEveryGenerationIsAccountedFor) {
  constexpr std::uint64_t kGenerations = 600;
  int incomplete = 0;
  for (std::int64_t allowed = 0; failures_left <= 0; allowed += 1 + allowed / 6) {
    SCOPED_TRACE(allowed);
    allocations_left = allowed;
    failures_left = 1 + allowed % 2;
    const std::unique_ptr<Shipper> shipper = start_run();
    append(*shipper, 0, kGenerations);
    shipper->close(kStep, "");
    const Delivery delivery = shipper->finish();
    const query::Json row = run_row();
    ASSERT_EQ(row["saved"], delivery.saved);
    ASSERT_EQ(row["dropped"], kGenerations - delivery.saved);
    ASSERT_EQ(row["state"], delivery.saved == kGenerations ? "ended" : "incomplete");
    incomplete += row["state"] == "incomplete" ? 1 : 0;
  }
  failures_left = 0;
  EXPECT_GT(incomplete, 2);
}

TEST_F(ShipperTest, RunningOutOfMemoryOnTheApplicationsThreadThrowsNothingAtIt) {
  const std::unique_ptr<Shipper> shipper = start_run();
  own_allocations_fail = true;
  append(*shipper, 0, 100);
  own_allocations_fail = false;
  append(*shipper, 100, 200);
  shipper->close(kStep, "");
  shipper->finish();
  const query::Json row = run_row();
  EXPECT_EQ(row["saved"].get<int>() + row["dropped"].get<int>(), 200);
  EXPECT_EQ(row["state"], "incomplete");
  EXPECT_THAT(row["note"].get<std::string>(), HasSubstr("bad_alloc"));
}

}  // namespace
}  // namespace lastin
