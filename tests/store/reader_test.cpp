#include "store/reader/reader.h"

#include <gtest/gtest.h>

#include "cluster.h"
#include "store/reader/replicas.h"
#include "store/reader/status.h"

namespace lastin {
namespace {

// Only collector 0 gets the record, so a reader sets about copying it. Then one collector freezes,
// just after it has answered so many of the reader's requests.
TEST(Reader, ACollectorThatFreezesUnderAReadDoesNotHoldItUp) {
  int copied = 0;
  for (std::uint64_t seed = 0; seed < 90; ++seed) {
    SCOPED_TRACE(seed);
    const auto frozen = static_cast<Slot>(seed % 3);
    std::uint64_t answers_left = seed / 3 % 3;
    store_sim::Cluster cluster(seed, kReplicas);
    store_sim::Network& network = cluster.network;
    for (store_sim::CollectorProcess& collector : cluster.collectors) collector.start();
    network.run(network.now() + kSecond);

    const RunInfo run{RunId{1}, "run"};
    const LogId id{run.id, BarrierId{1}};
    store_sim::WriterProcess& root = cluster.add_writer(run, 10);
    for (const store_sim::Place other : {1, 2}) {
      network.cuts.insert({{kReplicas, other}, {other, 0}});
    }
    root.writer.open(id.barrier, {"step"});
    root.writer.append(id.barrier, Record{});
    root.writer.seal();
    root.step();
    network.run(network.now() + 100 * kMilli);

    const store_sim::Network::Deliver deliver = network.deliver;
    network.deliver = [&](Slot slot, const Request& request, const auto& respond) {
      if (slot == frozen && answers_left == 0) return;
      answers_left -= slot == frozen ? 1 : 0;
      deliver(slot, request, respond);
    };
    Reader reader([&, place = cluster.new_place()] { return cluster.connect(place); });
    const LocalTime start = network.now();
    copied += reader.entry({id, {"step"}, place(id, cluster.hosts)}, {}) ? 1 : 0;
    EXPECT_LT(network.now() - start, 100 * kMilli);
  }
  // In the rest the source froze, or the two that lack the record answered first.
  EXPECT_GT(copied, 40);
}

// Its process gets no core for a while, just before one of its requests.
class StallingChannel final : public store_sim::SimChannel {
 public:
  StallingChannel(store_sim::Cluster& cluster, std::uint64_t requests_before)
      : SimChannel(cluster.network, cluster.new_place(), kReplicas),
        network_(cluster.network),
        requests_before_(requests_before) {}

  void send(Slot slot, const Request& request) override {
    if (requests_before_-- == 0) network_.run(network_.now() + 5 * kSecond);
    SimChannel::send(slot, request);
  }

