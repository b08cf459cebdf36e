#include "net/small_file.h"

#include <fcntl.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "net/fd.h"

namespace lastin {

void put_file(const std::filesystem::path& path, std::string_view bytes, IfPresent if_present) {
  std::string draft = path.parent_path() / "draft-XXXXXX";
  const std::string what = "cannot write " + path.string();
  {
    const Fd file(checked(mkostemp(draft.data(), O_CLOEXEC), what.c_str()));
    while (!bytes.empty()) {
      bytes.remove_prefix(checked(write(file.get(), bytes.data(), bytes.size()), what.c_str()));
    }
  }
  if (if_present == IfPresent::replace) {
    std::filesystem::rename(draft, path);
    return;
  }
  if (link(draft.c_str(), path.c_str()) != 0 && errno != EEXIST) checked(-1, what.c_str());
  unlink(draft.c_str());
}

std::string get_file(const std::filesystem::path& path) {
  // Opening the folder makes NFS forget that the file was missing a moment ago.
  const Fd folder(open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  std::ostringstream bytes;
  bytes << std::ifstream(path, std::ios::binary).rdbuf();
  return std::move(bytes).str();
}

}  // namespace lastin
