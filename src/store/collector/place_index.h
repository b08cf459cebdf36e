// Where each row's value lies in an AppendDisk's file. A long run has many rows, whose keys differ
// only in their ends, so they are kept packed as the file's own indexes are.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace lastin {

class PlaceIndex {
 public:
  struct Place {
    std::uint64_t at = 0;
    std::uint64_t size = 0;
  };

  // Throws Malformed, also for a place that reaches past `limit`.
  static PlaceIndex decode(std::string_view bytes, std::uint64_t limit);
  [[nodiscard]] std::string encode() const;

  [[nodiscard]] std::optional<Place> find(std::string_view key) const;
  [[nodiscard]] std::optional<std::pair<std::string, Place>> last_before(
      std::string_view end) const;
  [[nodiscard]] std::map<std::string, Place> range(std::string_view from,
                                                   std::string_view end) const;
  // With no place, it erases the key.
  void set(std::string_view key, std::optional<Place> place);

 private:
  struct Chunk {
    std::string bytes;
    std::size_t rows = 0;
  };
  using Chunks = std::map<std::string, Chunk, std::less<>>;  // By the first key. None is empty.
  class Packer;

  // The one in which that key belongs, unless there is none at all.
  [[nodiscard]] Chunks::const_iterator chunk_of(std::string_view key) const;

  Chunks chunks_;
};

}  // namespace lastin
