// A real collector, and a caller that is not as it should be.
#include <gtest/gtest.h>

#include <thread>

#include "net/address.h"
#include "store/log/socket_channel.h"
#include "store/reader/poll.h"
#include "store/reader/store.h"

namespace lastin {
namespace {

TEST(Daemon, ACallerOfAnotherProtocolVersionIsToldThisOnes) {
  const std::filesystem::path dir =
      testing::TempDir() + "lastin-daemon-" + std::to_string(getpid());
  std::optional<std::string> reply;
  {
    const Recording store({dir}, LASTIN_PROGRAM);
    SocketChannel channel(store.collectors(), store.key());
    Poll poll(channel, List{}, all_slots(1));
    ASSERT_TRUE(poll.within(60 * kSecond, [&] { return poll.voters()[0].reply.has_value(); }));

    Stream stream = Stream::connect(resolve(store.collectors()[0]), store.key(), kMaxRequestBytes);
    stream.send(std::string(1, kProtocolVersion + 1));
    while (!(reply = stream.pump())) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  EXPECT_EQ(reply->at(0), kProtocolVersion);
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace lastin
