// Every query that takes a short cut through the summaries, against a scan of the records that
// went into a real store.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <thread>

#include "query/commands/compare/compare.h"
#include "query/commands/profile/overview.h"
#include "query/commands/profile/profile.h"
#include "query/commands/top/top.h"
#include "query/commands/why/generation.h"
#include "query/read/host_steps.h"
#include "query/steps/step_cache.h"
#include "query/totals/windows.h"
#include "store/reader/store.h"
#include "support/built_files.h"
#include "synthetic_night.h"

namespace lastin::query {
namespace {

// Two blocks of level 1, and a ragged end.
constexpr std::uint64_t kGenerations = 35'000;
constexpr Span kDropped{Generation{21'000}, Generation{21'700}};
constexpr std::uint32_t kSlowNode = 149;

class Scan : public testing::Test {
 protected:
  static void SetUpTestSuite() {
    folder = testing::TempDir() + "lastin-scan-XXXXXX";
    ASSERT_NE(mkdtemp(folder.data()), nullptr);
    // Collectors that stop leave their summaries unfinished, so these stay until that is done.
    const Recording collectors({folder}, built_file("lastin"));
    for (const char* flags :
         {"--generations 35000 --rough", "--run slower --generations 2000 --slower-ns 1500000",
          "--run short --generations 2000", "--run mpi --generations 50000 --mpi-ops 4"}) {
      const auto command =
          fmt::format("'{}' --store '{}' --nodes 300 {}", built_file("fill_night"), folder, flags);
      ASSERT_EQ(std::system(command.c_str()), 0);
    }
    reader = open_store({folder});
    source = open_barrier(*reader, "night", "step");
    for (int tries = 600; tries > 0 && reader->summaries(source.log, {1, 0}, 2).size() < 2;
         --tries) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
    bench::SyntheticNight night({.nodes = 300, .rough = true});
    for (std::uint64_t i = 0; i < kGenerations; ++i) {
      Record record = night.next();
      if (i < raw(kDropped.from) || i >= raw(kDropped.end)) records.push_back(std::move(record));
    }
  }
  static void TearDownTestSuite() {
    reader.reset();
    std::filesystem::remove_all(folder);
  }

  static std::span<const Record> between(std::uint64_t first, std::uint64_t last) {
    return {std::ranges::lower_bound(records, Generation{first}, {}, &Record::generation),
            std::ranges::upper_bound(records, Generation{last}, {}, &Record::generation)};
  }
  static std::span<const Record> in(const Json& part) {
    return between(part["first"], part["last"]);
  }
  static std::span<const Record> in(Range range) {
    return between(raw(*range.from), raw(*range.to));
  }