 private:
  store_sim::Network& network_;
  std::uint64_t requests_before_;
};

// Collector 2 is away and only collector 0 has the record, so the answer waits for a copy.
TEST(Reader, ItsOwnStallIsNotHeldAgainstTheCollectors) {
  for (std::uint64_t requests_before = 0; requests_before < 12; ++requests_before) {
    SCOPED_TRACE(requests_before);
    store_sim::Cluster cluster(requests_before, kReplicas);
    store_sim::Network& network = cluster.network;
    for (store_sim::CollectorProcess& collector : cluster.collectors) collector.start();
    network.run(network.now() + kSecond);

    const RunInfo run{RunId{1}, "run"};
    const LogId id{run.id, BarrierId{1}};
    store_sim::WriterProcess& root = cluster.add_writer(run, 10);
    network.cuts.insert({{kReplicas, 1}, {1, 0}});
    const store_sim::Network::Deliver deliver = network.deliver;
    network.deliver = [&](Slot slot, const Request& request, const auto& respond) {
      if (slot == Slot{2}) return;
      network.after(15 * kMilli, [=] { deliver(slot, request, respond); });
    };
    root.writer.open(id.barrier, {"step"});
    root.writer.append(id.barrier, Record{});
    root.writer.seal();
    root.step();
    network.run(network.now() + 200 * kMilli);

    StallingChannel channel(cluster, requests_before);
    EXPECT_EQ(survey(channel, {id, {"step"}, place(id, cluster.hosts)}, {}).doubt, "");
  }
}

// Each collector freezes after so many answers, which puts the freezes in every phase of a read.
TEST(Reader, SaysWithinTwoSecondsThatCollectorsFrozeOneAfterAnother) {
  constexpr std::uint64_t kPhases = 9;
  for (std::uint64_t seed = 0; seed < kPhases * kPhases * kPhases; ++seed) {
    std::array answers_left{seed % kPhases, seed / kPhases % kPhases, seed / kPhases / kPhases};
    SCOPED_TRACE(testing::PrintToString(answers_left));
    store_sim::Cluster cluster(seed, kReplicas);
    store_sim::Network& network = cluster.network;
    for (store_sim::CollectorProcess& collector : cluster.collectors) collector.start();
    network.run(network.now() + kSecond);
    for (const std::uint64_t run : {1, 2, 3}) {
      RunInfo info{RunId{run}, "run" + std::to_string(run)};
      info.hosts = {{"host"}};
      store_sim::WriterProcess& root = cluster.add_writer(info, 10);
      root.writer.open(BarrierId{1}, {"step"});
      root.writer.append(BarrierId{1}, Record{});
      root.writer.seal();
      root.step();
    }
    network.run(network.now() + 100 * kMilli);
    for (store_sim::WriterProcess& root : cluster.writers) root.die();

    std::set<Slot> frozen;
    std::optional<LocalTime> two_away_at;
    const store_sim::Network::Deliver deliver = network.deliver;
    network.deliver = [&](Slot slot, const Request& request, const auto& respond) {
      if (answers_left[raw(slot)] > 0) {
        --answers_left[raw(slot)];
        return deliver(slot, request, respond);
      }
      frozen.insert(slot);
      if (frozen.size() == 2 && !two_away_at) two_away_at = network.now();
    };
    const store_sim::Place place = cluster.new_place();
    Reader reader([&] { return cluster.connect(place); });
    const std::array<std::function<void()>, 3> commands{
        [&] { reader.entry(reader.find_barrier(reader.find_run("run1"), "step"), {}); },
        [&] {
          for (std::string doubt; const lastin::Run& run : reader.runs().at_least(doubt))
            reader.barriers(run.info.id);
        },
        [&] {
          const Status status = read_status(*cluster.connect(place), std::nullopt);
          EXPECT_TRUE(status.barriers.size() == 3 || !status.doubt.empty());
        }};
    for (const auto& command : commands) {
      const auto at_first = answers_left;
      try {
        command();
      } catch (const Unsure&) {
        EXPECT_GE(frozen.size(), 2);
      }
      ASSERT_LT(network.now() - two_away_at.value_or(network.now()), 1900 * kMilli)
          << "in command " << &command - commands.data();
      answers_left.fill(1'000'000);
      network.run(network.now() + 5 * kSecond);
      answers_left = at_first;
      frozen.clear();
      two_away_at.reset();
    }
  }
}

TEST(Reader, DoesNotCallARootRunningThatIsAboutToBeSilent) {
  store_sim::Cluster cluster(1, kReplicas);
  store_sim::Network& network = cluster.network;
  for (store_sim::CollectorProcess& collector : cluster.collectors) collector.start();
  network.run(network.now() + kSecond);
  RunInfo info{RunId{1}, "run"};
  info.hosts = {{"host"}};
  store_sim::WriterProcess& root = cluster.add_writer(info, 10);
  root.writer.open(BarrierId{1}, {"step"});
  root.writer.append(BarrierId{1}, Record{});
  root.writer.seal();
  root.step();
  const store_sim::Place place = cluster.new_place();
  const auto state = [&] { return read_status(*cluster.connect(place)).barriers.at(0).state; };
  for (int asked = 0; asked < 50; ++asked) {
    network.run(network.now() + 50 * kMilli);
    const LocalTime began = network.now();
    EXPECT_EQ(state(), BarrierStatus::State::running);
    EXPECT_LT(network.now() - began, 100 * kMilli);
  }

  root.die();
  const LocalTime died = network.now();
  LocalTime last_running = died;
  while (state() == BarrierStatus::State::running) {
    last_running = network.now();
    network.run(last_running + 10 * kMilli);
  }
  EXPECT_LE(last_running - died, 2 * kHeartbeatPeriod);
  EXPECT_EQ(state(), BarrierStatus::State::root_silent);
}

}  // namespace
}  // namespace lastin
