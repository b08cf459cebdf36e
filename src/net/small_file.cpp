#include "net/small_file.h"

#include <fcntl.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

namespace lastin {

void put_file(const std::filesystem::path& path, std::string_view bytes, IfPresent if_present) {
  std::string draft = path.parent_path() / "draft-XXXXXX";
  const std::string what = "cannot write " + path.string();
  write_all(Fd(checked(mkostemp(draft.data(), O_CLOEXEC), what.c_str())), bytes, what.c_str());
  if (if_present == IfPresent::replace) {
    std::filesystem::rename(draft, path);
    return;
  }
  if (link(draft.c_str(), path.c_str()) != 0 && errno != EEXIST) checked(-1, what.c_str());
  unlink(draft.c_str());
}

void write_all(const Fd& file, std::string_view bytes, const char* what) {
  while (!bytes.empty()) {
    bytes.remove_prefix(checked(write(file.get(), bytes.data(), bytes.size()), what));
  }
}

void sync_names(const std::filesystem::path& path) {
  for (auto dir = std::filesystem::canonical(path); dir != dir.root_path();) {
    dir = dir.parent_path();
    fsync(Fd(open(dir.c_str(), O_RDONLY | O_CLOEXEC)).get());
  }
}

std::string get_file(const std::filesystem::path& path) {
  // Opening the folder makes NFS forget that the file was missing a moment ago.
  const Fd folder(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  std::ostringstream bytes;
  bytes << std::ifstream(path, std::ios::binary).rdbuf();
  return std::move(bytes).str();
}

}  // namespace lastin
