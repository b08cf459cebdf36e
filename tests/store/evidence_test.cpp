// Where copies go, who may write a log, and what it takes to delete a run or to call it incomplete.
#include <gtest/gtest.h>

#include "cluster.h"
#include "store/collector/rows.h"
#include "store/reader/admin.h"
#include "store/reader/catalogue.h"

namespace lastin {
namespace {

using store_sim::WriterProcess;

class Site : public store_sim::Cluster {
 public:
  Site(std::uint64_t seed, const std::vector<std::string>& slot_hosts)
      : Cluster(seed, slot_hosts.size()) {
    hosts = slot_hosts;
    for (store_sim::CollectorProcess& collector : collectors) {
      collector.slot_hosts = slot_hosts;
      collector.start();
    }
    pass(2 * kSecond);
  }

  void pass(Nanos length_ns) { network.run(network.now() + length_ns); }
  void restart_collectors() {
    for (store_sim::CollectorProcess& collector : collectors) collector.die();
    for (store_sim::CollectorProcess& collector : collectors) collector.start();
    pass(2 * kSecond);
  }
  Reader& reader() { return reader_; }
  std::unique_ptr<Channel> channel() { return connect(place_); }

  static void record(WriterProcess& root, BarrierId barrier, const BarrierInfo& info) {
    root.writer.open(barrier, info);
    root.writer.drop(barrier, {}, 1, std::to_string(raw(info.root)));
    root.writer.seal();
    root.step();
  }

  const RunInfo run{RunId{1}, "run", 0, 4, {{"host"}}};

