#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "os/fd.h"

namespace lastin {
namespace {

constexpr int kFilesOpen = 64;

// With every number in use, /proc/self/fd cannot be opened.
[[noreturn]] void close_with_no_number_to_spare() {
  const rlimit few{kFilesOpen, kFilesOpen};
  setrlimit(RLIMIT_NOFILE, &few);
  while (dup(STDERR_FILENO) >= 0) continue;
  close_all_but({40, -1, 3, 41, 1, 40, kFilesOpen - 1});
  for (int fd = 0; fd < kFilesOpen; ++fd) {
    const bool kept = fd <= 3 || fd == 40 || fd == 41 || fd == kFilesOpen - 1;
    if ((fcntl(fd, F_GETFD) >= 0) != kept) _exit(1);
  }
  _exit(0);
}

TEST(CloseAllBut, KeepsJustThoseWithoutListingTheRest) {
  EXPECT_EXIT(close_with_no_number_to_spare(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace lastin
