// What runs on the program's threads: the event buffer, call sites and their names.
#include <gmock/gmock.h>

#include <set>
#include <thread>

#include "mpi/site_names.h"
#include "mpi/thread_log.h"

namespace lastin::mpi {
namespace {

TEST(EventBuffer, CarriesEventsInOrderBetweenThreads) {
  constexpr std::uint64_t kCount = 300'000;
  EventBuffer buffer;
  const std::jthread writer([&] {
    for (std::uint64_t i = 0; i < kCount; ++i) {
      buffer.append({.time = Ticks{i}});
      buffer.publish();
    }
  });
  for (std::uint64_t next = 0; next < kCount;) {
    for (buffer.refresh(); buffer.front() != nullptr; buffer.pop()) {
      ASSERT_EQ(raw(buffer.front()->time), next++);
    }
  }
}

TEST(EventBuffer, OverflowsOnlyIfUnreadAndKeepsWhatWasPublished) {
  EventBuffer buffer(2);
  const auto write = [&](std::uint64_t count) {
    for (std::uint64_t i = 0; i < count; ++i) {
      buffer.append({.time = Ticks{i}});
      buffer.publish();
    }
    buffer.refresh();
  };
  for (int round = 0; round < 10; ++round) {
    for (write(EventBuffer::kBlockEvents); buffer.front() != nullptr;) buffer.pop();
  }
  EXPECT_FALSE(buffer.overflowed());
  write(10 * EventBuffer::kBlockEvents);
  EXPECT_TRUE(buffer.overflowed());
  for (std::uint64_t i = 0; buffer.front() != nullptr; buffer.pop()) {
    ASSERT_EQ(raw(buffer.front()->time), i++);
  }
}

class CallSites : public testing::Test {
 protected:
  // The empty statements after calls keep them from becoming jumps.
  [[gnu::noinline]] void wrapper() {
    found = cache.find("MPI_Allreduce", static_cast<std::uintptr_t*>(__builtin_dwarf_cfa()));
  }
  [[gnu::noinline]] void global_sum() {
    wrapper();
    asm volatile("");
  }
  [[gnu::noinline]] void advect() {
    global_sum();
    asm volatile("nop");
  }
  [[gnu::noinline]] void diffuse() {
    global_sum();
    asm volatile("nop; nop");
  }

  SiteTable table;
  SiteCache cache{table};
  SiteId found{};
};

TEST_F(CallSites, TellsApartTheCallersOfOneHelperAtOneDepth) {
  SiteNames names(table);
  std::set<SiteId> sites;
  for (int i = 0; i < 1'000; ++i) {
    const bool first = i * i % 7 < 2;
    first ? advect() : diffuse();
    sites.insert(found);
    ASSERT_THAT(std::string(names.work(found, {}).name()),
                testing::ContainsRegex(std::string(first ? "advect" : "diffuse") +
                                       ".* > CallSites::global_sum.*before MPI_Allreduce"));
  }
  EXPECT_LE(sites.size(), 4);  // A compiler may copy each call once.
}

TEST(Symbols, ShortensNames) {
  EXPECT_EQ(plain_function_name("_ZN9LAMMPS_NS9CommBrick12forward_commEi"),
            "CommBrick::forward_comm");
  EXPECT_EQ(plain_function_name("_ZNK2ns6SolverIdE4stepIiEEvT_.isra.0"), "Solver::step");
  EXPECT_EQ(plain_function_name("__ocean_MOD_step"), "ocean::step");
  EXPECT_EQ(plain_function_name("advect_.constprop.0"), "advect");
  EXPECT_EQ(plain_function_name("_"), "_");
}

}  // namespace
}  // namespace lastin::mpi
