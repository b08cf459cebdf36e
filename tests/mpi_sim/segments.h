// Empty segments in private memory, of which only the pages that are written take room. A spill
// needs shared memory.
#pragma once

#include <sys/mman.h>

#include <new>

#include "timeline/format.h"

namespace lastin::mpi_sim {

class Segments {
 public:
  explicit Segments(std::size_t count, int sharing = MAP_PRIVATE)
      : bytes_(count * sizeof(timeline::Segment)),
        memory_(mmap(nullptr, bytes_, PROT_READ | PROT_WRITE,
                     sharing | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
    if (memory_ == MAP_FAILED) throw std::bad_alloc();
    madvise(memory_, bytes_, MADV_NOHUGEPAGE);
  }
  Segments(const Segments&) = delete;
  Segments& operator=(const Segments&) = delete;
  ~Segments() { munmap(memory_, bytes_); }

  timeline::Segment& operator[](std::size_t index) const {
    return static_cast<timeline::Segment*>(memory_)[index];
  }

 private:
  std::size_t bytes_;
  void* memory_;
};

}  // namespace lastin::mpi_sim
