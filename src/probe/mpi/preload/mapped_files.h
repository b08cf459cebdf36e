// What the kernel tells of the files that this process has mapped. It takes no lock of the
// loader's.
#pragma once

#include <link.h>

#include <cstdint>
#include <cstdlib>

namespace lastin::mpi {

// The file that is mapped at an address. It takes a few hundred microseconds to find.
class MappedFile {
 public:
  explicit MappedFile(std::uintptr_t address);
  ~MappedFile() { std::free(line_); }
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;

  // Null if there is none. It holds in any working folder, and follows a file that is replaced.
  [[nodiscard]] const char* path() const { return path_; }
  // Where the file's first byte lies, or 0 if that is not mapped.
  [[nodiscard]] std::uintptr_t begin() const { return begin_; }

 private:
  char* line_ = nullptr;
  const char* path_ = nullptr;
  std::uintptr_t begin_ = 0;
};

// As dl_iterate_phdr would describe the object that holds `address`, or null if none is found. Any
// thread may ask, and what it returns is never freed. It is slow only the first time for an object.
const dl_phdr_info* mapped_object_holding(std::uintptr_t address);

}  // namespace lastin::mpi
