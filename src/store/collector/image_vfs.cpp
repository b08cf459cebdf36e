#include "store/collector/image_vfs.h"

#include <fmt/format.h>
#include <sqlite3.h>

#include <bit>
#include <cstring>

namespace lastin {
namespace {

struct ImageFile {
  sqlite3_file base;
  ImageSource* source;
};

ImageSource& source_of(sqlite3_file* file) { return *reinterpret_cast<ImageFile*>(file)->source; }

int read_image(sqlite3_file* file, void* into, int count, sqlite3_int64 at) try {
  std::string bytes = source_of(file).image.read(at, count);
  const bool whole = std::ssize(bytes) == count;
  bytes.resize(count);
  std::memcpy(into, bytes.data(), bytes.size());
  return whole ? SQLITE_OK : SQLITE_IOERR_SHORT_READ;
} catch (const std::exception& failure) {
  source_of(file).failure = failure.what();
  return SQLITE_IOERR_READ;
}

// SQLite calls no others for a file that is immutable.
constexpr sqlite3_io_methods kImageMethods{
    .iVersion = 1,
    .xClose = [](sqlite3_file*) { return SQLITE_OK; },
    .xRead = read_image,
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          *size = static_cast<sqlite3_int64>(source_of(file).image.size_bytes());
          return SQLITE_OK;
        },
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_IMMUTABLE; }};

int open_image(sqlite3_vfs* /*vfs*/, const char* name, sqlite3_file* file, int flags, int* given) {
  file->pMethods = nullptr;
  if ((flags & SQLITE_OPEN_MAIN_DB) == 0) return SQLITE_CANTOPEN;
  *reinterpret_cast<ImageFile*>(file) = {
      {&kImageMethods}, std::bit_cast<ImageSource*>(sqlite3_uri_int64(name, "source", 0))};
  if (given != nullptr) *given = flags;
  return SQLITE_OK;
}

sqlite3_vfs image_vfs() {
  sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);
  vfs.zName = "lastin-image";
  vfs.szOsFile = sizeof(ImageFile);
  vfs.xOpen = open_image;
  vfs.xDelete = [](sqlite3_vfs*, const char*, int) { return SQLITE_IOERR_DELETE; };
  vfs.xAccess = [](sqlite3_vfs*, const char*, int, int* found) { return *found = 0, SQLITE_OK; };
  return vfs;
}

}  // namespace

std::string uri_of(ImageSource& source) {
  static sqlite3_vfs vfs = image_vfs();
  [[maybe_unused]] static const int registered = sqlite3_vfs_register(&vfs, 0);
  return fmt::format("file:/image?vfs={}&immutable=1&source={}", vfs.zName,
                     std::bit_cast<sqlite3_int64>(&source));
}

}  // namespace lastin
