#include "record/totals.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/error.h"

namespace lastin {
namespace {

// Each op takes its share of the window, give or take 1% from node to node.
TotalsWindow busy_window(Nanos from_ns, Nanos length_ns, std::uint32_t nodes, std::uint32_t ops) {
  std::mt19937_64 random(from_ns);
  const auto about = [&](Nanos time_ns) {
    return time_ns + static_cast<Nanos>(random() % (time_ns / 50 + 1));
  };
  TotalsWindow window{from_ns, from_ns + length_ns};
  for (std::uint32_t op = 0; op < ops; ++op) window.ops.emplace_back("op " + std::to_string(op));
  for (std::uint32_t node = 0; node < nodes; ++node) {
    for (std::uint32_t op = 0; op < ops; ++op) {
      window.rows.push_back({NodeId{node}, op, static_cast<std::uint64_t>(length_ns / kMilli / 25),
                             about(length_ns / 2 / ops), about(length_ns / 100 / ops),
                             about(length_ns / 3 / ops)});
    }
  }
  std::ranges::shuffle(window.rows, random);
  return window;
}

TEST(Totals, KeepEveryRowToAMillionthOfTheWindowAndANodeInOnePiece) {
  const TotalsWindow window = busy_window(7 * kSecond, 100 * kSecond, 1500, 7);
  std::map<std::pair<NodeId, std::string>, OpTotals> kept;
  std::map<NodeId, const std::string*> piece_of;
  const std::vector<std::string> pieces = encode_totals(window);
  ASSERT_GT(pieces.size(), 1U);
  for (const std::string& piece : pieces) {
    const TotalsWindow read = decode_totals(piece);
    ASSERT_EQ(std::pair(read.from_ns, read.to_ns), std::pair(window.from_ns, window.to_ns));
    for (const OpTotals& row : read.rows) {
      kept[{row.node, std::string(read.ops.at(row.op).name())}] = row;
      ASSERT_EQ(piece_of.try_emplace(row.node, &piece).first->second, &piece);
    }
  }
  ASSERT_EQ(kept.size(), window.rows.size());
  for (const OpTotals& row : window.rows) {
    const OpTotals& read = kept.at({row.node, std::string(window.ops[row.op].name())});
    ASSERT_EQ(read.runs, row.runs);
    for (const auto time : {&OpTotals::work_ns, &OpTotals::off_cpu_ns, &OpTotals::wait_ns}) {
      ASSERT_LE(std::abs(read.*time - row.*time), 100 * kMicro);
    }
  }
}

TEST(Totals, OfTheReferenceNightTakeUnder30MB) {
  constexpr std::uint32_t kOps = 8;
  std::size_t bytes = 0;
  for (Nanos now_ns = 0; now_ns < 6 * 3600 * kSecond;) {
    const Nanos length_ns = totals_window_end_ns(now_ns, 4096ULL * kOps) - now_ns;
    // One host of the 128, each of which reports for itself.
    for (const std::string& piece : encode_totals(busy_window(now_ns, length_ns, 32, kOps))) {
      bytes += 128 * piece.size();
    }
    now_ns += length_ns;
  }
  EXPECT_LT(bytes, 30'000'000U);
}

TEST(Totals, OutOfRangeAreRefused) {
  EXPECT_THROW(encode_totals({0, 1, {}, {{}}}), std::invalid_argument);
  EXPECT_THROW(encode_totals({2, 1, {{}}, {{}}}), std::invalid_argument);
  EXPECT_THROW(encode_totals({0, 1, {{}}, {{.work_ns = -1}}}), std::invalid_argument);
}

TEST(Totals, DamagedBytesAreRefusedOrEncodeAgain) {
  const std::string good = encode_totals(busy_window(1, kSecond, 5, 3)).at(0);
  for (std::size_t size = 0; size < good.size(); ++size) {
    ASSERT_THROW(decode_totals(good.substr(0, size)), Malformed) << size;
  }
  int accepted = 0;
  for (std::size_t bit = 0; bit < 8 * good.size(); ++bit) {
    std::string bytes = good;
    bytes[bit / 8] ^= static_cast<char>(1 << bit % 8);
    try {
      accepted += static_cast<int>(encode_totals(decode_totals(bytes)).size());
    } catch (const Malformed&) {
      continue;
    }
  }
  EXPECT_GT(accepted, 100);
}

}  // namespace
}  // namespace lastin
