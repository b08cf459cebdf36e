// The program's calls of lastin_step(), on their way to the first agent.
#pragma once

#include <map>

#include "agent/ranks.h"

namespace lastin::agent {

// The earliest mark of each step.
using StepMarks = std::map<Generation, RunTime>;

class StepMarkReader {
 public:
  // The marks of this host's ranks, for steps that are higher than any that it has given.
  StepMarks read(Ranks& ranks, const RunClock& clock);

 private:
  std::map<NodeId, std::uint64_t> positions_;
  std::optional<Generation> highest_;
};

void encode_marks(const StepMarks& marks, ByteWriter& out);
StepMarks decode_marks(ByteReader& in);

}  // namespace lastin::agent
