// Gathers what a producer hands over into one batch, of a size that is quick to encode and to read.
#pragma once

#include "record/columns.h"

namespace lastin {

// A reader decodes a whole batch for one generation, and the writer encodes one without a pause.
// Both numbers divide the size of a summary's block.
inline constexpr std::size_t kBatchRecords = 256;  // Walked ones.
inline constexpr std::size_t kBatchRows = 8192;

class BatchBuilder {
 public:
  explicit BatchBuilder(std::size_t most_records = kBatchRecords) : most_records_(most_records) {}

  // What is added follows what is held, and comes only while the batch is not full().
  void add(Record record);
  // Takes rows from `begin` on, no further than `end`, and gives where it stopped. It moves their
  // walked records. Throws std::invalid_argument if `from` breaks the rules of RecordColumns.
  std::size_t add(RecordColumns& from, std::size_t begin, std::size_t end);

  [[nodiscard]] bool full() const;
  [[nodiscard]] const RecordColumns& columns() const { return batch_; }
  void clear();

 private:
  void add_rows(const RecordColumns& from, std::size_t begin, std::size_t end);
  std::uint32_t own_place(const RecordColumns& from, std::size_t theirs);

  std::size_t most_records_;
  RecordColumns batch_;
  std::size_t links_ = 0;
  bool broken_off_ = false;  // The next row does not start when the last one ended.
  // By a producer's index, which tends to mean the same place in its next hand-over.
  struct KnownPlace {
    std::uint32_t own = 0;
    bool checked = false;  // Against the hand-over under way.
  };
  std::vector<KnownPlace> known_;
  std::size_t next_tie_ = 0;  // Of the hand-over under way.
};

}  // namespace lastin
