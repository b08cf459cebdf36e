// A real collector, and a caller that is not as it should be.
#include <gtest/gtest.h>

#include <thread>

#include "net/address.h"
#include "store/log/socket_channel.h"
#include "store/reader/poll.h"
#include "store/reader/store.h"
#include "support/built_files.h"

namespace lastin {
namespace {

TEST(Daemon, ACallerOfAnotherProtocolVersionIsToldThisOnes) {
  const std::filesystem::path dir =
      testing::TempDir() + "lastin-daemon-" + std::to_string(getpid());
  std::optional<std::string> reply;
  {
    const Recording store({dir}, built_file("lastin"));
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

TEST(Daemon, OneThatARunCannotReachDoesNotCallItAbandoned) {
  const std::filesystem::path dir =
      testing::TempDir() + "lastin-daemon-" + std::to_string(getpid());
  const RunInfo live{RunId{1}, "live"};
  const RunInfo dead{RunId{2}, "dead"};
  {
    const Recording store({dir}, built_file("lastin"));
    const auto connect = [&](const RunInfo& run, NodeId node, std::size_t collectors) {
      auto channel = std::make_unique<SocketChannel>(store.collectors(), store.key());
      Poll(*channel, Write{{{run}}, {}, Heartbeat{run.id, node}}, all_slots(collectors))
          .hear_from([](Slot /*slot*/) { return true; }, 60 * kSecond);
      return channel;
    };
    const auto writer = connect(live, NodeId{0}, 2);
    for (const RunInfo& run : {live, dead}) connect(run, kLauncher, kReplicas);
    const auto reader = open_store({dir});
    const auto has_note = [&](const char* run) { return reader->find_run(run).note.has_value(); };
    for (int left = 600; left > 0 && !has_note("dead"); --left)
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
    EXPECT_TRUE(has_note("dead"));
    // A note from the last collector would have spread by now.
    std::this_thread::sleep_for(std::chrono::seconds(2));
    EXPECT_FALSE(has_note("live"));
  }
  std::filesystem::remove_all(dir);
}

}  // namespace
}  // namespace lastin