 private:
  store_sim::Place place_ = new_place();
  Reader reader_{[this] { return channel(); }};
};

TEST(Evidence, CopiesAreOnThreeHostsWhateverTheOrderOfTheRunsList) {
  const std::vector<std::string> hosts{"a", "a", "b", "b", "c", "c"};
  Site site(1, hosts);
  site.hosts = {"a", "b", "c", "a", "b", "c"};
  WriterProcess& root = site.add_writer(site.run, 10);
  for (std::uint64_t id = 0; id < 20; ++id) Site::record(root, BarrierId{id}, {std::to_string(id)});
  site.pass(kSecond);
  EXPECT_EQ(root.writer.delivery().dropped, 20U);
  for (const Progress& log : site.reader().barriers(site.run.id).whole()) {
    EXPECT_EQ(count_hosts(log.log.replicas, hosts), 3U);
  }
}

TEST(Evidence, ARunsNameIsDoubtedOnlyWhileCollectorsOfTwoHostsAreAway) {
  const std::vector<std::string> hosts{"a", "a", "b", "b", "c", "c"};
  for (std::size_t second = 1; second < hosts.size(); ++second) {
    for (std::size_t first = 0; first < second; ++first) {
      SCOPED_TRACE(testing::Message() << first << " and " << second);
      Site site(1, hosts);
      Site::record(site.add_writer(site.run, 10), BarrierId{1}, {"step"});
      site.pass(kSecond);
      site.collectors[first].die();
      site.collectors[second].die();
      if (hosts[first] == hosts[second]) {
        EXPECT_EQ(site.reader().find_run("run").info.id, site.run.id);
      } else {
        EXPECT_THROW(site.reader().find_run("run"), Unsure);
      }
      std::string doubt;
      const auto listed = site.reader().runs().at_least(doubt).at(0);
      EXPECT_EQ(site.reader().find_run(listed.selector).info.id, site.run.id);
    }
  }
}

TEST(Evidence, RecordsThatNoCollectorSawAreRecoveredOntoThreeHosts) {
  const std::vector<std::string> hosts{"a", "a", "b", "b", "c", "c"};
  Site site(1, hosts);
  Writer cut_off(site.run, NodeId{0}, {"a", "b", "c", "a", "b", "c"}, 10);
  for (std::uint64_t id = 0; id < 20; ++id) cut_off.open(BarrierId{id}, {std::to_string(id)});
  cut_off.close_all();
  recover(*site.channel(), cut_off.spool());
  const std::vector<Progress> logs = site.reader().barriers(site.run.id).whole();
  EXPECT_EQ(logs.size(), 20U);
  for (const Progress& log : logs) EXPECT_EQ(count_hosts(log.log.replicas, hosts), 3U);
}

// Of twenty logs, whose writer had the list in another order and was never answered.
Write guessed_spool(const RunInfo& run) {
  Writer cut_off(run, NodeId{0}, {"a", "b", "c", "a", "b", "c"}, 10);
  for (std::uint64_t id = 0; id < 20; ++id) cut_off.open(BarrierId{id}, {std::to_string(id)});
  cut_off.close_all();
  return cut_off.spool();
}

TEST(Evidence, LogsThatALaunchersNoteNamesAreOnThreeHosts) {
  const std::vector<std::string> hosts{"a", "a", "b", "b", "c", "c"};
  Site site(1, hosts);
  Write names = guessed_spool(site.run);
  for (Parcel& parcel : names.parcels) parcel.entries.clear();
  EXPECT_EQ(publish(*site.channel(), {site.run, kJobEnded}, kSecond, names), "");
  site.pass(kSecond);
  const std::vector<Progress> logs = site.reader().barriers(site.run.id).whole();
  EXPECT_EQ(logs.size(), 20U);
  for (const Progress& log : logs) EXPECT_EQ(count_hosts(log.log.replicas, hosts), 3U);
}

TEST(Evidence, GuessedPlacesAreNotKeptWhicheverCollectorsAreAway) {
  const std::vector<std::string> hosts{"a", "a", "b", "b", "c", "c"};
  for (const bool has_note : {false, true}) {
    for (const unsigned away : {0b1U, 0b10'0000U, 0b11U, 0b1010U, 0b11'1111U}) {
      SCOPED_TRACE(testing::Message() << has_note << " " << away);
      Site site(1, hosts);
      const auto each_away = [&](auto change) {
        for (std::size_t slot = 0; slot < hosts.size(); ++slot) {
          if ((away >> slot & 1) != 0) change(site.collectors[slot]);
        }
      };
      const Write spool = guessed_spool(site.run);
      Write names = spool;
      for (Parcel& parcel : names.parcels) parcel.entries.clear();
      each_away([](auto& collector) { collector.die(); });
      if (has_note) publish(*site.channel(), {site.run, kJobEnded}, kSecond, names);
      try {
        recover(*site.channel(), spool);
      } catch (const Unsure&) {
        EXPECT_GT(away & (away - 1), 0U) << "one collector is not needed";
      }
      each_away([](auto& collector) { collector.start(); });
      site.pass(3 * kSecond);
      recover(*site.channel(), spool);
      site.pass(kSecond);
      const std::vector<Progress> logs = site.reader().barriers(site.run.id).whole();
      EXPECT_EQ(logs.size(), 20U);
      for (const Progress& log : logs) EXPECT_EQ(count_hosts(log.log.replicas, hosts), 3U);
    }
  }
}

TEST(Evidence, TwoCopiesOnOneOfTwoHostsAreNotSaved) {
  Site site(1, {"a", "a", "b"});
  site.collectors[2].die();
  WriterProcess& root = site.add_writer(site.run, 10);
  Site::record(root, BarrierId{1}, {"step"});
  site.pass(kSecond);
  EXPECT_EQ(root.writer.delivery().dropped, 0U);
  const Log log = site.reader().find_barrier(site.reader().find_run("run"), "step");
  EXPECT_THROW(site.reader().entry(log, {}), Unsure);
  site.collectors[2].start();
  site.pass(2 * kSecond);
  EXPECT_EQ(root.writer.delivery().dropped, 1U);
}

TEST(Evidence, WhatWasSavedOnTwoHostsIsReadWhileTheLoneCollectorIsAway) {
  Site site(1, {"a", "a", "b"});
  WriterProcess& root = site.add_writer(site.run, 10);
  Site::record(root, BarrierId{1}, {"step"});
  site.pass(kSecond);
  site.collectors[2].die();
  root.writer.drop(BarrierId{1}, Generation{1}, 1, "");
  root.writer.seal();
  root.step();
  site.pass(kSecond);
  const Log log = site.reader().find_barrier(site.reader().find_run("run"), "step");
  EXPECT_TRUE(site.reader().entry(log, {}));
  EXPECT_THROW(site.reader().entry(log, Generation{1}), Unsure);
}

TEST(Evidence, OfTwoRootsWithOneNameOneIsRefusedAndNoLostDiskChangesTheRecord) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, {"a", "b", "c"});
    for (const std::uint32_t node : {0, 2}) {
      Site::record(site.add_writer(site.run, 10), BarrierId{1},
                   {"row", NodeSet::of_range(NodeId{node}, NodeId{node + 1}), NodeId{node}});
    }
    site.pass(2 * kSecond);
    EXPECT_EQ(site.writers[0].writer.take_disputed().size() +
                  site.writers[1].writer.take_disputed().size(),
              1U);
    for (WriterProcess& root : site.writers) root.die();
    const auto read = [&] {
      return site.reader().entry(site.reader().find_barrier(site.reader().find_run("run"), "row"),
                                 {});
    };
    const std::optional<Entry> before = read();
    ASSERT_TRUE(before);
    for (store_sim::CollectorProcess& collector : site.collectors) {
      collector.die();
      collector.disk.rows().clear();
      collector.start();
      site.pass(3 * kSecond);
      EXPECT_EQ(read(), before);
    }
  }
}

