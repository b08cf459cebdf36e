// What an agent tells the first one about a step that some of its ranks have marked and ended.
#pragma once

#include "agent/reduce/rows.h"
#include "record/facts.h"

namespace lastin::agent {

// Ranks count their steps together if they agree in this.
struct MarkersKey {
  std::uint64_t build = 0;
  NodeSet among;  // As in Markers.
  auto operator<=>(const MarkersKey&) const = default;
};

struct MarkReport {
  static constexpr Generation kNoNext{kHighestStep + 1};

  // Of the rank that ended it last. It has no barrier if no communicator covers it, or if this
  // agent does not know the numbers of that one's generations.
  MarkedStep step;
  std::uint64_t communicator = 0;
  Generation next = kNoNext;  // The number that ended it.
  NodeSet ranks;
  Row row;  // That rank's mark, as an arrival.

  // Takes in other ranks' report of the same step.
  void merge(MarkReport other);
};

using MarkReports = std::map<MarkersKey, std::map<Generation, MarkReport>>;

// Merges it with the report of the same step, if there is one.
void add_report(std::map<Generation, MarkReport>& reports, MarkReport report);

void encode_reports(const MarkReports& reports, ByteWriter& out);
MarkReports decode_reports(ByteReader& in, const Placement& placement, OpKinds& kinds);

}  // namespace lastin::agent
