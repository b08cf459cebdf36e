#include "store/collector/read_watch.h"

#include <sqlite3.h>
#include <unistd.h>

namespace lastin {
namespace {

thread_local const std::function<void()>* watching = nullptr;

ssize_t watched_pread(int file, void* data, size_t size, off_t at) noexcept {
  const ssize_t count = pread(file, data, size, at);
  if (count >= 0 && watching != nullptr) (*watching)();
  return count;
}

}  // namespace

void ReadWatch::install() {
  sqlite3_vfs* const vfs = sqlite3_vfs_find(nullptr);
  // A build of SQLite uses one of the two.
  for (const char* name : {"pread", "pread64"}) {
    vfs->xSetSystemCall(vfs, name, reinterpret_cast<sqlite3_syscall_ptr>(&watched_pread));
  }
}

ReadWatch::ReadWatch(std::function<void()> on_read) : on_read_(std::move(on_read)) {
  watching = &on_read_;
}

ReadWatch::~ReadWatch() { watching = nullptr; }

}  // namespace lastin
