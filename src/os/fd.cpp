#include "os/fd.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstdlib>

#include "base/folder_names.h"

// Older headers lack it. It has this number on every architecture that lastin runs on.
#ifndef SYS_close_range
#define SYS_close_range 436  // NOLINT(*-macro-usage,readability-identifier-naming)
#endif

namespace lastin {
namespace {

// False before Linux 5.9.
bool close_gaps_between(std::initializer_list<int> kept) {
  constexpr unsigned kPastAll = ~0U;
  for (unsigned from = STDERR_FILENO + 1;;) {
    unsigned next = kPastAll;
    for (const int fd : kept) {
      if (fd >= static_cast<int>(from)) next = std::min<unsigned>(next, fd);
    }
    if (next > from && syscall(SYS_close_range, from, next - 1, 0) != 0) return false;
    if (next == kPastAll) return true;
    from = next + 1;
  }
}

}  // namespace

// Listing /proc/self/fd is the last resort. It makes an inode for each descriptor, and each node
// inherits the sockets of all later ones (journal/crowded-hosts.md). opendir would allocate.
void close_all_but(std::initializer_list<int> kept) {
  if (close_gaps_between(kept)) return;
  const Fd folder(open("/proc/self/fd", O_RDONLY | O_DIRECTORY));
  for_each_name(folder.get(), [&](const char* name) {
    const auto fd = static_cast<int>(std::strtol(name, nullptr, 10));
    if (fd > STDERR_FILENO && fd != folder.get() && std::ranges::count(kept, fd) == 0) close(fd);
  });
}

}  // namespace lastin
