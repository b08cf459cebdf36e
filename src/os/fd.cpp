#include "os/fd.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdlib>

#include "base/folder_names.h"

namespace lastin {

// Not with close_range, which came with Linux 5.9, nor with opendir, which allocates.
void close_all_but(std::initializer_list<int> kept) {
  const Fd folder(open("/proc/self/fd", O_RDONLY | O_DIRECTORY));
  for_each_name(folder.get(), [&](const char* name) {
    const auto fd = static_cast<int>(std::strtol(name, nullptr, 10));
    if (fd > STDERR_FILENO && fd != folder.get() && std::ranges::count(kept, fd) == 0) close(fd);
  });
}

}  // namespace lastin