TEST(Evidence, ALiveRunIsNotDeletedHoweverSlowTheDisksAreAndADeadOneIs) {
  for (const Nanos sync_ns : {kMilli, 700 * kMilli, 2 * kSecond}) {
    SCOPED_TRACE(sync_ns);
    Site site(1, {"a", "b", "c"});
    WriterProcess& root = site.add_writer(site.run, 10);
    Site::record(root, BarrierId{1}, {"step"});
    site.pass(kSecond);
    const store_sim::Network::Deliver deliver = site.network.deliver;
    site.network.deliver = [&](Slot slot, const Request& request, const auto& respond) {
      site.network.after(is_query(request) ? 0 : sync_ns, [=] { deliver(slot, request, respond); });
    };
    for (int tries = 0; tries < 5; ++tries)
      EXPECT_THROW(delete_run(*site.channel(), site.run), BadInput);
    EXPECT_THROW(delete_run(*site.channel(), site.run, Vouched::yes), BadInput);
    root.die();
    site.pass(sync_ns + 10 * kMilli);
    delete_run(*site.channel(), site.run);
    EXPECT_TRUE(site.reader().runs().whole().empty());
  }
}

TEST(Evidence, AFollowerWaitsForARootThatOutlivesItsLaunchersNote) {
  Site site(1, {"a", "b", "c"});
  WriterProcess& root = site.add_writer(site.run, 10);
  Site::record(root, BarrierId{1}, {"step"});
  site.pass(kSecond);
  ASSERT_EQ(publish(*site.channel(), {site.run, "mpirun was killed"}, kSecond), "");
  const Log log = site.reader().barriers(site.run.id).whole().at(0).log;
  EXPECT_FALSE(site.reader().wait_for(log, Generation{1}, 5 * kSecond).over);
  root.die();
  EXPECT_TRUE(site.reader().wait_for(log, Generation{1}, 2 * kSilence).over);
}

TEST(Evidence, WithTwoCollectorsAwayNothingIsDeletedOrCalledIncomplete) {
  Site site(1, {"a", "b", "c"});
  WriterProcess& root = site.add_writer(site.run, 10);
  root.writer.open(BarrierId{1}, {"step"});
  root.writer.drop(BarrierId{1}, {}, 1, "");
  root.writer.close(BarrierId{1}, "");
  root.step();
  site.pass(kSecond);
  root.die();
  ASSERT_EQ(publish(*site.channel(), {site.run, kNodesExited}, kSecond), "");
  site.pass(2 * kSecond);
  for (const std::size_t slot : {0, 1}) site.collectors[slot].die();
  std::string doubt;
  const Progress progress = site.reader().barriers(site.run.id).at_least(doubt).at(0);
  EXPECT_NE(progress.doubt, "");
  EXPECT_EQ(progress.incomplete, "");
  EXPECT_EQ(progress.pending, 0U);
  EXPECT_THROW(delete_run(*site.channel(), {RunId{2}, "unseen"}), Unsure);
}

