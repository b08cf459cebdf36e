// The latest arrivals of consecutive generations, among some of a communicator's members.
#pragma once

#include <vector>

#include "agent/placement.h"
#include "agent/run_clock.h"
#include "agent/timelines/op_kinds.h"

namespace lastin::agent {

// An arrival that may have been the last.
struct Contender {
  RunTime time;
  Nanos error_ns = 0;
  NodeId rank{};
  std::uint16_t lane = 0;
  // Then `rank` is an agent, any member in whose subtree may have been last, and by `time`.
  bool subtree = false;
};

inline constexpr RunTime kNobody{-(Nanos{1} << 57)};

// A delay of a millisecond is promised a name, and may be measured as a little less.
inline constexpr Nanos kNamedDelayNs = 900 * kMicro;

// Only in a generation this long are all members' waits summed, which bounds what that costs.
inline constexpr Nanos kWaitsSummedNs = kMilli;

struct Row {
  static constexpr std::uint32_t kAnyDelayUs = ~0U;  // It cannot be told whether there was one.

  Contender last;                  // The best estimate.
  RunTime runner_up = kNobody;     // The latest that was ruled out.
  const OpKind* op = nullptr;      // That `last` arrived from,
  Nanos op_ns = 0;                 // and its length.
  std::uint32_t ties = 0;          // How many of Rows::ties are this row's.
  std::uint32_t delay_us = 0;      // The longest that ended in it (host_delays.h).
  const SiteName* call = nullptr;  // As the lowest member here made it. It does not travel.
  // Summed over the members, as for Record::mean_wait_ns. It is no integer, so as never to
  // overflow.
  double waits_ns = 0;
  // They came from different code, as components do, so their waits say nothing of each other.
  bool mixed_calls = false;
  // The largest error of the rows that were merged into it here. It does not travel.
  float vaguest_ns = 0;
};

struct Rows {
  std::uint64_t first = 0;  // A jump means that the generations between are lost.
  std::vector<Row> rows;
  std::vector<Contender> ties;
  std::string jump_reason;  // If it is known here.

  [[nodiscard]] std::uint64_t end() const { return first + rows.size(); }
  // Throws Malformed if `more` begins before end().
  void append(Rows more);
  void drop_before(std::uint64_t generation);

  // As many as suit one message. Returns the generation after them.
  std::uint64_t encode_some(ByteWriter& out) const;
  static Rows decode(ByteReader& in, const Placement& placement, OpKinds& kinds);
};

}  // namespace lastin::agent
