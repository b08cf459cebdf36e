// Queries on a solver's columns, and on a run of several barriers, against a scan of the records
// that went into a real store.
#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <set>
#include <thread>

#include "query/commands/profile/overview.h"
#include "query/commands/profile/profile.h"
#include "query/commands/why/generation.h"
#include "store/collector/archive.h"
#include "store/collector/folder.h"
#include "store/collector/sqlite_disk.h"
#include "store/reader/store.h"
#include "store/writer/shipper.h"
#include "support/built_files.h"
#include "synthetic_solver.h"

namespace lastin::query {
namespace {

class ColumnsScan : public testing::Test {
 protected:
  // A block of level 2, two of level 1, and a ragged end.
  static constexpr std::uint64_t kRows = 300'000;

  static void SetUpTestSuite() {
    folder = testing::TempDir() + "lastin-columns-XXXXXX";
    ASSERT_NE(mkdtemp(folder.data()), nullptr);
    const auto command = fmt::format("'{}' --store '{}' --generations {} --rows 1000",
                                     built_file("fill_solver"), folder, kRows);
    ASSERT_EQ(std::system(command.c_str()), 0);
    record_three_barriers();
    reader = open_store({folder});
    source = open_main_barrier(*reader, "solver", "");
    bench::SyntheticSolver solver({});
    while (parts.size() < kRows / 1000) parts.push_back(solver.next(1000));
  }
  static void TearDownTestSuite() {
    reader.reset();
    std::filesystem::remove_all(folder);
  }

  // In each generation, node 1 loses 100 ns in a way that holds up all three barriers, though `c`
  // by only 40. Node 2 loses 7 in another op for each. There are more delays than a summary lists.
  static void record_three_barriers() {
    const RunInfo run{RunId{7}, "three", 1, 3, {{"h", NodeSet::of_range({}, NodeId{2})}}};
    Recording recording({folder}, built_file("lastin"));
    recording.begin(run);
    const auto shipper = start_shipper({run, {}, recording.collectors(), recording.key()});
    for (const auto& [id, name] : {std::pair(1U, "a"), {2, "b"}, {3, "c"}}) {
      shipper->open(BarrierId{id}, {name, run.hosts[0].nodes});
      for (std::uint64_t i = 0; i < kDelayed; ++i) {
        const auto delay = [](std::uint32_t node, Nanos excess_ns, std::uint64_t op_id) {
          return Cause{CauseKind::op, NodeId{node}, NodeId{node}, Label("io"), excess_ns, 0, {},
                       OpId{op_id}};
        };
        Record record{.generation = Generation{i}, .cause = delay(1, id == 3 ? 40 : 100, i + 1)};
        record.other_causes = {delay(2, 7, 3 * i + id), delay(0, 5, i + 1)};
        record.other_causes[1].kind = CauseKind::unknown;
        if (i % 256 == 0) shipper->wait_for_room();
        shipper->append(BarrierId{id}, std::move(record));
      }
      shipper->close(BarrierId{id}, "");
    }
    ASSERT_EQ(shipper->finish().saved, 3 * kDelayed);
    // Collectors take up at their next start the summaries that they had no time for.
    const auto live = open_store({folder});
    const Log log = open_main_barrier(*live, "solver", "").log;
    // A reader may ask any of the three.
    for (const Slot slot : log.replicas) {
      SqliteDisk disk(StoreFolder{folder}.collector(slot), Disk::Access::read);
      const auto has = [&](Block block) {
        return Archive(disk).summary(log.id, block).has_value();
      };
      for (int tries = 0; !has({1, 17}) || !has({2, 0}); ++tries) {
        ASSERT_LT(tries, 600) << "collector " << int{raw(slot)} << " has not made its summaries";
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
      }
    }
  }

  static void scan(Range range, const std::function<void(const Record&)>& take) {
    for (const RecordColumns& part : parts) {
      part.read(0, part.size(), Detail::with_chains, [&](const Record& record) {
        if (record.generation >= *range.from && record.generation <= *range.to) take(record);
      });
    }
  }

