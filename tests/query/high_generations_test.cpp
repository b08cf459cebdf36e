// A barrier of the C API may begin at any generation.
#include <gtest/gtest.h>

#include "query/read/sweep.h"

namespace lastin::query {
namespace {

TEST(HighGenerations, AreSummedUpAndCanBeAskedFor) {
  const Generation first = parse_generation("18446744073709551500", "the first");
  const CutSteps log{.entries = {{EntryKind::dropped, first, 40, "for the test"}}};
  const Source source{.cut = std::make_shared<CutSteps>(log)};
  EXPECT_EQ(sum_span(source, {first, first + 40}, Detail::without_chains).steps.dropped, 40);
}

}  // namespace
}  // namespace lastin::query
