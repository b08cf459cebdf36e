#include <gmock/gmock.h>

#include "query/commands/profile/profile.h"

namespace lastin::query {
namespace {

TEST(ProfileText, SaysWhereItCutsAHostsRanks) {
  Json row{{"host", "n1"}, {"nodes", "0,2,4,6,8,10,12,14,16,18,20"}};
  for (const char* field : {"work_ns", "off_cpu_ns", "wait_ns", "path_ns", "last"}) row[field] = 0;
  EXPECT_THAT(profile_text({row}, By::host, "rank"), testing::HasSubstr("0,2,4,6,8,10,12,14,..."));
}

}  // namespace
}  // namespace lastin::query