  static constexpr Nanos kDelayed = 2500;
  static constexpr std::array<Range, 2> kRanges = {
      {{Generation{0}, Generation{kRows - 1}}, {Generation{15'000}, Generation{70'123}}}};
  static inline std::string folder;
  static inline std::unique_ptr<Reader> reader;
  static inline Source source;
  static inline std::vector<RecordColumns> parts;
};

TEST_F(ColumnsScan, SummariesBeginAtLevel1) {
  EXPECT_EQ(reader->summaries(source.log, {2, 0}, 1).size(), 1U);
  EXPECT_EQ(reader->summaries(source.log, {1, 0}, 18).size(), 18U);
  EXPECT_LT(reader->summaries(source.log, {0, 0}, 256).size(), 16U);
}

TEST_F(ColumnsScan, WhyGivesTheRecordThatWentIn) {
  for (std::size_t i = 0; i < parts.size(); i += 7) {
    ASSERT_EQ(why(source, parts[i].first + i).record, parts[i].records(i, i + 1)[0]);
    for (const Record& record : parts[i].walked) {
      ASSERT_EQ(why(source, record.generation).record, record);
    }
  }
}

TEST_F(ColumnsScan, OverviewAndSlowestSteps) {
  for (const Range range : kRanges) {
    const Json buckets = overview(source, range, 100)["buckets"];
    std::vector<Cell> cells(1);
    std::vector<std::pair<Nanos, Generation>> steps;
    Generation last = buckets[0]["last"];
    scan(range, [&](const Record& record) {
      if (record.generation > last) last = buckets[cells.size()]["last"], cells.emplace_back();
      cells.back().add(record);
      steps.emplace_back(*record.usual_ns - record.duration_ns, record.generation);
    });
    for (std::size_t i = 0; i < cells.size(); ++i) {
      ASSERT_EQ(buckets[i]["saved"], cells[i].saved);
      ASSERT_EQ(buckets[i]["slow"], cells[i].slow);
      ASSERT_EQ(buckets[i]["min_ns"], cells[i].min_ns);
      ASSERT_EQ(buckets[i]["slowest"], cells[i].slowest);
    }
    std::ranges::sort(steps);
    const std::vector<Json> found = top({&source, 1}, {By::step, range, {}, 400}).items;
    ASSERT_EQ(found.size(), 400U);
    for (std::size_t i = 0; i < found.size(); ++i)
      ASSERT_EQ(found[i]["generation"], steps[i].second);
  }
}

TEST_F(ColumnsScan, NodesAreChargedForAllTheirOwnCausesAndNoOthers) {
  for (const Range range : kRanges) {
    std::map<NodeId, Nanos> expected;
    std::set<Generation> steps_of_3;
    Nanos uncharged_ns = 0;
    scan(range, [&](const Record& record) {
      record.each_cause([&](const Cause& cause) {
        const bool own = cause.scope == CauseScope::node && cause.kind <= CauseKind::relay;
        (own ? expected[cause.node] : uncharged_ns) += cause.excess_ns();
        if (own && raw(cause.node) == 3) steps_of_3.insert(record.generation);
      });
    });
    const Ranking ranking = top({&source, 1}, {By::node, range});
    std::map<NodeId, Nanos> lost;
    for (const Json& row : ranking.items) lost[row["node"]] = row["lost_ns"];
    EXPECT_EQ(lost, expected);
    EXPECT_GT(uncharged_ns, 0);
    EXPECT_EQ(ranking.uncharged_ns, uncharged_ns);
    std::set<Generation> found;
    for (const Json& row : top({&source, 1}, {By::step, range, {.node = NodeId{3}}, 1000}).items) {
      found.insert(row["generation"].get<Generation>());
    }
    EXPECT_EQ(found, steps_of_3);
  }
}

TEST_F(ColumnsScan, ADelayThatHeldUpSeveralBarriersIsChargedOnce) {
  const std::vector<Source> all = open_barriers(*reader, "three", "");
  const Ranking nodes = top(all, {By::node});
  ASSERT_EQ(nodes.items.size(), 2U);
  EXPECT_EQ(nodes.items[0]["lost_ns"], 100 * kDelayed);
  EXPECT_EQ(nodes.items[1]["lost_ns"], 21 * kDelayed);
  EXPECT_EQ(nodes.uncharged_ns, 5 * kDelayed);
  EXPECT_EQ(top(all, {By::host}).items.at(0)["lost_ns"], 121 * kDelayed);
  EXPECT_EQ(top(all, {By::op}).items.at(1)["lost_ns"], 5 * kDelayed);
  EXPECT_EQ(top({&all[2], 1}, {By::node}).items.at(0)["lost_ns"], 40 * kDelayed);
}

TEST_F(ColumnsScan, ProfileGivesEachRanksPartInAnyRange) {
  for (const Range range : kRanges) {
    std::map<NodeId, std::pair<std::uint64_t, Nanos>> paths;
    Nanos elapsed_ns = 0;
    scan(range, [&](const Record& record) {
      elapsed_ns += record.duration_ns;
      ++paths[record.ready_last].first;
      for (const Link& link : record.chains[0].links) paths[link.node].second += link.duration_ns;
    });
    const std::vector<Json> rows = profile(source, By::node, range).items;
    ASSERT_EQ(rows.size(), 8U);
    for (std::uint32_t rank = 0; rank < 8; ++rank) {
      const Json& row = rows[7 - rank];
      const double work_ns = static_cast<double>(elapsed_ns) * (8 + rank) / 16;
      ASSERT_EQ(row["node"], rank);
      EXPECT_EQ(row["last"], paths[NodeId{rank}].first);
      EXPECT_EQ(row["path_ns"], paths[NodeId{rank}].second);
      EXPECT_NEAR(row["work_ns"], work_ns, 1e4);
      EXPECT_NEAR(row["off_cpu_ns"], work_ns / 10, 1e4);
      EXPECT_NEAR(row["wait_ns"], static_cast<double>(elapsed_ns) - work_ns, 1e4);
    }
    EXPECT_EQ(profile(source, By::host, range).items.at(0)["covered_ns"], 8 * elapsed_ns);
    const Json summary = profile_summary(source, range).items.at(0);
    EXPECT_EQ(summary["elapsed_ns"], elapsed_ns);
    EXPECT_NEAR(summary["load_balance"], 11.5 / 15, 1e-5);
    EXPECT_NEAR(summary["parallel_efficiency"], 11.5 / 16, 1e-5);
  }
}

TEST_F(ColumnsScan, TotalsAreNoBarrierAndTheirAbsenceIsNotZero) {
  EXPECT_EQ(open_barriers(*reader, "solver", "").size(), 1U);
  const Source without = open_main_barrier(*reader, "three", "");
  EXPECT_TRUE(profile(without, By::node, {}).items.at(0)["work_ns"].is_null());
  EXPECT_TRUE(profile_summary(without, {}).items.at(0)["load_balance"].is_null());
}

}  // namespace
}  // namespace lastin::query
