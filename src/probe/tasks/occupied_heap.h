// Makes the calling thread's heap grow now, and leaves the room free for later allocations.
// Otherwise it grows page by page, each a system call and a fault on some op's path.
#pragma once

#include <string>
#include <vector>

namespace lastin {

class OccupiedHeap {
 public:
  explicit OccupiedHeap(std::size_t bytes) {
    // Pieces this small come from the heap, not from mappings of their own.
    constexpr std::size_t kPieceBytes = 8'000;
    std::vector<std::string> pieces(bytes / kPieceBytes, std::string(kPieceBytes, '\0'));
    if (!pieces.empty()) top_ = std::move(pieces.back());
  }

 private:
  std::string top_;  // The allocator gives back only what is free at the heap's top.
};

}  // namespace lastin
