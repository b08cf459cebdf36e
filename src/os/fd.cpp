#include "os/fd.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdlib>

namespace lastin {

// Not with close_range, which came with Linux 5.9, nor with opendir, which allocates.
void close_all_but(std::initializer_list<int> kept) {
  const Fd folder(open("/proc/self/fd", O_RDONLY | O_DIRECTORY));
  alignas(dirent64) std::array<char, 4'096> entries{};
  for (long size = 0;
       (size = syscall(SYS_getdents64, folder.get(), &entries, sizeof entries)) > 0;) {
    for (long place = 0; place < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[place]);
      const auto fd = static_cast<int>(std::strtol(entry->d_name, nullptr, 10));
      if (fd > STDERR_FILENO && fd != folder.get() && std::ranges::count(kept, fd) == 0) close(fd);
      place += entry->d_reclen;
    }
  }
}

}  // namespace lastin
