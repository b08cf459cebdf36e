#include "agent/stacks/real_path.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>

#include "os/fd.h"
#include "record/record.h"

namespace lastin::agent {

std::string real_path(const std::string& path) {
  constexpr std::uint64_t kOnlyCached = 0x20;  // RESOLVE_CACHED, which the archive's headers lack.
  const open_how how{.flags = O_PATH | O_CLOEXEC, .resolve = kOnlyCached | RESOLVE_NO_MAGICLINKS};
  // Any mount or rename on the host can make one try fail.
  constexpr int kTries = 8;
  Fd file;
  for (int left = kTries; left > 0 && !file; --left)
    file = Fd(static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  std::error_code error;
  const std::string real =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file.get()), error);
  // There, a path of the rank's would lead to the agent's own file.
  return error || real.size() > kMaxNameBytes || real.starts_with("/proc/") ? path : real;
}

}  // namespace lastin::agent
