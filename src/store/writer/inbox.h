// What the application has handed over and the shipper's thread has not yet taken. It is bounded:
// if that thread falls behind, a barrier's newest generations become one dropped range.
#pragma once

#include <map>
#include <variant>

#include "store/writer/writer.h"

namespace lastin {

class Inbox {
 public:
  explicit Inbox(std::size_t most_records) : most_records_(most_records) {}

  void open(BarrierId barrier, const BarrierInfo& info) { calls_.emplace_back(barrier, info); }
  void append(BarrierId barrier, Record&& record);
  void append_columns(BarrierId barrier, RecordColumns&& columns);
  void drop(BarrierId barrier, Generation first, std::uint64_t count, const std::string& reason);
  void close(BarrierId barrier, const std::string& failure) {
    calls_.emplace_back(barrier, failure);
  }
  // Past their own bound they are left out, as readers can tell.
  void add_totals(TotalsWindow&& window);
  void add_interim(const InterimPiece& piece) { interim_[piece.slot] = piece.bytes; }
  void add_facts(const std::string& log, const std::string& piece);
  void waiting_for(const Waiting& waiting) { waiting_[waiting.barrier] = waiting; }
  void silent(const Silence& silence) { silent_ = silence; }

  // In records. Ordinary rows count by the memory that they take.
  [[nodiscard]] std::size_t size() const { return calls_.size() + in_columns_; }
  // Keeps its memory, so that the application seldom allocates.
  void empty_into(Writer& writer);

 private:
  struct Dropped {
    Generation first{};
    std::uint64_t count = 0;
    std::string reason;
  };
  // The text is that of close().
  using Call =
      std::pair<BarrierId, std::variant<Record, RecordColumns, Dropped, BarrierInfo, std::string>>;

  bool overflows(BarrierId barrier, Generation first, std::uint64_t count = 1);

  std::size_t most_records_;
  std::vector<Call> calls_;
  std::size_t in_columns_ = 0;
  // What the writer has had copies of. The producer frees them with its next columns: another
  // thread would take the lock of its heap hundreds of times in the middle of its turn.
  std::vector<RecordColumns> spent_;
  std::map<BarrierId, std::size_t> overflow_;  // Where in calls_ a barrier's dropped range is.
  std::vector<TotalsWindow> totals_;
  std::size_t totals_rows_ = 0;
  std::map<std::uint64_t, std::string> interim_;            // By slot.
  std::vector<std::pair<std::string, std::string>> facts_;  // Each log's name, and a piece.
  std::size_t facts_bytes_ = 0;
  std::map<BarrierId, Waiting> waiting_;
  std::optional<Silence> silent_;
};

}  // namespace lastin