  static std::vector<Range> ranges() {
    std::vector<Range> all;
    for (const auto& [first, last] : {std::pair(0, 34'999),
                                      {1, 40'000},
                                      {16'384, 32'767},
                                      {15'000, 23'456},
                                      {20'990, 21'010},
                                      {21'100, 21'200},
                                      {77, 77}}) {
      all.push_back({Generation(first), Generation(last)});
    }
    return all;
  }

  static std::vector<Json> rows(const TopOptions& options) {
    return top({&source, 1}, options).items;
  }

  static inline std::string folder;
  static inline std::unique_ptr<Reader> reader;
  static inline Source source;
  static inline std::vector<Record> records;
};

TEST_F(Scan, TheStoreHasSummariesToTakeAShortCutThrough) {
  EXPECT_EQ(reader->summaries(source.log, {1, 0}, 2).size(), 2);
}

TEST_F(Scan, WhyGivesTheRecordThatWentIn) {
  for (std::size_t i = 1; i < records.size(); i += 100) {
    ASSERT_EQ(why(source, records[i].generation).record, records[i]);
  }
  EXPECT_EQ(why(source, kDropped.last()).state, State::dropped);
  EXPECT_EQ(why(source, Generation{kGenerations}).state, State::pending);
}

// The run has no totals. Each part is short enough to be read record by record.
TEST_F(Scan, AProfileFromSummariesIsThatOfTheRecords) {
  using Times = std::map<std::string, double>;
  const auto add = [](Times& sums_ns, Range range) {
    for (const Json& row : profile_by_op(source, range).items) {
      sums_ns[row["kind"].dump() + row["op"].dump()] += row["path_ns"].get<double>();
    }
  };
  Times whole_ns;
  Times read_ns;
  add(whole_ns, {});
  for (Generation first{}; raw(first) < kGenerations; first = first + 2500) {
    add(read_ns, {first, first + 2499});
  }
  const auto elapsed_ns = static_cast<double>(records.back().triggered_ns);
  EXPECT_EQ(whole_ns.size(), read_ns.size());
  for (const auto& [row, time_ns] : read_ns) {
    EXPECT_NEAR(whole_ns[row], time_ns, elapsed_ns / 1000) << row;
  }
}

TEST_F(Scan, DerivedStepsAreCountedByHostAndFoundByTime) {
  const Source steps = open_barrier(*reader, "mpi", "step");
  const Span all = resolve(steps, {}).settled;
  std::map<std::string_view, std::uint64_t> by_host;
  std::vector<Delay> delays;
  std::vector<Nanos> ends_ns;
  const Block block{0, 20};
  const auto scan = [&](const Record& step) {
    std::set<std::string_view> hosts;
    step.each_cause([&](const Cause& cause) {
      if (cause.charged_to_node()) hosts.insert(steps.host_of(cause.node));
    });
    for (const std::string_view host : hosts) ++by_host[host];
    if (Block::holding(step.generation, 0) == block) Delay::append_those_of(step, delays, true);
    ends_ns.push_back(step.triggered_ns);
  };
  Sweep{.level = kEntriesOnly, .saved = scan}.run(steps, all);
  // None has an id. Left out of the index, they would all be worked out again for each ranking.
  ASSERT_FALSE(delays.empty());
  EXPECT_EQ(Summary::decode(steps.summaries({0, 1}, 20).at(19).bytes).delays, delays);
  EXPECT_EQ(steps_by_host(steps, all), by_host);
  for (std::size_t i = 0; i + 1 < ends_ns.size(); i += 9973) {
    ASSERT_EQ(first_saved_after(steps, all, ends_ns[i] - 1).value().generation, all.from + i);
    ASSERT_EQ(first_saved_after(steps, all, ends_ns[i]).value().generation, all.from + i + 1);
  }
  EXPECT_FALSE(first_saved_after(steps, all, ends_ns.back()));
  StepCache::forget(steps.run->id);
}

TEST_F(Scan, OverviewIsExactAtEveryZoom) {
  for (const Range range : ranges()) {
    for (const std::uint64_t most : {1, 7, 100, 2000}) {
      const Json buckets = overview(source, range, most)["buckets"];
      ASSERT_LE(buckets.size(), most);
      Generation next = *range.from;
      for (const Json& bucket : buckets) {
        const Span span{bucket["first"], bucket["last"].get<Generation>() + 1};
        ASSERT_EQ(span.from, std::exchange(next, span.end));
        const auto saved = in(bucket);
        ASSERT_EQ(bucket["saved"], saved.size());
        ASSERT_EQ(bucket["dropped"], span.within(kDropped).size());
        ASSERT_EQ(bucket["slow"], std::ranges::count_if(saved, is_slow));
        if (saved.empty()) {
          ASSERT_TRUE(bucket["reason"].is_string()) << bucket;
          continue;
        }
        const Record& slowest = *std::ranges::max_element(saved, {}, &Record::duration_ns);
        ASSERT_EQ(bucket["max_ns"], slowest.duration_ns);
        ASSERT_EQ(bucket["slowest"], slowest.generation);
        ASSERT_EQ(bucket["min_ns"],
                  std::ranges::min_element(saved, {}, &Record::duration_ns)->duration_ns);
        ASSERT_EQ(bucket["cause"].is_null(), !slowest.cause);
        ASSERT_TRUE(!slowest.cause || bucket["cause"]["node"] == slowest.cause->node);
      }
      ASSERT_EQ(next, *range.to + 1);
    }
  }
}

TEST_F(Scan, TopStepsWithAndWithoutFilters) {
  using Fits = std::function<bool(const Cause&)>;
  const auto is_halo = [](const Cause& c) {
    return c.kind == CauseKind::op && c.op.name() == "halo";
  };
  const std::vector<std::pair<CauseFilter, Fits>> filters = {
      {{}, nullptr},
      {{.node = NodeId{kSlowNode}}, [](const Cause& c) { return raw(c.node) == kSlowNode; }},
      {{.node = NodeId{3}}, [](const Cause& c) { return raw(c.node) == 3; }},
      {{.kind = CauseKind::relay}, [](const Cause& c) { return c.kind == CauseKind::relay; }},
      {{.op = "halo"}, is_halo},
      {{.host = "cn001", .op = "halo"},
       [&](const Cause& c) { return raw(c.node) / 32 == 1 && is_halo(c); }}};
  for (const Range range : ranges()) {
    for (const auto& [filter, fits] : filters) {
      std::vector<std::pair<Nanos, Generation>> expected;
      for (const Record& record : in(range)) {
        if (fits && !(record.cause && fits(*record.cause))) continue;
        expected.emplace_back(
            fits ? -record.cause->excess_ns()
                 : record.usual_ns.value_or(record.duration_ns -
                                            (record.cause ? record.cause->excess_ns() : 0)) -
                       record.duration_ns,
            record.generation);
      }
      std::ranges::sort(expected);
      const auto found = rows({By::step, range, filter, 25});
      ASSERT_EQ(found.size(), std::min<std::size_t>(25, expected.size()));
      for (std::size_t i = 0; i < found.size(); ++i) {
        ASSERT_EQ(found[i]["generation"], expected[i].second);
      }
    }
  }
}

TEST_F(Scan, NodesHostsAndOpsAreRankedByTheSumOfTheirExcess) {
  for (const Range range : ranges()) {
    std::map<By, std::map<std::string, Nanos>> expected;
    for (const Record& record : in(range)) {
      if (!record.cause) continue;
      const Cause& cause = *record.cause;
      expected[By::node][std::to_string(raw(cause.node))] += cause.excess_ns();
      expected[By::host][fmt::format("cn{:03}", raw(cause.node) / 32)] += cause.excess_ns();
      expected[By::op][cause.kind == CauseKind::op ? std::string(cause.op.name()) : "-"] +=
          cause.excess_ns();
    }
    for (const auto& [by, key] :
         {std::pair(By::node, "node"), {By::host, "host"}, {By::op, "op"}}) {
      const auto found = rows({by, range, {}, 1000});
      std::map<std::string, Nanos> lost;
      for (const Json& row : found) lost[text_of(row[key])] += row["lost_ns"].get<Nanos>();
      EXPECT_EQ(lost, expected[by]);
      EXPECT_TRUE(std::ranges::is_sorted(found, std::greater(),
                                         [](const Json& row) { return row["lost_ns"]; }));
    }
  }
}

TEST_F(Scan, ARowNamesItsWorstStep) {
  for (const By by : {By::node, By::host, By::op}) {
    for (const Json& row : rows({by, {}, {}, 30})) {
      const Json& worst = row["worst"];
      const Cause cause = between(worst["generation"], worst["generation"])[0].cause.value();
      EXPECT_EQ(worst["node"], cause.node);
      EXPECT_EQ(worst["op"], cause.op.name());
      EXPECT_EQ(worst["excess_ns"], cause.excess_ns());
    }
  }
}

TEST_F(Scan, PatternsTellAlwaysFromRecurringAndOneOff) {
  const auto found = rows({By::node, {Generation{200}, Generation{3000}}, {}, 1000});
  EXPECT_EQ(found[0]["node"], kSlowNode);
  EXPECT_EQ(found[0]["pattern"], "always");
  EXPECT_EQ(found[1]["pattern"], "recurring");
  EXPECT_EQ(found.back()["pattern"], "one-off");
}

TEST_F(Scan, HeatMapCellsHoldEachNodesExcess) {
  for (const Range range : ranges()) {
    for (const std::uint64_t columns : {2, 20, 256}) {
      const Json map = heatmap(source, range, columns, 5);
      for (std::size_t column = 0; column < map["columns"].size(); ++column) {
        std::map<NodeId, Nanos> lost;
        Nanos others_ns = 0;
        for (const Record& record : in(map["columns"][column])) {
          if (!record.cause) continue;
          lost[record.cause->node] += record.cause->excess_ns();
          others_ns += record.cause->excess_ns();
        }
        for (const Json& row : map["rows"]) {
          ASSERT_EQ(row["cells"][column], lost[row["node"]]);
          others_ns -= lost[row["node"]];
        }
        ASSERT_EQ(map["others"]["cells"][column], others_ns);
      }
    }
  }
}

TEST_F(Scan, NextAndPreviousSlowSteps) {
  std::vector<Generation> slow;
  for (const Record& record : records) {
    if (is_slow(record)) slow.push_back(record.generation);
  }
  for (const std::uint64_t from : {0, 100, 1023, 1024, 16'383, 16'384, 21'300, 34'999, 50'000}) {
    const auto next = std::ranges::upper_bound(slow, Generation{from});
    EXPECT_EQ(next_slow(source, Generation{from}, Direction::forward),
              next == slow.end() ? std::nullopt : std::optional(*next));
    const auto here = std::ranges::lower_bound(slow, Generation{from});
    EXPECT_EQ(next_slow(source, Generation{from}, Direction::back),
              here == slow.begin() ? std::nullopt : std::optional(here[-1]));
  }
}

TEST_F(Scan, CompareFindsAnOpThatGotSlowerEverywhere) {
  const Json result =
      compare(open_barrier(*reader, "short", "step"), open_barrier(*reader, "slower", "step"), 10);
  EXPECT_EQ(result["change_ns"], 1'500'000);
  EXPECT_EQ(result["ops"][0]["op"], "correct");
  EXPECT_EQ(result["ops"][0]["change_ns"], 1'500'000);
  EXPECT_EQ(result["ops"][1]["change_ns"], 0);
}

}  // namespace
}  // namespace lastin::query
