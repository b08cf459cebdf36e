#include "record/job_outline.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace lastin {
namespace {

std::vector<Nanos> longest_among(const std::vector<Nanos>& lengths_ns) {
  std::vector<JobOutline::Work> runs;
  for (Nanos at_ns = 0; const Nanos length_ns : lengths_ns) {
    runs.push_back({.from_ns = at_ns, .to_ns = at_ns + length_ns});
    at_ns += length_ns;
  }
  keep_longest(runs);
  std::vector<Nanos> kept_ns(runs.size());
  std::ranges::transform(runs, kept_ns.begin(), &JobOutline::Work::length_ns);
  return kept_ns;
}

TEST(JobOutline, KeepsTheLongestBeforeAndAfterAnyTime) {
  EXPECT_EQ(longest_among({3, 2, 5, 4, 9, 1, 6, 7, 2, 4}), (std::vector<Nanos>{3, 5, 9, 7, 4}));
}

TEST(JobOutline, KeepsBothEndsOfARunWhoseOpsGrow) {
  std::vector<Nanos> lengths_ns;
  for (Nanos length_ns = 10; length_ns < 10'000; ++length_ns) lengths_ns.push_back(length_ns);
  lengths_ns.push_back(5);
  const std::vector<Nanos> kept_ns = longest_among(lengths_ns);
  EXPECT_LT(kept_ns.size(), 100U);
  EXPECT_EQ(kept_ns.front(), 10);
  EXPECT_EQ(kept_ns.back(), 5);
}

TEST(JobOutline, IsReadBackWholeOrRefused) {
  const JobOutline outline{
      -9, {NodeId{3}, {}, -8, -2}, 4, 90, true, {{NodeId{1}, Label("a", "b.c:1"), 5, 7}}};
  const std::string piece = encode_job_outline(outline);
  EXPECT_TRUE(decode_job_outline(piece) == outline);
  EXPECT_THROW(decode_job_outline(piece.substr(0, piece.size() - 1)), Malformed);
}

}  // namespace
}  // namespace lastin