// The same generations as Site::record() writes, and one more, with other bytes.
Write another_version(const Site& site) {
  Writer writer(site.run, NodeId{0}, site.hosts, 10);
  writer.open(BarrierId{1}, {"step"});
  writer.drop(BarrierId{1}, {}, 1, "another reason");
  writer.drop(BarrierId{1}, Generation{1}, 1, "a later one");
  writer.close_all();
  return writer.spool();
}

TEST(Evidence, CollectorsRefuseAnotherVersionOfWhatTheyHold) {
  Site site(1, {"a", "b", "c"});
  Site::record(site.add_writer(site.run, 10), BarrierId{1}, {"step"});
  site.pass(kSecond);
  site.writers[0].die();
  EXPECT_THROW(recover(*site.channel(), another_version(site)), BadInput);
  const Progress progress = site.reader().barriers(site.run.id).whole().at(0);
  EXPECT_EQ(progress.end, Generation{1});
  EXPECT_EQ(site.reader().entry(progress.log, {}).value().bytes, "0");
}

TEST(Evidence, ACollectorThatCatchesUpGivesUpAVersionThatBothPeersContradict) {
  for (const std::size_t lone : {0, 1, 2}) {
    Site site(lone, {"a", "b", "c"});
    const auto others = {(lone + 1) % kReplicas, (lone + 2) % kReplicas};
    for (const std::size_t slot : others) site.collectors[slot].die();
    Site::record(site.add_writer(site.run, 10), BarrierId{1}, {"step"});
    site.pass(kSecond);
    site.writers[0].die();
    site.collectors[lone].die();
    for (const std::size_t slot : others) site.collectors[slot].start();
    site.pass(2 * kSecond);
    const Write saved = another_version(site);
    ASSERT_EQ(recover(*site.channel(), saved).dropped, 2U);

    site.collectors[lone].start();
    site.pass(2 * kSecond);
    Archive archive(site.collectors[lone].disk);
    const Replica replica = archive.replica(saved.parcels[0].log.id).items.at(0);
    EXPECT_EQ(archive.read(replica, {}, replica.extent.end).entries, saved.parcels[0].entries);
    EXPECT_EQ(replica.extent.dropped, 2U);
  }
}

TEST(Evidence, ACollectorDoesNotAcknowledgeAnEntryThatItCannotRead) {
  Site site(1, {"a", "b", "c"});
  const Write spool = another_version(site);
  recover(*site.channel(), spool);
  site.pass(kSecond);
  for (store_sim::CollectorProcess& collector : site.collectors)
    collector.disk.rows().at(rows::key(rows::kEntries, {1, 1, 0})).back() ^= 1;
  EXPECT_EQ(recover(*site.channel(), spool).dropped, 2U);
  EXPECT_EQ(site.reader().entry(spool.parcels[0].log, {}), spool.parcels[0].entries[0]);
}

TEST(Evidence, AFullStoreIsNotCalledTheWrongOneHoweverLongItsDisksTakeToFail) {
  for (Nanos failing_ns = kMilli; failing_ns < 2 * kSecond; failing_ns *= 2) {
    SCOPED_TRACE(failing_ns);
    Site site(1, {"a", "b", "c"});
    for (store_sim::CollectorProcess& collector : site.collectors) collector.disk.full = true;
    const store_sim::Network::Deliver deliver = site.network.deliver;
    site.network.deliver = [&](Slot slot, const Request& request, const auto& respond) {
      const auto* write = std::get_if<Write>(&request);
      site.network.after(write != nullptr && !write->parcels.empty() ? failing_ns : 0,
                         [=] { deliver(slot, request, respond); });
    };
    try {
      recover(*site.channel(), another_version(site));
      ADD_FAILURE() << "it was delivered";
    } catch (const Unsure& unsure) {
      EXPECT_NE(std::string(unsure.what()).find("is full"), std::string::npos) << unsure.what();
    }
  }
}

