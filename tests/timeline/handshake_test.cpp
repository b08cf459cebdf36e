// What a rank makes of the words that its host's helpers have left on its socket.
#include "timeline/handshake.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace lastin::timeline {
namespace {

// The helpers say those words, none of which the rank reads, and close their end.
bool reads_as_good_order(std::initializer_list<char> words) {
  std::array<int, 2> ends{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  const auto [rank, helpers] = ends;
  for (const char word : words) {
    EXPECT_TRUE(word == kHandover
                    ? send_with_files(helpers, &word, 1, {STDERR_FILENO, -1, -1, -1}) == 1
                    : send_all(helpers, &word, 1));
  }
  close(helpers);
  const bool orderly = ended_in_good_order(rank);
  EXPECT_EQ(ended_in_good_order(rank), orderly);
  close(rank);
  return orderly;
}

TEST(Handshake, AnAgentsLastWordIsFoundBehindThoseThatCameAfterMpiInit) {
  EXPECT_TRUE(reads_as_good_order({0}));
  EXPECT_TRUE(reads_as_good_order({kServing, kServing, 0}));
  EXPECT_TRUE(reads_as_good_order({kHandover, kServing, 0}));
}

TEST(Handshake, AnAgentThatLeftNoSuchWordHasDied) {
  EXPECT_FALSE(reads_as_good_order({}));
  EXPECT_FALSE(reads_as_good_order({kHandover}));
  EXPECT_FALSE(reads_as_good_order({kHandover, kServing}));
  EXPECT_FALSE(reads_as_good_order({kHandover, kServing, kGivenUp}));
}

}  // namespace
}  // namespace lastin::timeline
