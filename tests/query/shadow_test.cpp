#include "query/costs/shadow.h"

#include <gmock/gmock.h>

namespace lastin::query {
namespace {

// Node 1 needs 500 more than the 400 that is common. Node 0 runs another op meanwhile.
TEST(Shadows, OfANodeOutsideTheBarrierAreThoseOfAMember) {
  for (const bool is_member : {true, false}) {
    for (const double rivals_base_ns : {400, 600}) {
      const SliceLoads slice{.ops = {{4, 100}},
                             .generations = 100,
                             .charged = {{1, {{100, 100, 500}}, 0, is_member}},
                             .rivals = {{0, {{}}, rivals_base_ns}}};
      EXPECT_THAT(shadows_ns(slice), testing::ElementsAre(rivals_base_ns - 400));
    }
  }
}

// In one of 100 steps each, nodes 0 and 1 lose 300. Node 2 loses 299 off the path.
TEST(Shadows, OfAHiddenDelayFallWhereTheMarginWasSmall) {
  const NodeLoad tied{.node = 0, .ops = {{100, 1, 300}}, .led_ns = 1, .tied_ns = 299};
  const NodeLoad alone{.node = 1, .ops = {{100, 1, 300}}, .led_ns = 300};
  const SliceLoads slice{.ops = {{10, 100}},
                         .generations = 100,
                         .charged = {tied, alone},
                         .rivals = {{2, {{.runs = 100, .delays_ns = 299}}}}};
  EXPECT_THAT(shadows_ns(slice), testing::ElementsAre(299, 0));
}

TEST(Shadows, AreNotCastByDelaysForWhichTheRivalHadTime) {
  const SliceLoads slice{.ops = {{10, 100}, {1, 0}},
                         .generations = 100,
                         .charged = {{0, {{100, 1, 300}, {}}}},
                         .rivals = {{1, {{}, {.runs = 100, .delays_ns = 200}}}}};
  EXPECT_THAT(shadows_ns(slice), testing::ElementsAre(0));
}

// The rival waits out node 0's first op, and has 200 more to do elsewhere.
TEST(Shadows, AreNotShortenedByAChargeThatWasRoundedBelowZero) {
  const OpLoad waited_out{.runs = 100, .charged_ns = -1, .with_wait_ns = 10};
  const OpLoad rivals{.runs = 100, .offset_ns = 1, .with_wait_ns = 10};
  const SliceLoads slice{.ops = {{4, 100}, {4, 100}},
                         .generations = 100,
                         .charged = {{0, {waited_out, {100, 100, 500}}}},
                         .rivals = {{1, {rivals, {100}}, 200}}};
  EXPECT_THAT(shadows_ns(slice), testing::ElementsAre(200));
}

}  // namespace
}  // namespace lastin::query
