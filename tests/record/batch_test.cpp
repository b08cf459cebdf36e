#include "record/batch.h"

#include <gtest/gtest.h>

#include "random_records.h"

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
