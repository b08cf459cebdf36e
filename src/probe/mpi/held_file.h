// A descriptor of the probe's in a program that may close all its files, and get the same number
// for another.
#pragma once

#include <sys/stat.h>

#include "os/above_standard.h"

namespace lastin::mpi {

// It has none if all zeros. One thread at a time.
class HeldFile {
 public:
  // In place of the one before.
  void hold(int file) {
    close();
    watch(above_standard(file));
  }
  // One of the program's, which must not be closed here.
  void watch(int file) {
    struct stat status {};
    if (fstat(file, &status) != 0) return;
    file_ = file;
    device_ = status.st_dev;
    inode_ = status.st_ino;
  }
  // -1 if there is none any more.
  [[nodiscard]] int get() const {
    struct stat status {};
    const bool same = file_ > 0 && fstat(file_, &status) == 0 && status.st_dev == device_ &&
                      status.st_ino == inode_;
    return same ? file_ : -1;
  }
  void close() {
    if (get() >= 0) ::close(file_);
    file_ = 0;
  }

 private:
  int file_ = 0;
  dev_t device_ = 0;
  ino_t inode_ = 0;
};

}  // namespace lastin::mpi
