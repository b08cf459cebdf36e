#include <gtest/gtest.h>

#include "cluster.h"
#include "os/small_file.h"
#include "store/collector/interim_file.h"
#include "store/reader/reader.h"

namespace lastin {
namespace {

class InterimOnCollectors : public testing::Test {
 protected:
  InterimOnCollectors() {
    for (auto& collector : cluster_.collectors) collector.start();
    add_window(0);
    run_for(kSecond);
  }

  void add_window(Nanos from_ns, std::uint32_t nodes = 1) {
    TotalsWindow window{from_ns, from_ns + kSecond, {Label("op")}};
    for (std::uint32_t node = 0; node < nodes; ++node)
      window.rows.push_back({NodeId{node}, 0, 1, Nanos{node} * 7'919 * 7'919 % kSecond});
    process_.writer.add_totals(window);
  }
  void run_for(Nanos length_ns) {
    process_.writer.seal();
    process_.step();
    cluster_.network.run(cluster_.network.now() + length_ns);
  }
  Progress totals() { return reader_.totals(RunId{1}).whole().at(0); }

  store_sim::Cluster cluster_{1, kReplicas};
  store_sim::WriterProcess& process_ = cluster_.add_writer({RunId{1}, "run"}, 1'000);
  Reader reader_{[this] { return cluster_.connect(cluster_.new_place()); }};
};

TEST_F(InterimOnCollectors, EachReplacesTheLastInItsSlotAndNoneIsAnEntry) {
  const std::string large(kCarryBytes * 2 / 3, 'x');
  for (char version = 'a'; version <= 'e'; ++version) {
    for (std::uint64_t slot = 0; slot < 5; ++slot)
      process_.writer.add_interim({slot, version + large});
    run_for(3 * kSecond);
  }
  process_.writer.add_interim({3});
  run_for(kSecond);
  const std::vector<InterimPiece> expected{
      {0, 'e' + large}, {1, 'e' + large}, {2, 'e' + large}, {4, 'e' + large}};
  EXPECT_TRUE(reader_.interim(totals().log) == expected);
  EXPECT_EQ(totals().end, Generation{1});
  EXPECT_LT(cluster_.collectors[0].disk.size_bytes(), 5 * large.size());
}

TEST_F(InterimOnCollectors, OneThatWasAwayIsGivenTheLatestAndThenIsEnough) {
  cluster_.collectors[1].die();
  for (const char* version : {"old", "new"}) {
    process_.writer.add_interim({7, version});
    run_for(kSecond);
  }
  cluster_.collectors[1].start();
  run_for(3 * kSecond);
  const Log log = totals().log;
  cluster_.collectors[0].die();
  cluster_.collectors[2].die();
  EXPECT_EQ(reader_.interim(log), (std::vector<InterimPiece>{{7, "new"}}));
}

TEST_F(InterimOnCollectors, NoneIsErasedBeforeTheWindowThatTakesItsPlaceIsStored) {
  process_.writer.add_interim({0, "open"});
  run_for(kSecond);
  const LogId log = totals().log.id;
  constexpr std::uint32_t kPieces = 128;  // More than a request holds.
  add_window(kSecond, kPieces * 4'096);
  process_.writer.add_interim({0});
  for (bool erased = false; !erased;) {
    run_for(100 * kMicro);
    Archive archive(cluster_.collectors[0].disk);
    erased = archive.interim({log, kFirstInterim, Generation{UINT64_MAX}}).empty();
    ASSERT_EQ(erased, archive.replica(log).items.at(0).extent.end == Generation{1 + kPieces});
  }
}

class InterimInAJob : public testing::Test {
 protected:
  InterimInAJob() { folder_.make({}); }
  void TearDown() override { std::filesystem::remove_all(folder_.dir); }

  void store(std::uint64_t slot, const std::string& bytes) {
    Request request = Write{.parcels = {{{}, {entry_of({slot, bytes})}}}};
    file_->take_from(request);
    EXPECT_TRUE(std::get<Write>(request).parcels.empty());
    file_->store();
  }
  [[nodiscard]] std::vector<Entry> read() const {
    return InterimFile::read(folder_, Slot{0}, {{}, kFirstInterim, Generation{UINT64_MAX}});
  }

  JobFolder folder_{testing::TempDir() + "lastin-interim-" + std::to_string(getpid())};
  std::optional<InterimFile> file_{std::in_place, folder_, Slot{0}};
};

TEST_F(InterimInAJob, TheFileStaysSmallKeepsWhatIsNotReplacedAndGoesWithTheLast) {
  store(1, "of a lost host");
  EXPECT_TRUE(read().empty());  // Ops wait for sums.
  const std::string large(100'000, 'x');
  for (int version = 0; version < 50; ++version) {
    if (version == 25) file_.emplace(folder_, Slot{0});
    store(0, std::to_string(version) + large);
    ASSERT_TRUE(read() == (std::vector{entry_of({1, "of a lost host"}),
                                       entry_of({0, std::to_string(version) + large})}));
    ASSERT_LT(std::filesystem::file_size(folder_.interim(Slot{0})), 6 * large.size());
  }
  for (const std::uint64_t slot : {0, 1}) store(slot, "");
  file_.reset();
  EXPECT_FALSE(std::filesystem::exists(folder_.interim(Slot{0})));
}

TEST_F(InterimInAJob, ADamagedOrMissingFileCostsOnlyWhatItHeld) {
  for (const std::uint64_t slot : {0, 4, 8}) store(slot, "old");
  file_.emplace(folder_, Slot{0});
  std::string bytes = get_file(folder_.interim(Slot{0}));
  bytes[bytes.find("old")] ^= 1;
  put_file(folder_.interim(Slot{0}), bytes);
  EXPECT_TRUE(read().empty());
  store(0, "new");
  EXPECT_EQ(read(), std::vector{entry_of({0, "new"})});

  std::filesystem::remove(folder_.interim(Slot{0}));
  for (const char* version : {"lost", "newest"}) store(0, version);
  EXPECT_EQ(read(), std::vector{entry_of({0, "newest"})});
}

}  // namespace
}  // namespace lastin
