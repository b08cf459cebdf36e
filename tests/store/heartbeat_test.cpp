#include <gtest/gtest.h>

#include "store/collector/append_disk.h"
#include "store/collector/collector.h"
#include "store/log/job_folder.h"

namespace lastin {
namespace {

TEST(Heartbeats, EveryWriterIsHeardHoweverManyThereAre) {
  constexpr std::uint32_t kWriters = 66'000;
  const JobFolder folder{testing::TempDir() + "lastin-heartbeats-" + std::to_string(getpid())};
  folder.make({});
  AppendDisk disk(folder.disk(Slot{0}), Disk::Access::write);
  Collector collector(disk, {kFormatVersion, Slot{0}, kReplicas, "host"}, {}, {});
  std::vector<Request> requests;
  requests.reserve(kWriters + 1);
  for (std::uint32_t node = 0; node < kWriters; ++node)
    requests.emplace_back(Write{.heartbeat = Heartbeat{RunId{1}, NodeId{node}}});
  requests.emplace_back(Inspect{});
  EXPECT_EQ(collector.serve(requests, {}).back().heartbeats.size(), kWriters);
  std::filesystem::remove_all(folder.dir);
}

}  // namespace
}  // namespace lastin
