// A reader's requests do not grow with the store's other runs, nor with the logs that it must copy.
#include <gtest/gtest.h>

#include "cluster.h"
#include "store/reader/admin.h"
#include "store/reader/run_pattern.h"

namespace lastin {
namespace {

class CountedStore {
 public:
  explicit CountedStore(std::uint64_t seed) : cluster(seed, kReplicas) {
    for (store_sim::CollectorProcess& collector : cluster.collectors) collector.start();
    pass(kSecond);
  }

  void pass(Nanos time_ns) { cluster.network.run(cluster.network.now() + time_ns); }

  RunInfo record(std::uint64_t id, std::uint64_t barriers, bool closes = false) {
    RunInfo run{RunId{id}, "run" + std::to_string(id)};
    run.hosts = {{"host"}};
    store_sim::WriterProcess& root = cluster.add_writer(run, 10);
    for (std::uint64_t barrier = 1; barrier <= barriers; ++barrier) {
      root.writer.open(BarrierId{barrier}, {"sum" + std::to_string(barrier)});
      root.writer.append(BarrierId{barrier}, Record{});
      if (closes) root.writer.close(BarrierId{barrier}, "");
    }
    root.writer.seal();
    root.step();
    pass(500 * kMilli);
    root.die();
    return run;
  }

  void end(const RunInfo& run) {
    EXPECT_EQ(publish(*cluster.connect(cluster.new_place()), {run, ""}, kSecond), "");
    pass(100 * kMilli);
  }

  Reader reader() {
    return Reader([this] { return std::make_unique<Counting>(*this); });
  }

  store_sim::Cluster cluster;
  std::size_t requests = 0;
  std::size_t listings = 0;  // Of the whole store.

 private:
  class Counting final : public store_sim::SimChannel {
   public:
    explicit Counting(CountedStore& store)
        : SimChannel(store.cluster.network, store.cluster.new_place(), kReplicas), store_(store) {}

    void send(Slot slot, const Request& request) override {
      const auto* const list = std::get_if<List>(&request);
      store_.listings += list != nullptr && !list->run ? 1 : 0;
      ++store_.requests;
      SimChannel::send(slot, request);
    }

   private:
    CountedStore& store_;
  };
};

TEST(ReaderGrowth, LoneRecordsOfManyBarriersAreCopiedTogether) {
  constexpr std::uint64_t kBarriers = 300;
  for (const bool second_is_cut_off : {false, true}) {
    CountedStore store(1);
    store_sim::Network& network = store.cluster.network;
    // Only collector 0 gets the records, and it cannot pass them on.
    for (const store_sim::Place other : {1, 2})
      network.cuts.insert({{kReplicas, other}, {other, 0}});
    const RunInfo run = store.record(1, kBarriers);
    network.deliver = [&, deliver = network.deliver](Slot slot, const Request& request,
                                                     const auto& respond) {
      if (second_is_cut_off && slot == Slot{1} && std::holds_alternative<Write>(request)) return;
      deliver(slot, request, respond);
    };

    const std::vector<Progress> barriers = store.reader().barriers(run.id).whole();
    ASSERT_EQ(barriers.size(), kBarriers);
    for (const Progress& barrier : barriers) {
      ASSERT_EQ(barrier.saved, 1U);
      ASSERT_EQ(barrier.doubt, "");
    }
    EXPECT_LT(store.requests, 30U);
    for (const Progress& barrier : store.reader().barriers(run.id).whole())
      ASSERT_EQ(barrier.copies, 2U);
  }
}

TEST(ReaderGrowth, ARunThatWasListedIsFoundAloneAndAsItIsNow) {
  CountedStore store(2);
  const std::vector runs{store.record(1, 1, true), store.record(2, 1, true)};
  Reader reader = store.reader();
  EXPECT_FALSE(reader.find_run(full_name(runs[0])).note);
  store.listings = 0;
  store.end(runs[0]);
  for (const RunInfo& run : runs) {
    const lastin::Run found = reader.find_run(full_name(run));
    EXPECT_EQ(found.selector, run.name);
    EXPECT_EQ(found.info.hosts.size(), 1U);
    EXPECT_EQ(found.note.has_value(), run.id == runs[0].id);
  }
  EXPECT_EQ(store.listings, 0U);

  delete_run(*store.cluster.connect(store.cluster.new_place()), runs[0], Vouched::yes);
  EXPECT_THROW(reader.find_run(full_name(runs[0])), NotFound);
}

TEST(ReaderGrowth, OneQuestionListsAnEndedRunOnceAndALiveOneEachTime) {
  CountedStore store(3);
  const RunInfo ended = store.record(1, 2, true);
  const RunInfo live = store.record(2, 2);
  store.end(ended);
  Reader reader = store.reader();
  const auto asks_collectors = [&](const RunInfo& run) {
    const std::size_t before = store.requests;
    EXPECT_EQ(reader.barriers(run.id).whole().size(), 2U);
    return store.requests > before;
  };
  {
    const Reader::Question question(reader);
    EXPECT_TRUE(asks_collectors(ended));
    EXPECT_FALSE(asks_collectors(ended));
    EXPECT_TRUE(asks_collectors(live));
    EXPECT_TRUE(asks_collectors(live));
    const Reader::Question later(reader);
    EXPECT_TRUE(asks_collectors(ended));
  }
  EXPECT_TRUE(asks_collectors(ended));
  EXPECT_TRUE(asks_collectors(ended));
  EXPECT_TRUE(reader.final_state(ended.id));
  EXPECT_FALSE(reader.final_state(live.id));
}

}  // namespace
}  // namespace lastin
