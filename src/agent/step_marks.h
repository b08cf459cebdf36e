// The program's calls of lastin_step(): their way to the first agent, and where they cut steps.
//
// They go there by themselves, with their times. Those of a barrier's members also ride on its
// rows, which tell between which two generations they were made.
#pragma once

#include <map>
#include <set>

#include "agent/reduce/rows.h"
#include "agent/timelines/ranks.h"
#include "steps/mark_order.h"
#include "steps/step_builder.h"

namespace lastin::agent {

// The earliest mark of each step.
using StepMarks = std::map<Generation, RunTime>;
// By the barrier's generation.
using EntryMarks = std::map<Generation, EntryMark>;

struct NewMarks {
  StepMarks marks;
  NodeSet ranks;  // That made them.
};

class StepMarkReader {
 public:
  // The marks of this host's ranks, for steps that are higher than any that it has given. Each
  // rank's own go into its marks().
  NewMarks read(Ranks& ranks, const RunClock& clock);

 private:
  struct Marker {
    std::uint64_t position = 0;
    MarkOrder order;
  };

  std::map<NodeId, Marker> markers_;
  std::optional<Generation> highest_;  // But for leaps.
};

void encode_marks(const NewMarks& made, ByteWriter& out);
NewMarks decode_marks(ByteReader& in);

// All hosts' marks that no generation has followed yet.
class PendingMarks {
 public:
  // Leaves out those that come after a higher one.
  void add(const StepMarks& more);
  // When a leap was made that is still on trial. No step may be cut from then on.
  [[nodiscard]] std::optional<Nanos> unsure_from_ns() const;
  void settle() { apply(order_.settle()); }

  StepMarks marks;
  std::set<Generation> strays;

 private:
  void apply(const MarkOrder::Verdict& verdict);
  void merge(Generation step, RunTime time);

  MarkOrder order_;
  RunTime leapt_;
};

// Uses the marks up. `entered` is null if no member of the barrier makes any, and then their times
// must do.
StepBuilder::Cut cut_at_marks(PendingMarks& pending, EntryMarks* entered, std::size_t members);

}  // namespace lastin::agent
