#include "query/shadow.h"

#include <gmock/gmock.h>

namespace lastin::query {
namespace {

// Node 1 needs 500 more than the 400 that all have to do.
TEST(Shadows, OfANodeOutsideTheBarrierAreThoseOfAMember) {
  for (const bool is_member : {true, false}) {
    for (const double rivals_base_ns : {400, 600}) {
      const std::array<NodeLoad, 2> loads{
          {{.base_ns = rivals_base_ns}, {400, 500, 500, 500, 100, 100, is_member}}};
      EXPECT_THAT(shadows_ns(loads), testing::ElementsAre(0, rivals_base_ns - 400));
    }
  }
}

}  // namespace
}  // namespace lastin::query
