// Generated programs over a host whose messages are slow, and over healthy ones that only seem so.
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "agent/links/link_verdict.h"
#include "mpi_sim/judge.h"
#include "support/seeds.h"

namespace lastin::mpi_sim {
namespace {

// Halo exchanges and a sum, on 4 to 16 hosts.
class HaloJob {
 public:
  explicit HaloJob(std::uint64_t seed) : random_(sim::Random(seed).fork("halos")) {
    scenario.conditions.seed = seed;
    scenario.conditions.clocks = {.offset_ns = kSecond, .drift_ppm = 50};
    scenario.ranks_per_host = 1 + pick(4);
    scenario.ranks = scenario.ranks_per_host * (4 + pick(13));
    scenario.ns_per_byte = between(0.08, 1);
    scenario.steps = 90;
    for (std::uint32_t left = 1 + pick(3); left > 0; --left) {
      const bool far = scenario.hosts() > 7 && random_.chance(40);
      Statement halo{Verb::sendrecv, static_cast<Nanos>(between(1, 8) * kMilli), 0,
                     far ? 2 + pick(scenario.ranks / 3) : 1};
      halo.bytes = static_cast<std::uint64_t>(between(512, 1 << 20));
      if (random_.chance(50)) halo.verb = Verb::post;
      scenario.step.push_back(halo);
      if (halo.verb == Verb::post)
        scenario.step.push_back({Verb::waitall, 10 * kMicro, 0, halo.distance});
    }
    scenario.step.push_back({Verb::allreduce, static_cast<Nanos>(between(0.01, 4) * kMilli)});
  }

  std::uint32_t pick(std::uint32_t bound) {
    return static_cast<std::uint32_t>(random_.up_to(bound - 1));
  }
  double between(double least, double most) {
    return least * std::pow(most / least, random_.unit());
  }
  [[nodiscard]] std::uint32_t call_of(std::uint32_t step) const {
    return step * static_cast<std::uint32_t>(scenario.step.size());
  }

  // Its largest message takes at least ten times as long, and 2 ms more.
  void slow_a_host(std::uint32_t first_step, std::uint32_t end_step) {
    const auto bytes =
        static_cast<double>(std::ranges::max(scenario.step, {}, &Statement::bytes).bytes);
    const double more_ns = std::max(between(2, 40) * kMilli, 10 * bytes * scenario.ns_per_byte);
    const std::uint32_t ways = pick(3);
    SlowHost slow{pick(scenario.hosts()), call_of(first_step), call_of(end_step)};
    slow.outbound = ways != 0;
    slow.inbound = ways != 1;
    if (random_.chance(50)) {
      slow.ns_per_byte = more_ns / bytes;
    } else {
      slow.latency_ns = static_cast<Nanos>(more_ns);
    }
    scenario.slow_host = slow;
    // Or else the agents have a network of their own.
    if (random_.chance(50)) {
      const Execution execution(scenario);
      scenario.conditions.faults = {
          {sim::FaultKind::slow,
           scenario.agent(slow.host),
           {},
           first_step == 0 ? SimTime{-kSecond} : execution.visit(slow.first_call, 0).entered,
           execution.visit(slow.end_call - 1, 0).left,
           static_cast<Nanos>(more_ns / 2)}};
    }
  }

  Scenario scenario;

