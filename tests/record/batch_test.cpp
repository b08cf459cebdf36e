#include "record/batch.h"

#include <gtest/gtest.h>

#include "random_records.h"
#include "record/batch_builder.h"

namespace lastin {
namespace {

TEST(Batch, KeepsEveryValueOfEveryField) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    RandomRecords random(seed);
    auto records = random.batch(Generation{seed << (seed % 52)}, 1 + random.below(9));
    const std::string bytes = encode_batch(records);
    ASSERT_EQ(decode_batch(bytes), records) << "seed " << seed;
    for (Record& record : records) record.chains.clear();
    ASSERT_EQ(decode_batch(bytes, Detail::without_chains), records) << "seed " << seed;
  }
}

// As a writer makes them, from hand-overs that follow one another.
std::vector<std::string> batches_of(std::vector<RecordColumns> handed_over) {
  std::vector<std::string> batches;
  BatchBuilder builder;
  for (RecordColumns& columns : handed_over) {
    for (std::size_t row = 0; row < columns.size();) {
      row = builder.add(columns, row, columns.size());
      if (!builder.full()) continue;
      batches.push_back(encode_columns(builder.columns()));
      builder.clear();
    }
  }
  if (builder.columns().size() > 0) batches.push_back(encode_columns(builder.columns()));
  return batches;
}

std::vector<Record> records_in(const std::vector<std::string>& batches) {
  std::vector<Record> all;
  for (const std::string& bytes : batches) {
    std::ranges::move(decode_batch(bytes), std::back_inserter(all));
  }
  return all;
}

TEST(Batch, KeepsEveryValueOfEveryColumnHoweverTheyAreHandedOver) {
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    RandomRecords random(seed);
    Generation next{random.below(3) * kBatchRows + kBatchRows - random.below(200)};
    std::vector<RecordColumns> parts;
    std::vector<Record> expected;
    for (auto left = 1 + random.below(3); left > 0; --left) {
      RecordColumns part = random.columns(next, 1 + random.below(40));
      if (!parts.empty() && random.below(4) > 0) {
        part.previous_triggered_ns = parts.back().triggered_ns.back();
      }
      next = next + part.size();
      std::ranges::move(part.records(0, part.size()), std::back_inserter(expected));
      parts.push_back(std::move(part));
    }
    ASSERT_EQ(records_in(batches_of(parts)), expected) << "seed " << seed;
  }
}

TEST(Batch, IsCutBeforeItsTiesOutgrowWhatADecoderTakes) {
  RecordColumns columns{.places = {{Label("dot")}}};
  columns.resize(600);
  columns.tie_ranges.assign(600, 2048);
  for (std::uint32_t i = 0; i < 600 * 2048; ++i)
    columns.ties.push_back({i % 2048 * 2, i % 2048 * 2});
  EXPECT_TRUE(records_in(batches_of({columns})) == columns.records(0, 600));
}

TEST(Batch, ColumnsThatDoNotFitTogetherAreRefused) {
  const std::vector<std::function<void(RecordColumns&)>> faults = {
      [](RecordColumns& c) { c.error_ns.pop_back(); },
      [](RecordColumns& c) { c.op_ns = {1}; },
      [](RecordColumns& c) { c.place[1] = 1; },
      [](RecordColumns& c) { c.ready_last[0] = NodeId{kMaxNodes}; },
      [](RecordColumns& c) {
        c.tie_ranges = {1, 0};
      },
      [](RecordColumns& c) {
        c.tie_ranges = {1, 0}, c.ties = {{5, 4}};
      },
      [](RecordColumns& c) { c.walked = {{Generation{2}}}; },
      [](RecordColumns& c) {
        c.walked = {{Generation{1}}, {Generation{0}}};
      }};
  for (const auto& spoil : faults) {
    RecordColumns columns{.places = {{}}};
    columns.resize(2);
    ASSERT_EQ(batches_of({columns}).size(), 1U);
    spoil(columns);
    EXPECT_THROW(batches_of({columns}), std::invalid_argument);
  }
}

TEST(Batch, DamagedColumnsAreRefusedOrSafeToRead) {
  int accepted = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    RandomRecords random(seed);
    const std::string good = batches_of({random.columns({}, 1 + random.below(20))}).at(0);
    ASSERT_THROW(decode_columns(good.substr(0, random.below(good.size()))), Malformed);
    for (int attempt = 0; attempt < 20; ++attempt) {
      std::string bytes = good;
      bytes[1 + random.below(bytes.size() - 1)] ^= static_cast<char>(1 << random.below(8));
      RecordColumns columns;
      try {
        columns = decode_columns(bytes);
      } catch (const Malformed&) {
        continue;
      }
      ++accepted;
      ASSERT_EQ(records_in(batches_of({columns})), columns.records(0, columns.size())) << seed;
    }
  }
  EXPECT_GT(accepted, 100);
}

TEST(Batch, RefusesNoRecordsAndGaps) {
  EXPECT_THROW(encode_batch({}), std::invalid_argument);
  const std::vector<Record> gap = {{Generation{1}}, {Generation{3}}};
  EXPECT_THROW(encode_batch(gap), std::invalid_argument);
}

TEST(Batch, RefusesOtherVersionsAndEveryTruncation) {
  std::string bytes = encode_batch(RandomRecords(1).batch(Generation{7}, 3));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_THROW(decode_batch(bytes.substr(0, size)), Malformed) << size;
  }
  EXPECT_THROW(decode_batch(bytes + '\0'), Malformed);
  bytes[0] = kBatchVersion + 1;
  EXPECT_THROW(decode_batch(bytes), Malformed);
}

TEST(Batch, DamagedBytesAreRefusedOrGiveRecordsThatEncodeAgain) {
  int accepted = 0;
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    RandomRecords random(seed);
    const std::string good = encode_batch(random.batch(Generation{seed}, 1 + random.below(3)));
    for (int attempt = 0; attempt < 20; ++attempt) {
      std::string bytes = good;
      for (auto flips = 1 + random.below(3); flips > 0; --flips) {
        bytes[random.below(bytes.size())] ^= static_cast<char>(1 << random.below(8));
      }
      std::vector<Record> records;
      try {
        records = decode_batch(bytes);
      } catch (const Malformed&) {
        continue;
      }
      ++accepted;
      ASSERT_EQ(decode_batch(encode_batch(records)), records) << "seed " << seed;
    }
  }
  EXPECT_GT(accepted, 100);
}

TEST(Batch, ATieAddsAtMostABitANode) {
  std::vector<Record> records(1);
  const std::size_t alone = encode_batch(records).size();
  for (std::uint32_t node = 0; node < 4096; node += 2) records[0].ties.add(NodeId{node});
  EXPECT_LE(encode_batch(records).size(), alone + 4096 / 8 + 8);
}

}  // namespace
}  // namespace lastin