TEST(Evidence, RecoveryIntoTheWrongStoreLeavesNothingThere) {
  Site site(1, {"a", "b", "c"});
  Write later_part = another_version(site);
  later_part.parcels[0].entries.erase(later_part.parcels[0].entries.begin());
  EXPECT_THROW(recover(*site.channel(), later_part), BadInput);
  EXPECT_TRUE(site.reader().runs().whole().empty());
}

TEST(Evidence, TwoAddressesOfOneMachineAreOneHost) {
  Site site(1, {"a", "b", "also-a"});
  site.collectors[2].machine = site.collectors[0].machine;
  site.restart_collectors();
  site.collectors[1].die();
  WriterProcess& root = site.add_writer(site.run, 10);
  Site::record(root, BarrierId{1}, {"step"});
  site.pass(kSecond);
  EXPECT_EQ(root.writer.delivery().dropped, 0U);
  site.collectors[1].start();
  site.pass(2 * kSecond);
  EXPECT_EQ(root.writer.delivery().dropped, 1U);
}

// Each way to put three collectors on machines and to name those, with each collector away.
TEST(Evidence, ARecordIsSavedJustIfItIsOnTwoMachinesOrThereIsOnlyOne) {
  enum class Others : std::uint8_t { run_on, restart, restart_empty };
  for (const std::string_view machines : {"aaa", "aab", "aba", "baa", "abc"}) {
    for (const unsigned aliased : {0, 1, 2, 3, 4, 5, 6, 7}) {
      for (const std::size_t away : {0, 1, 2}) {
        for (const Others others : {Others::run_on, Others::restart, Others::restart_empty}) {
          if (machines == "aaa" && others == Others::restart_empty) continue;  // They cannot know.
          SCOPED_TRACE(testing::Message() << machines << aliased << away << int{raw(others)});
          std::vector<std::string> listed;
          for (std::size_t slot = 0; slot < kReplicas; ++slot)
            listed.push_back(machines[slot] + (aliased >> slot & 1 ? std::to_string(slot) : ""));
          Site site(1, listed);
          for (std::size_t slot = 0; slot < kReplicas; ++slot)
            site.collectors[slot].machine = machines.substr(slot, 1);
          site.restart_collectors();
          site.collectors[away].die();
          const std::array present{(away + 1) % kReplicas, (away + 2) % kReplicas};
          for (const std::size_t slot : present) {
            if (others == Others::run_on) continue;
            site.collectors[slot].die();
            if (others == Others::restart_empty) site.collectors[slot].disk.rows().clear();
            site.collectors[slot].start();
          }
          WriterProcess& root = site.add_writer(site.run, 10);
          Site::record(root, BarrierId{1}, {"step"});
          site.pass(3 * kSecond);
          EXPECT_EQ(root.writer.settled(),
                    machines == "aaa" || machines[present[0]] != machines[present[1]]);
        }
      }
    }
  }
}

TEST(Evidence, WithOneCollectorDeadAndOneFullAReaderWaitsOnceAndNotForEachLog) {
  Site site(1, {"a", "b", "c"});
  WriterProcess& root = site.add_writer(site.run, 10);
  for (std::uint64_t id = 0; id < 20; ++id) Site::record(root, BarrierId{id}, {std::to_string(id)});
  site.pass(kSecond);
  site.collectors[1].disk.full = true;
  site.collectors[2].die();
  for (std::uint64_t id = 0; id < 20; ++id) root.writer.drop(BarrierId{id}, Generation{1}, 1, "");
  root.writer.seal();
  root.step();
  site.pass(kSecond);
  const LocalTime start = site.network.now();
  std::string doubt;
  for (const Progress& log : site.reader().barriers(site.run.id).at_least(doubt))
    EXPECT_NE(log.doubt, "");
  EXPECT_LT(site.network.now() - start, 2 * kSecond);
}

TEST(Evidence, CollectorsThatHaveJustStartedDoNotTakeASuspendedRunForDead) {
  Site site(1, {"a", "b", "c"});
  Site::record(site.add_writer(site.run, 10), BarrierId{1}, {"step"});
  site.pass(kSecond);
  site.writers[0].die();
  site.pass(kSecond);
  site.restart_collectors();
  ASSERT_THROW(delete_run(*site.channel(), site.run), Unsure);
  site.pass(2 * kLongSilence);
  ASSERT_THROW(delete_run(*site.channel(), site.run), Unsure);
  delete_run(*site.channel(), site.run, Vouched::yes);
  EXPECT_TRUE(site.reader().runs().whole().empty());
}

