// Finds the latest arrivals of one communicator's generations, a block of them at a time.
//
// This host's members are compared directly, a column each. The result is merged with the rows of
// the agents below, whose times are intervals.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "agent/reduce/rows.h"
#include "agent/timelines/ranks.h"

namespace lastin::agent {

// One member's entries that are not reduced yet.
class Column {
 public:
  using Work = timeline::Arrivals::Work;

  explicit Column(Rank& rank) : rank_(&rank) {}

  [[nodiscard]] Rank& rank() const { return *rank_; }
  [[nodiscard]] std::uint64_t first() const { return first_; }
  [[nodiscard]] std::uint64_t end() const { return first_ + size_; }
  // Those of the next generations.
  void add(const timeline::Arrivals& arrivals);
  // False if it has been reduced already.
  bool take_back_last() {
    latest_ticks_ = 0;
    return size_ > 0 && size_-- > 0;
  }
  // It may lie beyond end().
  void drop_before(std::uint64_t generation);

  // Its end and its latest entry, in whose generation the member may wait for hours.
  void save(ByteWriter& out) const;
  void restore(ByteReader& in);

  // From first() on.
  [[nodiscard]] const std::uint64_t* ticks() const { return ticks_.data(); }
  [[nodiscard]] Work work(std::size_t row) const { return work_[row]; }

  // So many ticks can be read beyond end().
  static constexpr std::size_t kPadding = 3;

 private:
  Rank* rank_;
  std::uint64_t first_ = 0;
  std::size_t size_ = 0;
  std::vector<std::uint64_t> ticks_;  // These two never shrink, which spares filling them again.
  std::vector<Work> work_;
  std::uint64_t latest_ticks_ = 0;  // Of the entry before end(), or zero.
  Work latest_work_{};
};

class Reduction {
 public:
  // Rows may come before this.
  void begin(const Group& group, Ranks& ranks);
  [[nodiscard]] const Group* group() const { return group_; }
  // For a member on this host. The reference stays valid.
  Column& column(NodeId rank);
  std::span<Column> columns() { return columns_; }
  void add(NodeId child, Rows rows) { children_[child].append(std::move(rows)); }
  // For the next rows that advance() gives. The first reason stands.
  void explain_jump(std::string_view reason) {
    if (jump_reason_.empty()) jump_reason_ = reason;
  }
  // Forgets the older half of what each member and child is ahead by.
  void shed();
  // Forgets all that is held. With `end`, no generation before that is awaited any more.
  void abandon(std::optional<std::uint64_t> end);

  // Does the part of advance() that needs only this host.
  void reduce_columns(const RunClock& clock, Nanos tie_ns);
  // The generations that all members here and below have entered since the last call, if any.
  std::optional<Rows> advance(const RunClock& clock, const Placement& placement, Nanos tie_ns);
  // Takes the memory of that empty vector, unless it has some.
  void offer(std::vector<Row>& spare) {
    if (local_.rows.capacity() == 0) local_.rows.swap(spare);
  }
  // The first that advance() has not returned.
  [[nodiscard]] std::uint64_t open() const { return open_; }
  // How many generations the furthest member here has entered.
  [[nodiscard]] std::uint64_t entered_here() const;
  // And how many all of them have.
  [[nodiscard]] std::uint64_t entered_by_all_here() const;
  // Who has not entered the open one: members here, and children with any below them.
  [[nodiscard]] NodeSet missing_here() const;
  [[nodiscard]] std::vector<NodeId> awaited_children() const;
  // The most generations that any member or child is ahead.
  [[nodiscard]] std::uint64_t backlog() const;

 private:
  void add_ties(Row& row, std::size_t last, std::size_t at, const RunClock& clock,
                std::uint64_t tie_ticks);
  void sum_waits(Row& row, std::size_t at, std::uint64_t latest, const RunClock& clock) const;
  Rows merge(std::uint64_t first, std::uint64_t end, const Placement& placement, Nanos tie_ns);

  const Group* group_ = nullptr;
  std::vector<Column> columns_;
  Rows local_;
  std::map<NodeId, Rows> children_;
  std::uint64_t open_ = 0;
  std::string jump_reason_;
  RunTime previous_ = kNobody;       // The last merged row's time,
  RunTime previous_here_ = kNobody;  // and that of this host's last.
};

}  // namespace lastin::agent
