#include "arrival/missing_arrivals.h"

#include <gtest/gtest.h>

#include <array>

#include "support/fake_post.h"

namespace lastin {
namespace {

NodeSet ranks(std::uint32_t first, std::uint32_t last) {
  return NodeSet::of_range(NodeId{first}, NodeId{last});
}

// Node 0 serves ranks 0-7, and its child, node 8, serves ranks 8-15.
class TwoHosts : public testing::Test {
 protected:
  static NodeSet below(NodeId node) { return ranks(raw(node), 15); }

  std::string root_says(std::uint64_t open, const NodeSet& silent = {}) {
    while (!sorting_.letters.empty()) {
      const Sorting::Letter letter = sorting_.take();
      ByteReader in = letter.body();
      in.fixed<BarrierId>();
      root_.on_report(letter.from, in);
    }
    const auto missing = root_.review(Generation{open}, {}, std::array{NodeId{8}}, silent);
    return missing ? missing->to_string() : "the same";
  }

  Sorting sorting_;
  FakePost root_post_{NodeId{0}, sorting_};
  FakePost child_post_{NodeId{8}, sorting_};
  MissingArrivals root_{BarrierId{1}, std::nullopt, below, root_post_};
  MissingArrivals child_{BarrierId{1}, NodeId{0}, below, child_post_};
};

TEST_F(TwoHosts, NothingIsSentUntilSomeMemberHasArrived) {
  child_.review(Generation{5}, ranks(8, 15), {}, {});
  EXPECT_TRUE(sorting_.letters.empty());
  EXPECT_EQ(root_says(5), "8-15");

  child_.review(Generation{5}, ranks(11, 11), {}, {});
  EXPECT_EQ(root_says(5), "11");
  child_.review(Generation{5}, ranks(11, 11), {}, {});
  EXPECT_TRUE(sorting_.letters.empty());
  EXPECT_EQ(root_says(5), "the same");
}

TEST_F(TwoHosts, AReportCountsOnlyForItsGenerationAndWhileItsSenderIsHeard) {
  child_.review(Generation{5}, ranks(11, 11), {}, {});
  EXPECT_EQ(root_says(5, ranks(8, 8)), "8");
  EXPECT_EQ(root_says(5, ranks(8, 99)), "8-15");
  EXPECT_EQ(root_says(5), "11");
  EXPECT_EQ(root_says(6), "8-15");
}

}  // namespace
}  // namespace lastin
