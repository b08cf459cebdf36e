// One barrier's log as its writer holds it: the entries that may still have to be sent.
//
// An entry never changes once it is sealed, since it may have been sent. So when the buffer is
// full it is the newest generations that are dropped, as one range that stays unsealed, and grows,
// until there is room again.
#pragma once

#include <deque>

#include "record/batch_builder.h"
#include "store/log/log.h"

namespace lastin {

// Generations, over all of a writer's barriers. Time steps and totals are not counted.
struct Delivery {
  std::uint64_t saved = 0;
  std::uint64_t dropped = 0;
  std::uint64_t undelivered = 0;
};

// All that another outbox needs to go on with a log.
struct LogTail {
  Log log;
  Generation oldest{};  // Those before it are on two collectors.
  std::vector<Entry> entries;
  LogEnd end;
  bool closed = false;
  bool placed = true;  // Or else its replicas are a guess, of which no collector knows.
};

class Outbox {
 public:
  Outbox(Log log, std::size_t buffer_records, std::size_t batch_records = kBatchRecords);
  // With entries that an earlier writer of this log had sealed.
  Outbox(Log log, const std::vector<Entry>& entries);
  // Before any other call.
  void resume(const LogTail& tail);
  // It lists only the entries from there on.
  [[nodiscard]] LogTail tail(Generation from) const;

  // Generations that were skipped count as dropped, and those given twice are ignored. No chain
  // is left to go on in a dropped one.
  void append(Record record);
  // Takes the walked records out of `columns`. Throws std::invalid_argument as BatchBuilder does.
  void append(RecordColumns& columns);
  // For a log of totals or facts. While it has no room, pieces are left out. The latest is kept
  // until it has, or is closed, so that readers can tell what is missing before it.
  void append_totals(std::string piece);
  void drop(Generation first, std::uint64_t count, const std::string& reason);
  void close(const std::string& failure);
  // Drops what is not sealed and all that follows, and ends the log with this reason. It also puts
  // things right after any other call has thrown.
  void stop(const std::string& reason);
  // Makes entries of what has come so far.
  void seal();

  // Only while no collector has been told of the log.
  void move_to(const Replicas& replicas) { log_.replicas = replicas; }
  // Two collectors have the log up to here.
  void confirm(Generation end);
  // Forgets confirmed entries before `end`, and others too if they have become too many to keep.
  void release(Generation end);

  // Entries from the one that holds `from`, or else from the oldest, until the budget is used.
  [[nodiscard]] std::vector<Entry> entries(Generation from, std::size_t budget_bytes) const;
  [[nodiscard]] const Log& log() const { return log_; }
  [[nodiscard]] Generation oldest() const { return held_.empty() ? sealed_ : held_[0].first; }
  [[nodiscard]] Generation sealed() const { return sealed_; }
  // The entries before this are worth a delivery.
  [[nodiscard]] Generation due() const { return due_; }
  [[nodiscard]] bool closed() const { return closed_; }
  [[nodiscard]] bool settled() const { return confirmed_ && unconfirmed_weight_ == 0; }
  [[nodiscard]] bool is_known_to_store() const { return confirmed_; }
  // It holds no entry, and no generation that is yet to be sealed.
  [[nodiscard]] bool empty() const { return held_.empty() && sealed_ == next_ && !latest_piece_; }
  [[nodiscard]] bool crowded() const;
  void add_to(Delivery& delivery) const;

 private:
  [[nodiscard]] std::uint64_t weight_of(const RecordColumns& batch) const;
  [[nodiscard]] std::uint64_t room() const;
  [[nodiscard]] bool holds_most() const;
  [[nodiscard]] bool full() const { return room() == 0 || holds_most(); }
  bool admits(Generation first, std::uint64_t count);
  void push(Entry entry, std::uint64_t weight);
  void make_due();
  void seal_batch();
  void seal_dropped();
  void seal_piece();

  Log log_;
  std::size_t buffer_records_;
  std::uint64_t record_weight_;  // An ordinary row weighs 1, and an entry that is no batch as this.
  std::deque<Entry> held_;
  std::size_t confirmed_entries_ = 0;  // The first so many of held_.
  std::size_t confirmed_bytes_ = 0;
  std::deque<std::uint64_t> weights_;     // Of the unconfirmed entries,
  std::uint64_t unconfirmed_weight_ = 0;  // and their sum.
  std::size_t unconfirmed_bytes_ = 0;
  std::size_t waiting_bytes_ = 0;  // After `due_`.
  std::uint64_t waiting_weight_ = 0;
  Generation sealed_;
  std::optional<Nanos> triggered_ns_;  // Of the last that is sealed, unless that was dropped.
  Generation due_;
  Generation next_;
  Generation dropped_to_{};  // The end of the latest dropped range.
  BatchBuilder batch_;       // At most one of these two holds [sealed_, next_).
  std::optional<std::string> drop_reason_;
  std::optional<std::string> latest_piece_;
  std::optional<std::string> stopped_;
  bool overflowing_ = false;
  bool confirmed_ = false;  // Two collectors know of the log.
  bool closed_ = false;
  Delivery delivery_;
};

}  // namespace lastin
