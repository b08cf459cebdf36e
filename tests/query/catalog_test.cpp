// What `runs` and `barriers` say of logs whose entries are given here.
#include "query/live/catalog.h"

#include <gtest/gtest.h>

#include "cluster.h"
#include "record/batch.h"
#include "store/reader/admin.h"

namespace lastin::query {
namespace {

class Catalog : public testing::Test {
 protected:
  Catalog() {
    for (store_sim::CollectorProcess& collector : cluster_.collectors) collector.start();
    pass(kSecond);
  }

  void pass(Nanos length_ns) { cluster_.network.run(cluster_.network.now() + length_ns); }
  Json row() { return barriers(reader_, "").items.at(0); }

  void save_to(std::uint64_t end) {
    while (raw(next_) < end) {
      RecordColumns columns{.first = next_, .places = {{}}};
      columns.resize(std::min<std::uint64_t>(200, end - raw(next_)));
      add({EntryKind::batch, next_, columns.size(), encode_columns(columns)});
    }
  }
  void drop_to(std::uint64_t end, const std::string& reason) {
    add({EntryKind::dropped, next_, end - raw(next_), reason});
  }
  void add(const Entry& entry) { next_ = entries_.emplace_back(entry).end(); }

  // As the newest run.
  void store(const std::string& note) {
    add({EntryKind::closing, next_});
    const RunInfo run{RunId{++runs_}, "run", static_cast<Nanos>(runs_), 1, {{"host"}}};
    const Log log{{run.id, barrier_id("step")}, {"step"}, {Slot{0}, Slot{1}, Slot{2}}};
    ASSERT_EQ(publish(*cluster_.connect(place_), {run, note}, kSecond,
                      {.parcels = {{log, std::exchange(entries_, {})}}}),
              "");
    next_ = {};
    pass(5 * kSecond);
  }

  store_sim::Cluster cluster_{1, kReplicas};
  const store_sim::Place place_ = cluster_.new_place();
  Reader reader_{[this] { return cluster_.connect(place_); }};
  std::vector<Entry> entries_;
  Generation next_{};
  std::uint64_t runs_ = 0;
};

TEST_F(Catalog, EachGapIsFoundWithItsReasonAndWithoutAScan) {
  drop_to(3, "early");
  save_to(40'000);
  drop_to(40'100, "an agent died");
  drop_to(42'000, "an agent died");
  drop_to(42'001, "a cut");
  save_to(100'000);
  drop_to(5'000'000, "no room");
  save_to(5'000'010);
  drop_to(5'000'020, "late");
  store(kJobEnded);

  std::uint64_t generations_read = 0;
  const store_sim::Network::Deliver deliver = cluster_.network.deliver;
  cluster_.network.deliver = [&](Slot slot, const Request& request, const auto& respond) {
    if (const auto* read = std::get_if<Read>(&request))
      generations_read += read->ranges.at(0).end - read->ranges.at(0).from;
    deliver(slot, request, respond);
  };
  const Json found = row();
  EXPECT_LT(generations_read, 20'000U);
  EXPECT_EQ(found["more_gaps"], false);
  const std::string text = barriers_text({found});
  EXPECT_EQ(text.substr(text.find("\n  dropped") + 1),
            "  dropped step 0 to 2: early\n"
            "  dropped step 40000 to 41999: an agent died\n"
            "  dropped step 42000: a cut\n"
            "  dropped step 100000 to 4999999: no room\n"
            "  dropped step 5000010 to 5000019: late\n");
}

TEST_F(Catalog, GapsPastTheBoundAreSaidToBeThere) {
  for (std::uint64_t gap = 0; gap < 150; ++gap) {
    save_to(10 * gap + 8);
    drop_to(10 * gap + 10, "overload");
  }
  store(kJobEnded);
  const Json found = row();
  EXPECT_EQ(found["gaps"].size(), 100U);
  EXPECT_EQ(found["gaps"].back()["last"], 999);
  EXPECT_EQ(found["more_gaps"], true);
  EXPECT_TRUE(barriers_text({found}).ends_with("290 generations in other gaps\n"));
}

TEST_F(Catalog, AScriptsLaterFailureIsNotHeldAgainstARunOfTheFirstVersion) {
  add({EntryKind::batch, {}, 1, "\1"});
  store("sh exited with 3");
  EXPECT_EQ(row()["state"], "ended");
  save_to(1);
  store("sh exited with 3");
  EXPECT_EQ(row()["state"], "failed");
}

}  // namespace
}  // namespace lastin::query
