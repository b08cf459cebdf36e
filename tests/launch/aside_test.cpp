#include "job/launch/aside.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <array>

#include "os/fd.h"

namespace lastin {
namespace {

constexpr Patience kAmple{std::chrono::seconds(60), std::chrono::seconds(60)};

TEST(WorkAside, GivesTheResultWhateverItHolds) {
  for (const std::string& result : {std::string(), std::string(100'000, '\n')}) {
    EXPECT_EQ(work_aside("/", kAmple, [&] { return result; }), result);
  }
}

TEST(WorkAside, GivesNothingForWorkThatDies) {
  EXPECT_FALSE(work_aside("/", kAmple, []() -> std::string { _exit(0); }));
}

TEST(WorkAside, LateWorkIsLeftBehindWithNoneOfTheCallersFiles) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Fd output(ends[0]);
  const Patience brief{kAmple.for_answer, std::chrono::seconds(0)};
  EXPECT_FALSE(work_aside("/", brief, [] { return sleep(5), std::string(); }));
  close(ends[1]);
  pollfd closed{output.get(), POLLIN, 0};
  EXPECT_EQ(poll(&closed, 1, 0), 1);
}

}  // namespace
}  // namespace lastin
