// A file of /proc that is opened once and read often. Each opening takes the lowest free descriptor
// for a moment, which the program may be about to fill, as by close(1) and dup().
#pragma once

#include <sys/types.h>

namespace lastin::watch {

// Whether the process can spare a descriptor with this number for good.
bool leaves_enough_descriptors(int file);

// Closed if all zeros. It is for one thread at a time, and is no point of cancellation.
class KeptFile {
 public:
  // Gives `use(descriptor)`, or does nothing if it cannot be opened. The file is opened anew if the
  // program has closed it, and is not kept if the process is short of descriptors.
  void with(const char* path, auto use) {
    if (!is_open() && !open(path)) return;
    use(file_);
    if (!leaves_enough_descriptors(file_)) close();
  }
  void close();

 private:
  [[nodiscard]] bool is_open() const;
  bool open(const char* path);

  int file_ = 0;
  dev_t device_ = 0;
  ino_t inode_ = 0;
};

}  // namespace lastin::watch
