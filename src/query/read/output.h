// Gathers small pieces of a long answer into writes of a useful size.
#pragma once

#include <fmt/format.h>

#include "query/read/source.h"

namespace lastin::query {

class Output {
 public:
  explicit Output(const Write& write) : write_(write) {}

  // Append whole lines to it, so that a write never ends inside one.
  fmt::memory_buffer& buffer() {
    if (buffer_.size() >= kPieceBytes) flush();
    return buffer_;
  }
  void flush() {
    if (buffer_.size() > 0) write_({buffer_.data(), buffer_.size()});
    buffer_.clear();
  }

 private:
  static constexpr std::size_t kPieceBytes = 60'000;

  const Write& write_;
  fmt::memory_buffer buffer_;
};

}  // namespace lastin::query
