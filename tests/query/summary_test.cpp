#include "store/log/summary.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "record/batch.h"
#include "record/batch_builder.h"
#include "synthetic_night.h"
#include "synthetic_solver.h"

namespace lastin {
namespace {

std::vector<Record> night(const bench::NightShape& shape, std::size_t count) {
  bench::SyntheticNight source(shape);
  std::vector<Record> records(count);
  for (Record& record : records) record = source.next();
  return records;
}

Summary summarise(Block block, const std::vector<Record>& records) {
  Summary summary(block);
  for (const Record& record : records) summary.add(record);
  return summary;
}

TEST(Summary, MergedChildrenEqualRecordsAddedInAnyOrder) {
  std::vector<Record> records = night({.nodes = 300, .delayed_share = 0.3}, 3000);
  Summary merged({1, 0});
  for (const std::uint64_t child : {2, 0, 1}) merged.merge(summarise({0, child}, records));
  std::ranges::shuffle(records, std::mt19937(1));
  EXPECT_EQ(summarise({1, 0}, records), merged);
  EXPECT_EQ(merged.covered(), records.size());
}

TEST(Summary, OfColumnsEqualsThatOfTheirRecords) {
  bench::SyntheticSolver solver({.walked_share = 0.03});
  Summary of_columns({1, 0});
  Summary of_records({1, 0});
  for (const std::size_t rows : {1, 700, 9000, 8000}) {
    const RecordColumns columns = solver.next(rows);
    of_columns.add(columns, columns.first);
    for (const Record& record : columns.records(0, rows)) of_records.add(record);
  }
  EXPECT_EQ(of_columns.covered(), Block::size_at(1));
  EXPECT_FALSE(of_columns.delays.value().empty());
  EXPECT_EQ(of_columns, of_records);
  EXPECT_EQ(Summary::decode(of_columns.encode()), of_records);
}

TEST(Summary, ChargesEveryCauseButNoNodeForWhatIsNotItsOwn) {
  const auto cause = [](CauseKind kind, Nanos excess_ns, CauseScope scope = CauseScope::node) {
    return Cause{kind, NodeId{3}, NodeId{3}, Label("io"), excess_ns, 0, {}, {}, scope};
  };
  Tallies tallies;
  tallies.add({.cause = cause(CauseKind::op, 1),
               .other_causes = {cause(CauseKind::relay, 20), cause(CauseKind::profiler, 300),
                                cause(CauseKind::unknown, 4000),
                                cause(CauseKind::op, 50'000, CauseScope::all)}});
  ASSERT_EQ(tallies.nodes.size(), 1U);
  EXPECT_EQ(tallies.nodes[0].blame.excess_ns, 21);
  EXPECT_EQ(tallies.nodes[0].blame.steps, 1U);
  std::vector<Nanos> by_op;
  for (const OpTally& tally : tallies.ops) by_op.push_back(tally.blame.excess_ns);
  EXPECT_EQ(by_op, (std::vector<Nanos>{50'001, 20, 300, 4000}));
}

TEST(Summary, CountsOnlyTheDroppedGenerationsOfItsBlock) {
  Summary summary({0, 1});
  summary.add_dropped(Generation{5}, Generation{1024 + 17});
  summary.add_dropped(Generation{2047}, Generation{UINT64_MAX});
  EXPECT_EQ(summary.cells[0].dropped, 16);
  EXPECT_EQ(summary.cells[1].dropped, 2);
  EXPECT_EQ(summary.covered(), 19);
}

TEST(Summary, SurvivesEncoding) {
  Summary summary = summarise({0, 0}, night({.odd_names = true, .rough = true}, 900));
  summary.add_dropped(Generation{900}, Generation{1000});
  const std::string bytes = summary.encode();
  EXPECT_EQ(Summary::decode(bytes), summary);
  summary.tallies.nodes.clear();
  summary.tallies.paths.clear();
  summary.delays->clear();
  EXPECT_EQ(Summary::decode(bytes, SummaryPart::cells_and_ops), summary);
}

TEST(Summary, DamagedBytesAreRefusedOrSafeToMerge) {
  const std::string good = summarise({0, 0}, night({}, 200)).encode();
  std::mt19937 random(1);
  int refused = 0;
  for (int attempt = 0; attempt < 5000; ++attempt) {
    std::string bytes = good;
    bytes[random() % bytes.size()] = static_cast<char>(random());
    try {
      const Summary summary = Summary::decode(bytes);
      Summary twice = summary;
      twice.merge(summary);
      ASSERT_EQ(twice.covered(), 2 * summary.covered());
    } catch (const Malformed&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 100);
}

// Of the 150 bytes that a generation may take on disk, the rest is left to the store.
TEST(Budget, BatchesOfFourAndTheirSummariesTakeUnder135BytesAGeneration) {
  const std::vector<Record> records = night({}, 4096);
  std::size_t bytes = 0;
  for (std::size_t i = 0; i < records.size(); i += 4) {
    bytes += encode_batch(std::span(records).subspan(i, 4)).size();
  }
  for (std::uint64_t block = 0; block < 4; ++block) {
    bytes += summarise({0, block}, records).encode().size();
  }
  EXPECT_LT(bytes / records.size(), 135);
}

TEST(Budget, ASolversBatchesAndSummariesTakeUnder6BytesAGeneration) {
  bench::SyntheticSolver solver({});
  Summary summary({1, 0});
  std::size_t bytes = 0;
  for (int batch = 0; batch < 4; ++batch) {
    RecordColumns columns = solver.next(4096);
    summary.add(columns, columns.first);
    BatchBuilder builder;
    ASSERT_EQ(builder.add(columns, 0, 4096), 4096U);
    bytes += encode_columns(builder.columns()).size();
  }
  EXPECT_LT(bytes + summary.encode().size(), 6 * summary.covered());
}

}  // namespace
}  // namespace lastin
