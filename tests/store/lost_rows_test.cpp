// Damage on all three disks at once, to a log that was saved.
#include <gtest/gtest.h>

#include "cluster.h"
#include "store/collector/rows.h"
#include "store/reader/reader.h"
#include "store/reader/verify.h"

namespace lastin {
namespace {

class DamagedStore {
 public:
  static constexpr std::uint64_t kGenerations = 4;

  // Each generation gets a row of its own.
  explicit DamagedStore(std::uint64_t seed) : cluster_(seed, kReplicas) {
    start();
    store_sim::WriterProcess& root = cluster_.add_writer({log_.id.run, "run"}, 10);
    root.writer.open(log_.id.barrier, log_.info);
    for (std::uint64_t generation = 0; generation < kGenerations; ++generation) {
      Record record;
      record.generation = Generation{generation};
      root.writer.append(log_.id.barrier, record);
      root.writer.seal();
      root.step();
      pass(kSecond);
    }
    root.die();
    stop();
  }

  void ruin_log_row(std::size_t slot) { ruin(slot, rows::key(rows::kLog, {1, 1})); }
  void ruin_entry(std::size_t slot, std::uint64_t generation) {
    ruin(slot, rows::key(rows::kEntries, {1, 1, generation}));
  }
  // The first two run for a while without the third, and so erase their damaged rows.
  void restart_twice() {
    for (const std::size_t slot : {0, 1}) cluster_.collectors[slot].start();
    pass(2 * kSecond);
    stop();
    start();
  }

  void expect_all_but(std::optional<std::uint64_t> lost) {
    Unreachable unreachable;
    EXPECT_EQ(verify(*cluster_.connect(place_), log_, unreachable).copies, lost ? 0 : kReplicas);
    Reader reader([&] { return cluster_.connect(place_); });
    EXPECT_TRUE(reader.runs().is_whole());
    EXPECT_EQ(reader.progress(log_).saved, kGenerations);
    for (std::uint64_t generation = 0; generation < kGenerations; ++generation) {
      try {
        EXPECT_TRUE(reader.entry(log_, Generation{generation})) << generation << " is pending";
        EXPECT_NE(generation, lost);
      } catch (const Unsure& unsure) {
        EXPECT_EQ(generation, lost);
        EXPECT_NE(std::string(unsure.what()).find("damaged"), std::string::npos) << unsure.what();
      }
    }
  }

 private:
  void pass(Nanos length_ns) { cluster_.network.run(cluster_.network.now() + length_ns); }
  void start() {
    for (store_sim::CollectorProcess& collector : cluster_.collectors) collector.start();
    pass(10 * kSecond);
  }
  void stop() {
    for (store_sim::CollectorProcess& collector : cluster_.collectors) collector.die();
  }
  void ruin(std::size_t slot, const std::string& key) {
    cluster_.collectors[slot].disk.rows().at(key).back() ^= 1;
  }

  store_sim::Cluster cluster_;
  const store_sim::Place place_ = cluster_.new_place();
  const Log log_{
      {RunId{1}, BarrierId{1}}, {"step"}, place({RunId{1}, BarrierId{1}}, cluster_.hosts)};
};

TEST(LostRows, AnEntryThatNoDiskHasIsDamagedAndNotPending) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    DamagedStore store(seed);
    const std::uint64_t lost = seed % DamagedStore::kGenerations;
    for (std::size_t slot = 0; slot < kReplicas; ++slot) {
      store.ruin_entry(slot, lost);
      if (slot != seed % kReplicas) store.ruin_log_row(slot);
    }
    store.restart_twice();
    store.expect_all_but(lost);
  }
}

TEST(LostRows, EntriesOutliveTheirLogsRow) {
  for (std::uint64_t seed = 0; seed < 36; ++seed) {
    SCOPED_TRACE(seed);
    DamagedStore store(seed);
    for (std::size_t slot = 0; slot < kReplicas; ++slot) {
      if (slot != seed % kReplicas) store.ruin_log_row(slot);
      // Each entry is whole on one disk only.
      for (std::uint64_t generation = 0; generation < DamagedStore::kGenerations; ++generation) {
        if ((generation + seed / kReplicas) % kReplicas != slot) store.ruin_entry(slot, generation);
      }
    }
    store.restart_twice();
    store.expect_all_but(std::nullopt);
  }
}

}  // namespace
}  // namespace lastin
