// When one host's interim totals (record/interim.h) are taken, sent and erased. It has no timer:
// all is done in the first turn after it is due. Hosts' windows mostly agree, so they read their
// ranks in the same burst, which holds up the job only once.
#pragma once

#include <deque>
#include <set>

#include "record/interim.h"
#include "record/totals.h"

namespace lastin::agent {

class InterimSender {
 public:
  // With the way to the store, ranks' sums are then at most 5 s old, and their ops' a minute.
  static constexpr Nanos kSumsEveryNs = 3 * kSecond;
  static constexpr Nanos kOpsEveryNs = 15 * kSumsEveryNs;
  // Pairs of a rank and an op. A job with more takes its snapshots less often, at the same cost.
  static constexpr std::uint64_t kMostRowsAtThatPace = 1U << 19;

  InterimSender(NodeId first_rank, std::uint32_t all_ranks)
      : first_rank_(first_rank), all_ranks_(all_ranks) {}

  // A window has begun, and the whole run has had so many `rows` in the last.
  void begin(Nanos from_ns, std::uint64_t rows);
  // Then the same, for one that a predecessor began.
  void resume(Nanos from_ns, std::uint64_t rows);

  [[nodiscard]] bool wants_sums(Nanos now_ns) const { return now_ns >= sums_due_ns_; }
  [[nodiscard]] bool wants_ops(Nanos now_ns) const { return now_ns >= ops_due_ns_; }
  // Of the open window so far. Rows come by rank.
  void add_sums(TotalsWindow window);
  void add_ops(TotalsWindow window);

  // What is to be sent now, after the pieces of any window that has ended.
  std::vector<InterimPiece> take(Nanos now_ns);

 private:
  struct Waiting {
    Nanos due_ns = 0;
    InterimPiece piece;
  };

  [[nodiscard]] Nanos next_after(Nanos now_ns, Nanos every_ns) const;

  NodeId first_rank_;
  std::uint32_t all_ranks_;
  Nanos origin_ns_ = 0;
  Nanos ops_every_ns_ = kOpsEveryNs;
  Nanos sums_due_ns_ = kSumsEveryNs;
  Nanos ops_due_ns_ = kOpsEveryNs;
  InterimKind next_ops_ = InterimKind::even_ops;
  std::vector<InterimPiece> ready_;
  std::deque<Waiting> waiting_;
  std::set<std::uint64_t> used_slots_;
};

}  // namespace lastin::agent
