// Preloaded into a collector so that one machine can imitate a loss of power. Each sync of a file
// leaves a copy of it named FILE.synced, and disks.py puts those copies back.
#include <fcntl.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <string>

namespace {

int keep_copy(int fd) {
  const std::filesystem::path link = "/proc/self/fd/" + std::to_string(fd);
  if (!std::filesystem::is_regular_file(link)) {
    return 0;
  }
  const std::string path = std::filesystem::read_symlink(link);
  const int copy = open((path + ".partial").c_str(), O_WRONLY | O_CREAT | O_TRUNC, 0600);
  // Read through the caller's own descriptor: closing another would release its POSIX locks.
  off_t offset = 0;
  ssize_t sent = 1;
  while (sent > 0) {
    sent = sendfile(copy, fd, &offset, 1 << 24);
  }
  close(copy);
  return sent < 0 ? -1 : std::rename((path + ".partial").c_str(), (path + ".synced").c_str());
}

}  // namespace

extern "C" int fsync(int fd) { return keep_copy(fd); }
extern "C" int fdatasync(int fildes) { return keep_copy(fildes); }