TEST(Evidence, ARunThatIsCutOffForLongIsSilentUntilItIsBack) {
  Site site(1, {"a", "b", "c"});
  Site::record(site.add_writer(site.run, 10), BarrierId{1}, {"step"});
  site.pass(kSecond);
  const Log log = site.reader().barriers(site.run.id).whole().at(0).log;
  const auto follow = [&](Nanos limit_ns) {
    return site.reader().wait_for(log, Generation{1}, limit_ns);
  };
  for (const store_sim::Place collector : {0, 1, 2})
    site.network.cuts.emplace(site.places() - 1, collector);
  site.pass(kLongSilence - 5 * kSecond);
  EXPECT_FALSE(follow(0).silent_ns);
  EXPECT_FALSE(follow(10 * kSecond).over);
  EXPECT_NEAR(follow(0).silent_ns.value_or(0), kLongSilence + 5 * kSecond, 3 * kSecond);
  EXPECT_TRUE(follow(10 * kSecond).over);
  site.network.cuts.clear();
  site.pass(10 * kSecond);
  EXPECT_FALSE(follow(0).silent_ns);
  EXPECT_FALSE(follow(0).over);
}

// Collector 2 never had the entries, 1 has lost its disk, and one of 0's rows is damaged.
TEST(Evidence, ADamagedEntryThatWasNeverSavedIsPendingIfNoOtherCollectorHasRestarted) {
  Site site(1, {"a", "b", "c"});
  WriterProcess& root = site.add_writer(site.run, 10);
  Site::record(root, BarrierId{1}, {"step"});
  site.pass(kSecond);
  for (const std::size_t slot : {1, 2}) site.collectors[slot].disk.full = true;
  root.writer.drop(BarrierId{1}, Generation{1}, 1, "a reason");
  root.writer.seal();
  root.step();
  site.pass(kSecond);
  root.die();
  site.collectors[0].die();
  site.pass(kSecond);
  site.collectors[0].disk.rows().at(rows::key(rows::kEntries, {1, 1, 1})).back() ^= 1;
  for (const std::size_t slot : {1, 2}) site.collectors[slot].disk.full = false;
  site.collectors[0].start();
  site.pass(10 * kSecond);
  const Log log = site.reader().barriers(site.run.id).whole().at(0).log;
  EXPECT_TRUE(site.reader().entry(log, {}));
  EXPECT_FALSE(site.reader().entry(log, Generation{1}));
  EXPECT_EQ(Archive(site.collectors[0].disk).replica(log.id).items.at(0).extent.end, Generation{1});
}

TEST(Evidence, AnEmptyDiskDoesNotCutOffTheOnlyCopy) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    Site site(seed, {"a", "b", "c"});
    site.collectors[2].die();
    WriterProcess& root = site.add_writer(site.run, 10);
    root.writer.open(BarrierId{1}, {"step"});
    for (Generation generation{}; raw(generation) < 4; ++generation) {
      root.writer.drop(BarrierId{1}, generation, 1, "a reason");
      root.writer.seal();
      root.step();
      site.pass(kSecond);
    }
    ASSERT_EQ(root.writer.delivery().dropped, 4U);
    root.die();
    site.collectors[0].disk.rows().at(rows::key(rows::kEntries, {1, 1, 1})).back() ^= 1;
    site.collectors[1].disk.rows().clear();
    site.restart_collectors();
    site.pass(10 * kSecond);
    EXPECT_TRUE(site.reader().runs().is_whole());
    const Log log = site.reader().barriers(site.run.id).whole().at(0).log;
    EXPECT_THROW(site.reader().entry(log, Generation{1}), Unsure);
    site.collectors[0].die();
    EXPECT_TRUE(site.reader().entry(log, Generation{3}));
  }
}

}  // namespace
}  // namespace lastin
