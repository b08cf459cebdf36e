// The program's calls of lastin_step(): their way to the first agent, and where they cut steps.
//
// They go there by themselves, with their times. Those of a barrier's members also ride on its
// rows, which tell between which two generations they were made.
#pragma once

#include <map>

#include "agent/ranks.h"
#include "agent/rows.h"
#include "cause/step_builder.h"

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
  std::map<NodeId, std::uint64_t> positions_;
  std::optional<Generation> highest_;
};

void encode_marks(const NewMarks& made, ByteWriter& out);
NewMarks decode_marks(ByteReader& in);

// Leaves out those that come after a higher one.
void merge_marks(const StepMarks& more, StepMarks& marks);

// Uses the marks up. `entered` is null if no member of the barrier makes any, and then their times
// must do.
StepBuilder::Cut cut_at_marks(StepMarks& marks, EntryMarks* entered, std::size_t members);

}  // namespace lastin::agent
