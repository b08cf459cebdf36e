// What an agent tells the first one about a step that some of its ranks have marked and ended.
#pragma once

#include "agent/reduce/rows.h"
#include "record/facts.h"

namespace lastin::agent {

// What a rank's first step tells about the ranks that count with it.
struct MarkersKey {
  std::uint64_t build = 0;
  NodeSet among;  // As in Markers.
  // Parts of a split world that meet in each step may still have a counter each. For a rank of
  // such a part, this is a hash of how it numbers its first generations. Otherwise it is zero.
  std::uint64_t numbering = 0;

  [[nodiscard]] bool counts_with(const MarkersKey& other) const {
    return build == other.build && among == other.among &&
           (numbering == other.numbering || numbering == 0 || other.numbering == 0);
  }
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
  // Only in a first step that no wider communicator covers than the rank's part of the world: a
  // hash for each rank of another part that it exchanged messages with, in that step and in the
  // next. Both have the same one if they take those steps alike.
  std::vector<std::uint64_t> halos;
  bool meets_others =
      false;               // Likewise: its part has met other ranks in a collective now and then.
  bool after_gap = false;  // Some of these ranks' marks before it were lost.
  // One of these ranks died in it. It holds back the steps that end both at the number which it
  // would have marked next, or a higher one, and after its last call: it may just mark seldom.
  struct Death {
    Generation unreached{};
    Nanos last_call_ns = 0;
  };
  std::optional<Death> death;
  bool next_unentered = false;  // One died before it had entered the generation that holds the end.

  // Takes in other ranks' report of the same step.
  void merge(MarkReport other);
};

using MarkReports = std::map<MarkersKey, std::map<Generation, MarkReport>>;

struct HostMarks {
  MarkReports reports;
  RunTime until;  // With these, the host has reported all steps that were complete by then.
};

// Merges it with the report of the same step, if there is one.
void add_report(std::map<Generation, MarkReport>& reports, MarkReport report);

void encode_reports(const MarkReports& reports, ByteWriter& out);
MarkReports decode_reports(ByteReader& in, const Placement& placement, OpKinds& kinds);

}  // namespace lastin::agent
