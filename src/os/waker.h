// Lets any thread end another's poll().
#pragma once

#include <poll.h>
#include <sys/eventfd.h>

#include "os/fd.h"

namespace lastin {

class Waker {
 public:
  // It stays readable until clear().
  void wake() const { eventfd_write(fd_.get(), 1); }
  void clear() const {
    eventfd_t count = 0;
    eventfd_read(fd_.get(), &count);
  }
  [[nodiscard]] pollfd watch() const { return {fd_.get(), POLLIN, 0}; }

 private:
  Fd fd_{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot open an eventfd")};
};

}  // namespace lastin
