#include "base/helper_thread.h"

#include <gtest/gtest.h>

#include <array>

#include "os/fd.h"
#include "os/own_stack.h"

namespace lastin {
namespace {

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
[[gnu::used]] thread_local std::array<char, std::size_t{1} << 20> threads_own_data;

TEST(HelperThread, HasItsStatedStackBeyondThreadLocalData) {
  constexpr std::size_t kStatedBytes = std::size_t{256} << 10;
  std::size_t free_bytes = 0;
  HelperThread(
      [&] {
        free_bytes = static_cast<const char*>(__builtin_frame_address(0)) - own_stack().data();
      },
      kStatedBytes)
      .join();
  EXPECT_GT(free_bytes, kStatedBytes - 16'384);
  // The C library may reuse an earlier thread's stack of up to four times the size.
  EXPECT_LT(free_bytes, 4 * with_thread_local_data(kStatedBytes));
}

TEST(Fd, LeavesAClosedStandardDescriptorFree) {
  const Fd kept(dup(STDIN_FILENO));
  close(STDIN_FILENO);
  const Fd file(open("/dev/null", O_RDONLY | O_CLOEXEC));
  EXPECT_EQ(dup(kept.get()), STDIN_FILENO);
  EXPECT_GT(file.get(), STDERR_FILENO);
  EXPECT_EQ(fcntl(file.get(), F_GETFD), FD_CLOEXEC);
}

}  // namespace
}  // namespace lastin
