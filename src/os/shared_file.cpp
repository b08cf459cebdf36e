#include "os/shared_file.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>

namespace lastin {
namespace {

// Touching a file beyond its end kills a process, so nobody may shorten it.
constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

}  // namespace

Fd create_shared_file(const std::string& name, std::size_t bytes) {
  // Going beyond this limit would raise a signal.
  rlimit file_bytes{};
  getrlimit(RLIMIT_FSIZE, &file_bytes);
  if (file_bytes.rlim_cur < bytes) return {};

  Fd file(memfd_create(name.c_str(), MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (fchmod(file.get(), S_IRUSR | S_IWUSR) != 0 ||
      ftruncate(file.get(), static_cast<off_t>(bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, kSeals) != 0) {
    return {};
  }
  return file;
}

Fd open_shared_file(const std::string& path, const std::string& name) {
  std::error_code ignored;
  if (std::filesystem::read_symlink(path, ignored) != "/memfd:" + name + " (deleted)") return {};
  return Fd(open(path.c_str(), O_RDWR | O_CLOEXEC));
}

void* map_shared_file(const Fd& file, std::size_t bytes) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || std::cmp_not_equal(status.st_size, bytes) ||
      (fcntl(file.get(), F_GET_SEALS) & kSeals) != kSeals) {
    return nullptr;
  }
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  return memory == MAP_FAILED ? nullptr : memory;
}

}  // namespace lastin
