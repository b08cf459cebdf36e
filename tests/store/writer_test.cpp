#include "store/writer/writer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "record/batch.h"
#include "store/log/codec.h"
#include "store/log/socket_channel.h"
#include "store/writer/inbox.h"
#include "support/memory_redo_log.h"

namespace lastin {
namespace {

constexpr BarrierId kStep{1};
constexpr LocalTime kNow{kSecond};

Writer writer_of(std::size_t buffer_records) {
  Writer writer({RunId{1}, "run"}, NodeId{0}, {"a", "b", "c"}, buffer_records);
  writer.open(kStep, {"step"});
  return writer;
}

// Has a collector that knows those incarnations acknowledge all that the writer sends it.
void acknowledge(Writer& writer, int slot, std::array<std::uint64_t, 3> known,
                 LocalTime now = kNow) {
  Reply reply{
      {Slot(slot), {Incarnation{known[0]}, Incarnation{known[1]}, Incarnation{known[2]}}, true}};
  const Write write = std::get<Write>(writer.ask(Slot(slot), now).value());
  for (const Parcel& parcel : write.parcels) {
    const Generation end = parcel.entries.empty() ? Generation{} : parcel.entries.back().end();
    reply.slices.push_back({parcel.log, {end}});
  }
  writer.on_reply(Slot(slot), reply, now);
}

TEST(Writer, AnAcknowledgementDoesNotOutliveItsDisk) {
  Writer writer = writer_of(10);
  writer.append(kStep, {});
  writer.seal();
  acknowledge(writer, 0, {1, 1, 1});
  acknowledge(writer, 1, {2, 1, 1});  // It has met collector 0's successor.
  EXPECT_EQ(writer.delivery().saved, 0U);
  acknowledge(writer, 0, {2, 1, 1}, kNow + kSecond);  // A heartbeat, which shows the change.
  EXPECT_EQ(writer.delivery().saved, 0U);
  acknowledge(writer, 0, {2, 1, 1}, kNow + kSecond);
  EXPECT_EQ(writer.delivery().saved, 1U);
}

TEST(Writer, AReplicasEndAcknowledgesNoMoreThanItWasSent) {
  Writer writer = writer_of(10);
  const auto drop = [&](std::uint64_t generation) {
    writer.drop(kStep, Generation{generation}, 1, "a reason");
    writer.seal();
  };
  drop(0);
  const Log log = std::get<Write>(writer.ask(Slot{0}, kNow).value()).parcels.at(0).log;
  ASSERT_TRUE(writer.ask(Slot{1}, kNow));
  drop(1);
  // An earlier writer has left them five generations.
  for (const Slot slot : {Slot{0}, Slot{1}}) {
    const CollectorState state{slot, std::vector<Incarnation>(kReplicas), true};
    writer.on_reply(slot, {.state = state, .slices = {{log, {Generation{5}}}}}, kNow);
  }
  EXPECT_EQ(writer.confirmed(kStep), Generation{1});
}

TEST(Writer, ARedoLogWithNoRoomHoldsUpNoRecordAndIsWholeAgainLater) {
  bool full = false;
  MemoryRedoLog redo([&] {
    if (full) throw std::system_error(EFBIG, std::generic_category());
  });
  Writer writer({RunId{1}, "run"}, NodeId{0}, {"a", "b", "c"}, 100);
  writer.succeed(redo);
  writer.open(kStep, {"step"});
  for (std::uint64_t generation = 0; generation < 9; ++generation) {
    full = generation / 3 == 1;
    writer.drop(kStep, Generation{generation}, 1, std::to_string(generation));
    writer.seal();
    EXPECT_EQ(writer.spool().parcels.size(), 1U);
    for (const int slot : {0, 1, 2}) acknowledge(writer, slot, {1, 1, 1});
    EXPECT_EQ(writer.delivery().dropped, generation + 1);
    EXPECT_EQ(log_ends_in(redo).at(kStep).generation, Generation{full ? 3 : generation + 1});
  }
}

// Where the writer sends its logs, once collectors on those machines have answered.
std::map<BarrierId, Replicas> places_after_replies(Writer& writer,
                                                   const std::vector<std::string>& machines) {
  std::map<BarrierId, Replicas> places;
  for (int round = 1; round <= 3; ++round) {
    for (const Slot slot : all_slots(machines.size())) {
      const LocalTime now = kNow + round * kSecond;
      const std::optional<Request> request = writer.ask(slot, now);
      if (!request) continue;
      for (const Parcel& parcel : std::get<Write>(*request).parcels) {
        EXPECT_EQ(places.emplace(parcel.log.id.barrier, parcel.log.replicas).first->second,
                  parcel.log.replicas);
      }
      CollectorState state{slot, std::vector<Incarnation>(machines.size()), true};
      if (hosts_matter(machines)) state.slot_hosts = machines;
      writer.on_reply(slot, {.state = state}, now);
    }
  }
  return places;
}

void open_twenty(Writer& writer) {
  for (std::uint64_t id = 0; id < 20; ++id) writer.open(BarrierId{id}, {std::to_string(id)});
  writer.close_all();
}

TEST(Placement, GoesByMachinesThoughTheirAddressesDiffer) {
  const std::vector<std::string> machines{"a", "a", "a", "d", "e"};
  Writer writer({RunId{1}, "run"}, NodeId{0}, {"a", "b", "c", "d", "e"}, 10);
  open_twenty(writer);
  const auto places = places_after_replies(writer, machines);
  EXPECT_EQ(places.size(), 20U);
  for (const auto& [barrier, replicas] : places) EXPECT_EQ(count_hosts(replicas, machines), 3U);
}

TEST(Placement, ASuccessorMovesOnlyLogsOfWhichNoCollectorKnows) {
  const std::vector<std::string> listed{"a", "b", "a", "c", "a"};
  const std::vector<std::string> before{"a", "a", "a", "b", "c"};
  const std::vector<std::string> after{"a", "d", "a", "b", "c"};
  for (const bool was_answered : {true, false}) {
    MemoryRedoLog redo;
    Writer first({RunId{1}, "run"}, NodeId{0}, listed, 10);
    first.succeed(redo);
    open_twenty(first);
    EXPECT_EQ(first.spool().parcels.size(), 20U);
    const auto told =
        was_answered ? places_after_replies(first, before) : std::map<BarrierId, Replicas>();
    Writer second({RunId{1}, "run"}, NodeId{0}, listed, 10);
    second.succeed(redo);
    const auto places = places_after_replies(second, after);
    EXPECT_EQ(places.size(), 20U);
    for (const auto& [barrier, replicas] : places) {
      EXPECT_EQ(replicas, was_answered ? told.at(barrier) : place({RunId{1}, barrier}, after));
    }
  }
}

TEST(Writer, StepsAreNotCountedAsGenerations) {
  constexpr BarrierId kSteps{2};
  Writer writer = writer_of(10);
  writer.open(kSteps, {std::string(kStepsLog)});
  for (const BarrierId log : {kStep, kSteps}) writer.append(log, {});
  writer.close_all();
  EXPECT_EQ(writer.delivery().undelivered, 1U);

  Writer recovering(writer.spool(), 3);
  for (const int slot : {0, 1}) acknowledge(recovering, slot, {1, 1, 1});
  EXPECT_TRUE(recovering.settled());
  EXPECT_EQ(recovering.delivery().saved, 1U);
}

TEST(Writer, AChainThatWouldGoOnInADroppedGenerationListsItsDelaysItself) {
  const Link delay{.node = NodeId{3}, .unusual = true, .delayed_by = DelayedBy::folded};
  Outbox outbox({}, 4);
  const auto append = [&](std::uint64_t generation) {
    Chain chain{{Link{.delayed_by = DelayedBy::event}}, Generation{generation - 1}, {}, {delay}};
    outbox.append({.generation = Generation{generation}, .chains = {std::move(chain)}});
    outbox.seal();
  };
  for (const int generation : {0, 1, 2, 3, 4, 5}) append(generation);
  outbox.confirm(Generation{4});
  for (const int generation : {6, 7}) append(generation);

  ASSERT_EQ(outbox.entries(Generation{5}, 1).at(0).kind, EntryKind::dropped);
  const auto chain_of = [&](std::uint64_t generation) {
    return decode_batch(outbox.entries(Generation{generation}, 1).at(0).bytes).at(0).chains.at(0);
  };
  EXPECT_EQ(chain_of(6).continues_in, std::nullopt);
  EXPECT_TRUE(chain_of(6).fold);
  EXPECT_EQ(chain_of(6).links.back(), delay);
  EXPECT_EQ(chain_of(7).continues_in, Generation{6});
  EXPECT_EQ(chain_of(7).links.size(), 1U);
}

TEST(Writer, AFoldedChainGainsNoRunThatItsCauseLacks) {
  const auto run = [](std::string_view place) {
    return Link{.op = Label("(main)", place), .unusual = true, .delayed_by = DelayedBy::folded};
  };
  Outbox outbox({}, 4);
  outbox.append({.cause = Cause{.op = run("spawn").op, .link = 0},
                 .chains = {Chain{{run("spawn")}, {}, Fold{}, {run("wait")}}}});
  outbox.seal();
  EXPECT_EQ(decode_batch(outbox.entries({}, 1).at(0).bytes).at(0).chains.at(0).links.size(), 1U);
}

TEST(Writer, ScatteredMembersDoNotMakeARequestTooLarge) {
  constexpr std::uint32_t kNodes = 20'000;
  BarrierInfo info{"step"};
  for (std::uint32_t node = 0; node < kNodes; node += 2) info.members.add(NodeId{node});
  Writer writer({.id = RunId{1}, .name = "run", .nodes = kNodes}, NodeId{0}, {"a", "b", "c"}, 10);
  const std::size_t barriers = kMaxRequestBytes / codec::encode(info.members).size() + 1;
  for (std::size_t id = 1; id <= barriers; ++id) {
    writer.open(BarrierId{id}, info);
    writer.close(BarrierId{id}, "");
  }
  EXPECT_LT(encode(writer.ask(Slot{0}, kNow).value()).size(), kMaxRequestBytes / 2);
}

TEST(Writer, NoOutageLeavesMoreEntriesThanAFileCanList) {
  Outbox outbox({}, 4 * codec::kMaxItems);
  for (std::size_t piece = 0; piece <= codec::kMaxItems; ++piece) outbox.append_totals({});
  EXPECT_LT(raw(outbox.sealed()), codec::kMaxItems);
}

TEST(Writer, ASmallBufferCostsNoPieceOfFacts) {
  Outbox outbox({}, 50);
  for (int piece = 0; piece < 1'000; ++piece) outbox.append_totals("marks");
  EXPECT_EQ(raw(outbox.sealed()), 1'000U);
}

TEST(Writer, TheLatestPieceShowsThatEarlierOnesWereLeftOut) {
  for (const bool closes : {false, true}) {
    Outbox outbox({}, 50);
    for (char piece = 'a'; piece <= 'z'; ++piece) outbox.append_totals(std::string(1 << 20, piece));
    const Generation end = outbox.sealed();
    ASSERT_LT(raw(end), 25U);
    if (!closes) outbox.confirm(end);
    closes ? outbox.close("") : outbox.seal();
    EXPECT_EQ(outbox.entries(end, 1).at(0).bytes.substr(0, 1), "z");
  }
}

TEST(Writer, AnOutageKeepsTheOldestRecordsAndFewDroppedRanges) {
  Writer writer = writer_of(5);
  for (Generation generation{}; raw(generation) < 100'000; ++generation) {
    if (raw(generation) % 1000 == 999) writer.drop(kStep, generation, 1, "a node died");
    writer.append(kStep, {generation});
    writer.seal();
  }
  writer.close_all();
  const std::vector<Entry> entries = writer.spool().parcels.at(0).entries;
  ASSERT_LE(entries.size(), 5U + 68);
  for (std::size_t i = 0; i + 1 < entries.size(); ++i) {
    EXPECT_EQ(entries[i].kind, i < 5 ? EntryKind::batch : EntryKind::dropped);
  }
  EXPECT_EQ(entries[5].count, 999U - 5);
  EXPECT_EQ(entries[6].bytes, "a node died");
  EXPECT_EQ(entries.back().first, Generation{100'000});
  EXPECT_EQ(writer.delivery().undelivered, 100'000U);
}

TEST(Writer, FullBatchesWaitForTheSealUnlessThereAreMany) {
  Writer writer = writer_of(kDefaultBufferRecords);
  Generation next{};
  const auto saved_after = [&](int records) {
    for (; records > 0; --records) writer.append(kStep, {std::exchange(next, next + 1)});
    const LocalTime heartbeat = kNow + static_cast<Nanos>(raw(next)) * kSecond;
    for (const int slot : {0, 1}) acknowledge(writer, slot, {1, 1, 1}, heartbeat);
    return writer.delivery().saved;
  };
  EXPECT_EQ(saved_after(1), 0U);
  EXPECT_EQ(saved_after(1'023), 0U);
  writer.seal();
  EXPECT_EQ(saved_after(1), 1'024U);
  EXPECT_EQ(saved_after(4'095), 5'120U);
}

RecordColumns ordinary_rows(std::uint64_t first, std::size_t rows) {
  RecordColumns columns{.first = Generation{first}, .places = {{}}};
  columns.resize(rows);
  return columns;
}

std::uint64_t kept_in_an_outage(std::size_t buffer_records, std::uint64_t generations) {
  Writer writer = writer_of(buffer_records);
  for (std::uint64_t first = 0; first < generations; first += 10'000) {
    RecordColumns columns = ordinary_rows(first, 10'000);
    writer.append_columns(kStep, columns);
  }
  writer.close_all();
  EXPECT_EQ(writer.delivery().undelivered, generations);
  std::uint64_t kept = 0;
  const Write spool = writer.spool();
  for (const Entry& entry : spool.parcels.at(0).entries) {
    if (entry.kind == EntryKind::batch) kept += entry.count;
  }
  return kept;
}

TEST(Writer, AnOutageKeepsAFullBufferOfLongChains) {
  constexpr std::uint64_t kRecords = 600;
  Writer writer = writer_of(2 * kRecords);
  std::mt19937 random(1);
  for (Generation generation{}; raw(generation) < kRecords; ++generation) {
    Record record{generation};
    record.chains.push_back({std::vector<Link>(2'000)});
    for (Link& link : record.chains[0].links) {
      link.duration_ns = static_cast<Nanos>(random()) << 20 | random() % 1'000'000;
      link.wait_ns = static_cast<Nanos>(random()) << 20 | random() % 1'000'000;
      link.op_id = OpId{std::uint64_t{random()} << 20};
    }
    writer.append(kStep, std::move(record));
    writer.seal();
  }
  writer.close_all();
  std::size_t bytes = 0;
  const Write spool = writer.spool();
  for (const Entry& entry : spool.parcels.at(0).entries) {
    EXPECT_NE(entry.kind, EntryKind::dropped);
    bytes += entry.bytes.size();
  }
  EXPECT_GT(bytes, 17U << 20);
}

TEST(Inbox, DropsThatFollowAFullBufferOfRecordsKeepTheirReason) {
  Inbox inbox(10);
  for (Generation generation{}; raw(generation) < 50'000; ++generation) {
    raw(generation) < 10 ? inbox.append(kStep, {generation})
                         : inbox.drop(kStep, generation, 1, "a node did not answer");
  }
  Writer writer = writer_of(10);
  inbox.empty_into(writer);
  writer.close_all();
  const std::vector<Entry> entries = writer.spool().parcels.at(0).entries;
  ASSERT_EQ(entries.size(), 3U);
  EXPECT_EQ(entries[1].count, 50'000U - 10);
  EXPECT_EQ(entries[1].bytes, "a node did not answer");
}

TEST(Writer, ASmallBufferCountsEveryRow) { EXPECT_EQ(kept_in_an_outage(12'345, 50'000), 12'345U); }

TEST(Writer, TheDefaultBufferHoldsHalfAMinuteOfTheFastestSolver) {
  EXPECT_EQ(kept_in_an_outage(kDefaultBufferRecords, 17'000'000), 256 * kDefaultBufferRecords);
}

TEST(Writer, BarriersThatComeAndGoFromWaitingCostTenHeartbeatsASecond) {
  Writer writer = writer_of(10);
  int requests = 0;
  for (Nanos elapsed_ns = 0; elapsed_ns < kSecond; elapsed_ns += kMilli) {
    writer.waiting_for({static_cast<BarrierId>(elapsed_ns), {}, NodeSet::of_range({}, {})});
    Writer probe = writer;
    if (!probe.ask(Slot{0}, kNow + elapsed_ns)) continue;
    acknowledge(writer, 0, {1, 1, 1}, kNow + elapsed_ns);
    ++requests;
  }
  EXPECT_EQ(requests, 10);
}

TEST(Writer, QuietBarriersDoNotSlowABusyOne) {
  const auto cpu_time_beside = [](std::uint64_t quiet) {
    Writer writer = writer_of(kDefaultBufferRecords);
    for (std::uint64_t id = 0; id < quiet; ++id) writer.open(BarrierId{2 + id}, {"quiet"});
    std::clock_t start = 0;
    for (Generation generation{}; raw(generation) < 1000; ++generation) {
      if (raw(generation) == 10) start = std::clock();
      writer.append(kStep, {generation});
      writer.seal();
      for (const int slot : {0, 1, 2}) acknowledge(writer, slot, {1, 1, 1});
    }
    EXPECT_EQ(writer.delivery().saved, 1000U);
    return std::clock() - start;
  };
  EXPECT_LT(cpu_time_beside(10'000), 10 * cpu_time_beside(0));
}

TEST(Inbox, ColumnsAreBoundedTooAndMayOverlapOrMixWithRecords) {
  Inbox inbox(100);
  inbox.append_columns(kStep, ordinary_rows(0, 30));
  inbox.append(kStep, {Generation{30}});
  inbox.append_columns(kStep, ordinary_rows(20, 70));
  inbox.append_columns(kStep, ordinary_rows(90, 500));
  inbox.append_columns(kStep, ordinary_rows(590, 500));
  inbox.close(kStep, "");
  Writer writer = writer_of(1000);
  inbox.empty_into(writer);
  acknowledge(writer, 0, {1, 1, 1});
  acknowledge(writer, 1, {1, 1, 1});
  EXPECT_EQ(writer.delivery().saved, 90U);
  EXPECT_EQ(writer.delivery().dropped, 1000U);
}

TEST(Writer, ABacklogDoesNotHoldBackAQuietBarrier) {
  Writer writer = writer_of(1'000'000);
  writer.open(BarrierId{2}, {"quiet"});
  for (Generation generation{}; raw(generation) < 300'000; ++generation) {
    writer.append(kStep, {generation, 0,
                          static_cast<Nanos>(hash_name(std::to_string(raw(generation))) >> 2)});
  }
  writer.append(BarrierId{2}, {});
  writer.seal();
  acknowledge(writer, 0, {1, 1, 1});
  acknowledge(writer, 1, {1, 1, 1});
  EXPECT_EQ(writer.confirmed(BarrierId{2}), Generation{1});
  EXPECT_LT(writer.confirmed(kStep), Generation{300'000});
}

TEST(Inbox, WhatAStalledThreadHasNotTakenIsBoundedAndLeavesNoGap) {
  Inbox inbox(10);
  for (Generation generation{}; raw(generation) < 1000; ++generation)
    inbox.append(kStep, {generation});
  inbox.close(kStep, "");
  EXPECT_EQ(inbox.size(), 12U);
  Writer writer = writer_of(100);
  inbox.empty_into(writer);
  acknowledge(writer, 0, {1, 1, 1});
  acknowledge(writer, 1, {1, 1, 1});
  EXPECT_EQ(writer.delivery().saved, 10U);
  EXPECT_EQ(writer.delivery().dropped, 990U);
}

TEST(Placement, UsesDifferentHostsWhileThereAreAnyAndSpreadsEvenly) {
  const std::vector<std::string> hosts{"a", "a", "b", "b", "c", "c"};
  std::map<Slot, int> uses;
  for (std::uint64_t barrier = 0; barrier < 1000; ++barrier) {
    std::set<std::string> used;
    for (const Slot slot : place({RunId{7}, BarrierId{barrier}}, hosts)) {
      used.insert(hosts[raw(slot)]);
      ++uses[slot];
    }
    ASSERT_EQ(used.size(), kReplicas);
  }
  for (const auto& [slot, count] : uses) EXPECT_NEAR(count, 500, 60);
}

}  // namespace
}  // namespace lastin
