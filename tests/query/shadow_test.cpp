#include "query/shadow.h"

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

}  // namespace
}  // namespace lastin::query
