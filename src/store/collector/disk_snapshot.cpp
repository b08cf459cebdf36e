#include "store/collector/disk_snapshot.h"

#include <fmt/format.h>

#include <utility>

namespace lastin {

void DiskSnapshot::read(const std::function<void(Disk&)>& look) {
  constexpr int kMostTries = 16;
  for (int tries = 0; tries < kMostTries; ++tries) {
    // Its cache is kept only if all in it is known to be good.
    std::unique_ptr<SqliteDisk> disk = std::move(disk_);
    const std::filesystem::path file = SqliteDisk::file_in(dir_);
    if (source_.image.advance(file)) disk.reset();
    std::exception_ptr thrown;
    try {
      if (!disk) disk = std::make_unique<SqliteDisk>(file, source_);
      look(*disk);
    } catch (const std::runtime_error&) {
      thrown = std::current_exception();
    }
    if (!source_.failure.empty()) throw DiskFailure(std::exchange(source_.failure, ""));
    if (!source_.image.has_held()) continue;
    if (thrown) std::rethrow_exception(thrown);
    disk_ = std::move(disk);
    return;
  }
  throw DiskFailure(fmt::format("{} changes faster than it can be read", dir_.string()));
}

}  // namespace lastin
