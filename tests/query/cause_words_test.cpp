// A cause's sentence, held against the rest of its record.
#include <gmock/gmock.h>

#include "query/commands/why/explain.h"

namespace lastin::query {
namespace {

using testing::HasSubstr;

Record with_long_write() {
  const Label write("write");
  return {
      .generation = Generation{5},
      .duration_ns = 44 * kMilli,
      .cause = Cause{.op = write, .duration_ns = 44 * kMilli, .typical_ns = 5 * kMilli, .link = 0},
      .chains = {{.links = {{.op = write, .duration_ns = 90 * kMilli}}}}};
}

std::string cause_words(const Record& record) {
  return explain({.run = std::make_shared<RunInfo>()}, {.state = State::saved, .record = record})
      .cause;
}

TEST(CauseWords, GiveAnOpTheLengthThatItsChainHas) {
  EXPECT_THAT(cause_words(with_long_write()),
              HasSubstr("write took 90.0 ms, of which 39.0 ms delayed this generation. It began "
                        "during an earlier generation."));
}

TEST(CauseWords, ClearNoNodeThatHasAPartOfItsOwn) {
  Record record = with_long_write();
  record.other_causes = {*record.cause};
  record.cause->scope = CauseScope::all;
  EXPECT_THAT(cause_words(record), HasSubstr("no node is charged for that part"));
}

TEST(CauseWords, ASleepInACallOfMpiIoIsNoPause) {
  Record record = with_long_write();
  record.cause = {.kind = CauseKind::relay,
                  .op = Label("MPI_File_open in main"),
                  .duration_ns = 40 * kMilli,
                  .state = ThreadState::blocked};
  EXPECT_THAT(cause_words(record), HasSubstr("The cause is file I/O on"));
  record.cause->state = ThreadState::stopped;
  EXPECT_THAT(cause_words(record), testing::Not(HasSubstr("file I/O")));
}

}  // namespace
}  // namespace lastin::query
