// Whatever a holder of the key sends to an MPI job's agents, and whatever a rank writes over its
// segment, they must not crash, spin or swell.
#include <gmock/gmock.h>

#include "meddler.h"
#include "mpi_sim/judge.h"
#include "search.h"

namespace lastin::mpi_sim {
namespace {

using agent::Topic;

constexpr std::size_t kMostJobBytes = std::size_t{32} << 20;

// Its agents send every kind of message.
Scenario talkative_job(std::uint64_t seed) {
  constexpr Nanos kWorkNs = 300 * kMicro;
  Scenario scenario{.ranks = 10,
                    .ranks_per_host = 2,
                    .round_robin = seed % 2 == 0,
                    .fan_in = 2,
                    .splits = {{2, false, "half"}, {3, true}},
                    .prologue = {{Verb::split, kWorkNs, 1}},
                    .step = {{Verb::sendrecv, kWorkNs, 0, 3},
                             {Verb::allreduce, kWorkNs, 1},
                             {Verb::split, kWorkNs, 2},
                             {Verb::allreduce, kWorkNs, 2},
                             {Verb::free, kWorkNs, 2},
                             {Verb::allreduce, kWorkNs}},
                    .steps = 40,
                    .delays = {{61, 7, DelayKind::stopped_at_work, 700 * kMilli},
                               {122, 4, DelayKind::stopped_entering, 150 * kMilli}}};
  scenario.conditions.seed = seed;
  return scenario;
}

// The program itself takes about a second, and `longer_ns` more.
void run_to_its_end(Job& job, const Ledger& ledger, Nanos longer_ns = 0) {
  const std::size_t first_bytes = heap_bytes();
  for (SimTime now; !job.run_until(now); now = now + (now.ns < kSecond ? 50 * kMilli : kSecond)) {
    ASSERT_LT(now.ns, 20 * kSecond + longer_ns);
    ASSERT_LT(heap_bytes(), first_bytes + kMostJobBytes);
  }
  EXPECT_EQ(ledger.breaches(), 0);
  for (const auto& [id, log] : ledger.logs()) EXPECT_TRUE(log.closed);
}

// As lastin_step() would, at the rank's latest collective.
void mark_step(std::uint32_t /*rank*/, timeline::Segment& segment) {
  const std::uint64_t arrivals = segment.arrivals.head();
  if (arrivals <= 4 * segment.step_marks.head()) return;
  segment.step_marks.push({segment.arrivals.at(arrivals - 1).ticks, segment.step_marks.head()});
}

struct Target {
  MessageType type = MessageType::adapter;
  std::optional<Topic> topic;
};

class AgentFuzz : public testing::TestWithParam<Target> {
 protected:
  // Returns how many messages were damaged.
  static std::size_t run(std::uint64_t seed, Meddler meddler, Ledger& ledger, bool& warned) {
    const auto [type, topic] = GetParam();
    Scenario scenario = talkative_job(seed);
    if (topic == Topic::ending) scenario.sigterm = SimTime{900 * kMilli};
    if (topic == Topic::interim) {
      // Only a job with many ops has windows of totals that are long enough for interim ones.
      scenario.step.resize(40, {Verb::allreduce, 40 * kMilli});
      scenario.steps = 9;
    }
    if (topic == Topic::links)
      scenario.slow_host = {.host = 1, .first_call = 150, .latency_ns = 3 * kMilli};
    if (topic) meddler.only_topic(raw(*topic));
    const Execution execution(scenario);
    Job job(execution, ledger,
            {.meddle = [&](std::string_view bytes) { return meddler.pass(bytes); },
             .on_written = topic == Topic::marks ? std::function(mark_step) : nullptr});
    run_to_its_end(job, ledger, topic == Topic::interim ? 12 * kSecond : 0);
    warned = !job.warnings().empty();
    return meddler.damaged();
  }
};

TEST_P(AgentFuzz, DamageIsSurvived) {
  std::size_t damaged = 0;
  const auto [first, last] = fuzz_seeds();
  for (std::uint64_t seed = first; seed <= last && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Ledger ledger;
    bool warned = false;
    const Meddler meddler(seed, GetParam().type, std::array{0.02, 0.1, 0.5}[seed % 3]);
    const std::size_t struck = run(seed, meddler, ledger, warned);
    EXPECT_TRUE(struck > 0 || !warned);
    damaged += struck;
  }
  EXPECT_GT(damaged, 0);
}

TEST_P(AgentFuzz, AMessageThatDoesNotDecodeStopsTheRecordingAndSaysSo) {
  std::size_t struck = 0;
  for (std::uint64_t seed = 0; seed < 6; ++seed) {
    SCOPED_TRACE(seed);
    Ledger ledger;
    bool warned = false;
    Meddler meddler(seed, GetParam().type, 1);
    meddler.only_garble();
    if (run(seed, meddler, ledger, warned) == 0) continue;
    ++struck;
    EXPECT_TRUE(warned);
    for (const auto& [id, log] : ledger.logs()) EXPECT_NE(log.closed, "");
  }
  EXPECT_GT(struck, 0);
}

std::vector<Target> every_message() {
  std::vector<Target> targets{{MessageType::routed}, {MessageType::waiting}};
  for (std::uint8_t topic = 0; topic <= raw(Topic::marks); ++topic) {
    targets.push_back({.topic = Topic{topic}});
  }
  return targets;
}

INSTANTIATE_TEST_SUITE_P(Messages, AgentFuzz, testing::ValuesIn(every_message()));

// Overwrites a few words of the parts that are in use, as often as not with something plausible.
void scribble(timeline::Segment& segment, std::mt19937_64& random) {
  const auto latest = [&](auto& ring, std::size_t item_bytes) {
    const std::uint64_t position = (ring.head() - random() % 48) % ring.kSize;
    auto* const start = reinterpret_cast<char*>(&ring);
    return random() % 6 == 0 ? start : start + 64 + position * item_bytes + random() % item_bytes;
  };
  timeline::Lane& lane = segment.lanes[0];
  for (std::uint64_t left = 1 + random() % 8; left > 0; --left) {
    char* const place = std::array{reinterpret_cast<char*>(&segment) + random() % 32,
                                   latest(segment.arrivals, sizeof(timeline::Arrival)),
                                   latest(lane.entries, sizeof(timeline::Entry)),
                                   latest(lane.entries, sizeof(timeline::Entry)),
                                   latest(lane.marks, sizeof(timeline::Mark)),
                                   reinterpret_cast<char*>(segment.ops.data()) + random() % 640,
                                   segment.notes.data() + random() % 400}[random() % 7];
    std::uint64_t word = 0;
    char* const aligned = place - reinterpret_cast<std::uintptr_t>(place) % sizeof word;
    std::memcpy(&word, aligned, sizeof word);
    word = std::array{random(), random() >> random() % 64, word + random() % 5 - 2,
                      word ^ std::uint64_t{1} << random() % 64, ~word}[random() % 5];
    std::memcpy(aligned, &word, sizeof word);
  }
}

TEST(Scribbling, IsSurvivedAndLosesNothingInSilence) {
  std::size_t stopped = 0;
  const auto [first, last] = fuzz_seeds();
  for (std::uint64_t seed = 8 * first; seed < 8 * (last + 1) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    Scenario scenario = talkative_job(seed);
    scenario.delays[0].length_ns = 20 * kMilli;
    const Execution execution(scenario);
    Ledger ledger;
    const std::uint32_t rank = random() % scenario.ranks;
    const std::uint64_t odds = 1 + random() % 40;
    Job job(execution, ledger,
            {.on_written = [&](std::uint32_t writer, timeline::Segment& segment) {
              if (writer == rank && random() % odds == 0) scribble(segment, random);
            }});
    run_to_its_end(job, ledger);
    stopped += job.warnings().size();
    const auto world = ledger.logs().find(BarrierId{hash_name("world")});
    if (world == ledger.logs().end() || world->second.closed != "") continue;
    EXPECT_EQ(world->second.next, scenario.steps);
  }
  EXPECT_GT(stopped, 0);
}

}  // namespace
}  // namespace lastin::mpi_sim
