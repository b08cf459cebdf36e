#include "service/folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>
#include <iterator>

namespace lastin {

std::vector<std::string> StoreFolder::addresses() const {
  std::ifstream file(address_file());
  return {std::istream_iterator<std::string>(file), std::istream_iterator<std::string>()};
}

Fd lock_path(const std::filesystem::path& path, int operation) {
  Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || flock(file.get(), operation) != 0) return {};
  return file;
}

}  // namespace lastin
