#include "store/collector/presence.h"

#include <gtest/gtest.h>

#include "store/log/socket_channel.h"

namespace lastin {
namespace {

TEST(Presence, ARunThatAPeerStillHasAConnectionOfIsNotDeserted) {
  Presence presence;
  const LocalTime before = SocketChannel::steady_now();
  for (const RunId run : {RunId{1}, RunId{2}}) presence.enter({run}, -1);
  const LocalTime after = SocketChannel::steady_now();
  // The peer's answer may be older than the end of all the run's processes.
  presence.note_connected_elsewhere(RunId{1}, before + kSecond);
  presence.note_connected_elsewhere(RunId{2}, after + 2 * kSecond);
  const auto deserted = presence.take_deserted(after + 60 * kSecond);
  EXPECT_TRUE(deserted.contains(RunId{1}));
  EXPECT_FALSE(deserted.contains(RunId{2}));
}

}  // namespace
}  // namespace lastin
