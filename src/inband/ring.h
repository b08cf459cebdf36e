// A node's recent ops, in fixed memory. The oldest entry makes way for the newest. An op only goes
// into a short log in the hot heap, so that its end touches no page of the ring.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "record/path_summary.h"

namespace lastin {

struct Kind;
struct RingEntry;

// An overdue op that kept one of several workers from an op in the queue.
struct Hog {
  KindId kind{};
  Nanos cost_ns = 0;    // How much sooner that op would have begun,
  Nanos queued_ns = 0;  // and how long it queued in all.
  // If it handed that worker over at last, and earlier ops have been put down to it: its excess.
  Nanos charged_ns = 0;
};

// The unusual parts of a wait. Those of a crossed barrier's way up are kept apart, since they are
// no part of that same barrier's later records.
struct WaitStalls {
  Stalls up;
  Stalls rest;
  // These two only in a ring.
  std::optional<Hog> hog;
  // If the op's late precondition only moved it back in a queue that was full either way: its link
  // for the op that had the worker next, which that lateness did not hold up.
  std::shared_ptr<const RingEntry> as_holder;
};

// What released an op.
struct Release {
  DelayedBy by = DelayedBy::start;
  OpRef from;           // The next link. Across a barrier, the arrival that was ready last.
  BarrierId barrier{};  // These two only if `by` is `barrier`.
  Generation generation{};
  std::shared_ptr<const WaitStalls> stalls;  // Mostly null.
};

struct RingEntry {
  static constexpr Nanos kUnknown = -1;

  OpId id{};
  const Kind* kind = nullptr;
  Nanos duration_ns = 0;
  Nanos typical_ns = kUnknown;
  Nanos wait_ns = 0;
  bool unusual = false;
  std::uint8_t far_walks = 0;  // Of barriers whose walks had crossed several others to get here.
  std::uint32_t arrived = 0;   // The generations whose walks may start here.
  Release release;
  KeptSummary summary;  // Up to and including this op.
};

// An op as it is logged. It becomes an entry when the log is full, or the ring is read.
struct LoggedOp {
  const Kind* kind = nullptr;
  Nanos duration_ns = 0;
  Nanos wait_ns = 0;
  Nanos typical_ns = RingEntry::kUnknown;
  bool unusual = false;
  std::uint32_t arrived = 0;
  Release release;
  PathSummary summary;

  // Sets all but the id, and lets go of what it shares.
  void move_to(RingEntry& entry);
};

class Ring {
 public:
  // `capacity` is a power of two. Arrivals stay for a quarter as many arrivals more, so that a
  // flood of short ops cannot take a chain's first link away before the walk comes.
  explicit Ring(std::size_t capacity) : capacity_(capacity) {}

  void occupy_memory();
  // The newest op. The caller sets all but `arrived`.
  LoggedOp& add() {
    if (logged_ == log_.size()) catch_up();
    if (entries_.size() < capacity_ || arrivals_.capacity() < arrival_room_) make_room();
    ++count_;
    return log_[logged_++];
  }
  [[nodiscard]] const LoggedOp* next() const { return log_.data() + logged_; }
  // So many more generations' walks may start at that op, or fewer.
  void count_arrival(OpId id, int change);
  // This node has arrived at that many more generations that have yet to trigger, or fewer. Each
  // one's arrival stays until then, and for as long again.
  void count_open(std::int64_t change) {
    open_ += change;
    while (2 * open_ >= static_cast<std::int64_t>(arrival_room_)) arrival_room_ *= 2;
  }
  // Null once it has made way.
  RingEntry* find(OpId id);
  [[nodiscard]] OpId newest() const { return OpId{count_}; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }

 private:
  [[nodiscard]] std::size_t index_of(OpId id) const { return (raw(id) - 1) & (capacity_ - 1); }
  void make_room();
  // It does not allocate, since the application's messages can lead to a look at the ring.
  void catch_up();
  void keep_arrival(RingEntry& entry);

  std::size_t capacity_;
  std::uint64_t count_ = 0;
  std::size_t logged_ = 0;
  HotVector<LoggedOp> log_ = HotVector<LoggedOp>(kMaxHotBlockBytes / sizeof(LoggedOp));
  std::vector<RingEntry> entries_;
  std::vector<RingEntry> arrivals_;  // A ring too, ascending from `oldest_arrival_`.
  std::size_t oldest_arrival_ = 0;
  std::int64_t open_ = 0;
  std::size_t arrival_room_ = capacity_ / 4 + 1;
};

}  // namespace lastin