 private:
  sim::Random random_;
};

struct HostCharges {
  std::map<std::uint32_t, Nanos> all_ns;     // Of every kind.
  std::map<std::uint32_t, Nanos> link_ns;    // Of slow messages,
  std::map<std::uint32_t, Nanos> as_end_ns;  // and those whether or not it is charged for them.
  Nanos messages_ns = 0;
  std::set<std::uint64_t> generations;  // With a slow message.
};

HostCharges host_charges(const Scenario& scenario) {
  const Execution execution(scenario);
  Ledger ledger;
  EXPECT_TRUE(Job(execution, ledger).finish());
  EXPECT_EQ(ledger.world().records.size(), scenario.steps);
  HostCharges charges;
  for (const Record& record : ledger.world().records) {
    record.each_cause([&](const Cause& cause) {
      const std::uint32_t host = scenario.host_of(raw(cause.node));
      if (cause.charged_to_node()) charges.all_ns[host] += cause.excess_ns();
      if (cause.kind != CauseKind::message) return;
      if (cause.charged_to_node()) charges.link_ns[host] += cause.excess_ns();
      charges.as_end_ns[host] += cause.excess_ns();
      charges.as_end_ns[scenario.host_of(raw(cause.peer))] += cause.excess_ns();
      charges.messages_ns += cause.excess_ns();
      charges.generations.insert(raw(record.generation));
    });
  }
  return charges;
}

TEST(SlowLink, ItsHostIsNamed) {
  std::uint64_t jobs = 0;
  std::uint64_t in_a_pair = 0;
  Nanos all_lost_ns = 0;
  Nanos all_messages_ns = 0;
  std::vector<std::string> missed;
  for (std::uint64_t seed = 0; seed < 4 * seed_count(25); ++seed) {
    HaloJob job(seed);
    const auto [first, end] = seed % 2 == 0 ? std::pair(0U, 90U) : std::pair(40U, 70U);
    const Nanos healthy_ns = Execution(job.scenario).end().ns;
    job.slow_a_host(first, end);
    const SlowHost slow = job.scenario.slow_host.value();
    const Nanos lost_ns = Execution(job.scenario).end().ns - healthy_ns;
    HostCharges charges = host_charges(job.scenario);
    const std::string facts = fmt::format(
        "seed {}: host {} (out {}, in {}, {} us) lost {} ms, of which {} are messages, and {} its "
        "own. {}",
        seed, slow.host, slow.outbound, slow.inbound, slow.latency_ns / kMicro, lost_ns / kMilli,
        charges.messages_ns / kMilli, charges.link_ns[slow.host] / kMilli, describe(job.scenario));
    ++jobs;
    // A single slow pair has two ends, which only the agents' own messages can tell apart.
    const bool shared = std::ranges::count_if(charges.as_end_ns, [&](const auto& host) {
                          return 10 * host.second >= 9 * charges.messages_ns;
                        }) == 1;
    if (!shared && 4 * charges.link_ns[slow.host] < charges.messages_ns) {
      ++in_a_pair;
      EXPECT_TRUE(job.scenario.conditions.faults.empty() || first > 0) << facts;
    }
    const Nanos named_ns = charges.as_end_ns[slow.host];
    charges.all_ns[slow.host] = charges.link_ns[slow.host] = 0;
    if (std::ranges::any_of(charges.all_ns,
                            [&](const auto& host) { return host.second >= named_ns; }))
      missed.push_back(facts);
    all_lost_ns += lost_ns;
    all_messages_ns += std::min(charges.messages_ns, lost_ns);
    EXPECT_EQ(charges.as_end_ns[slow.host], charges.messages_ns) << facts;
    EXPECT_EQ(charges.link_ns.size(), 1) << facts;
    EXPECT_LT(charges.messages_ns, lost_ns + lost_ns / 2) << facts;
    for (const auto& [host, time_ns] : charges.all_ns) EXPECT_LT(time_ns, lost_ns / 10) << facts;
    for (const std::uint64_t step : charges.generations)
      EXPECT_TRUE(first <= step && step < end) << facts;
  }
  fmt::print("{} of {} missed; {} named as one of two; {}% of the lost time is put on messages\n",
             missed.size(), jobs, in_a_pair, 100 * all_messages_ns / all_lost_ns);
  EXPECT_GE(all_messages_ns, all_lost_ns / 4 * 3);
  EXPECT_LE(100 * missed.size(), jobs) << fmt::format("{}", fmt::join(missed, "\n"));
}

TEST(SlowLink, NoneIsNamedInAHealthyJob) {
  for (std::uint64_t seed = 0; seed < 4 * seed_count(25); ++seed) {
    HaloJob job(seed);
    Scenario& scenario = job.scenario;
    const std::uint32_t rank = job.pick(scenario.ranks);
    const std::uint32_t first = job.pick(2) * 40;
    const std::uint32_t end = first + std::array{1U, 20U, 50U}.at(job.pick(3));
    const auto length_ns = static_cast<Nanos>(job.between(0.5, 60) * kMilli);
    const std::uint32_t site = job.pick(job.call_of(1));
    const auto kind = static_cast<DelayKind>(job.pick(5));
    const auto factor = static_cast<std::uint64_t>(job.between(2, 2'000));
    for (std::uint32_t step = first; step < end; ++step) {
      if (seed % 4 == 0) {
        scenario.uneven_bytes[{job.call_of(step), rank}] = factor * scenario.step[0].bytes;
      } else {
        scenario.delays.push_back({job.call_of(step) + site, rank, kind, length_ns});
      }
    }
    // Every link is as slow.
    if (seed % 4 == 2) scenario.fabric_ns = static_cast<Nanos>(job.between(0.3, 3) * kMilli);
    // Only its agent's datagrams are slow, which puts its clock off.
    if (seed % 4 == 3) {
      scenario.conditions.faults = {{sim::FaultKind::slow,
                                     scenario.agent(job.pick(scenario.hosts())),
                                     {},
                                     {-kSecond},
                                     {60 * kSecond},
                                     length_ns / 4}};
    }
    EXPECT_EQ(host_charges(scenario).messages_ns, 0) << seed << ": " << describe(scenario);
  }
}

void expect_packing_is_none(std::uint64_t seed, std::uint32_t ranks) {
  HaloJob job(seed);
  job.scenario.packing = {job.pick(job.scenario.ranks), job.call_of(job.pick(2) * 40),
                          job.between(5, 100), seed % 2 == 0, ranks};
  EXPECT_EQ(host_charges(job.scenario).messages_ns, 0) << seed << ": " << describe(job.scenario);
}

TEST(SlowLink, PackingIsNone) {
  for (std::uint64_t seed = 0; seed < seed_count(25); ++seed) expect_packing_is_none(seed, 1);
}

TEST(SlowLink, WhatAPackingSenderReceivesIsNoMeasureOfWhatItSends) {
  for (const std::uint64_t seed : {51, 59, 101, 219}) expect_packing_is_none(seed, 1);
}

TEST(SlowLink, PackingOnSeveralRanksIsNone) {
  for (std::uint64_t seed = 0; seed < seed_count(25); ++seed)
    expect_packing_is_none(seed, 2 + seed % 7);
}

TEST(SlowLink, AnEagerSendBetweenPackingRanksIsNoMeasure) { expect_packing_is_none(141, 3); }

TEST(SlowLink, ItIsFoundWhereAllRanksPack) {
  Scenario scenario{.ranks = 8,
                    .step = {{.verb = Verb::sendrecv, .work_ns = 5 * kMilli, .bytes = 1 << 18},
                             {Verb::allreduce, kMilli}},
                    .steps = 80};
  scenario.packing = {.ns_per_byte = 2};
  scenario.slow_host = {.host = 1, .first_call = 100, .end_call = 120, .ns_per_byte = 100};
  HostCharges charges = host_charges(scenario);
  EXPECT_EQ(charges.generations.size(), 10);
  EXPECT_EQ(charges.as_end_ns[1], charges.messages_ns);
}

TEST(SlowLink, OneLongTransferIsNotPutOnTheHostLastBlamed) {
  using End = agent::SlowLink::End;
  const agent::Placement placement(
      std::make_shared<std::vector<NodeId>>(std::vector<NodeId>{NodeId{0}, NodeId{1}}), NodeId{0},
      2);
  for (const int slow_runs : {1, 3}) {
    agent::TransferSeries series;
    for (int run = 0; run < 8; ++run) {
      const Nanos time_ns = run < 8 - slow_runs ? 10 * kMicro : 200 * kMilli;
      series.runs.push_back({agent::RunTime{} + run * kSecond,
                             {},
                             time_ns,
                             time_ns,
                             time_ns,
                             {},
                             {{NodeId{1}, true}}});
    }
    agent::LinkEvidence evidence{.subject = series.runs.back(), .lately_slow = NodeId{1}};
    evidence.hosts[NodeId{0}].series = {series};
    EXPECT_EQ(judge_link(evidence, placement).link.value().at_fault,
              slow_runs == 1 ? End::either : End::peer);
  }
}

// Three hosts send to the first in turn, and the latest message has taken 200 ms.
TEST(SlowLink, QuickMessagesDoNotAcquitAHostThatMayLosePackets) {
  const std::vector agents{NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}};
  const agent::Placement placement(std::make_shared<std::vector<NodeId>>(agents), NodeId{0}, 4);
  for (const bool lasting : {false, true}) {
    agent::TransferSeries series;
    for (std::uint32_t run = 0; run < 8; ++run) {
      const Nanos time_ns = run == 7 || (lasting && run % 3 == 1) ? 200 * kMilli : 10 * kMicro;
      // The one before came while that was under way.
      const agent::RunTime to = agent::RunTime{} + run * kSecond + (run == 6 ? 900 * kMilli : 0);
      series.runs.push_back(
          {to, {}, time_ns, time_ns, time_ns, {}, {{NodeId{1 + run % 3}, true, time_ns}}});
    }
    agent::LinkEvidence evidence{.subject = series.runs.back()};
    evidence.hosts[NodeId{0}].series = {series};
    using End = agent::SlowLink::End;
    EXPECT_EQ(judge_link(evidence, placement).link.value().at_fault,
              lasting ? End::peer : End::either);
  }
}

// The library moves a large one's data inside the halo's call, which looks just like a slow link.
TEST(SlowLink, IsNotJudgedBesideALargeNonblockingCollective) {
  for (const std::uint64_t bytes : {8, 64 << 20}) {
    Scenario scenario{.ranks = 6,
                      .step = {{.verb = Verb::iallreduce, .work_ns = kMilli, .bytes = bytes},
                               {.verb = Verb::sendrecv, .work_ns = 5 * kMilli, .bytes = 1 << 18},
                               {Verb::wait, kMilli},
                               {Verb::allreduce, kMilli}},
                      .steps = 80};
    scenario.slow_host = {.host = 1, .first_call = 200, .end_call = 280, .ns_per_byte = 100};
    const Execution execution(scenario);
    Ledger ledger;
    ASSERT_TRUE(Job(execution, ledger).finish());
    bool any_link = false;
    for (const Record& record : ledger.world().records)
      record.each_cause([&](const Cause& cause) { any_link |= cause.kind == CauseKind::message; });
    EXPECT_EQ(any_link, bytes == 8);
  }
}

TEST(SlowLink, BetweenTwoHostsEitherMayBeAtFault) {
  Scenario scenario{.step = {{.verb = Verb::sendrecv, .work_ns = 5 * kMilli, .bytes = 1 << 18},
                             {Verb::allreduce, kMilli}},
                    .steps = 80};
  scenario.slow_host = {.host = 1, .first_call = 100, .end_call = 120, .ns_per_byte = 100};
  const HostCharges charges = host_charges(scenario);
  EXPECT_EQ(charges.generations.size(), 10);
  EXPECT_THAT(charges.link_ns, testing::IsEmpty());
}

}  // namespace
}  // namespace lastin::mpi_sim
