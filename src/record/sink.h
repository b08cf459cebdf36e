// Where a barrier's root hands over its finished records.
#pragma once

#include <string>
#include <vector>

#include "base/node_set.h"
#include "record/columns.h"
#include "record/interim.h"
#include "record/record.h"
#include "record/silence.h"
#include "record/totals.h"

namespace lastin {

inline constexpr std::size_t kDefaultBufferRecords = 65'536;

// Begins the text of a close() or of a launcher's note if it is the profiler that failed, and not
// the application. Readers then call the run incomplete. It is stored, so it never changes.
inline constexpr std::string_view kRecordingStopped = "recording stopped";

// Ends the reason for dropping generations of which not even the calls are known, and the step in
// which that happened. It is stored too.
inline constexpr std::string_view kOverwritten =
    "its arrivals were overwritten before the agent could read them";

// The reason for steps whose numbers the program skipped. Logs of steps have it stored.
inline constexpr std::string_view kNotMarked =
    "the program did not mark it, or made no collective in it";

// Begins the name of each log of facts.
inline constexpr std::string_view kFactsLog = "(facts)";

// The log in which lastin 0.2 stored an MPI program's time steps. Readers call it `step`, and do
// not list it among the barriers. A later loop's has its number added, and is called `step2`.
inline constexpr std::string_view kStepsLog = "(steps)";
inline constexpr std::size_t kMostStepsLogs = 9;

// `index` counts the logs from 0.
inline std::string loop_name(std::string_view stem, std::size_t index) {
  return std::string(stem) + (index == 0 ? "" : std::to_string(index + 1));
}

// For a log of totals or facts. Not the hash of the name, which a program could give to a barrier.
inline BarrierId id_of_pieces(std::string_view log) { return BarrierId{~hash_name(log)}; }

struct HostInfo {
  std::string name;
  NodeSet nodes;
  bool operator==(const HostInfo&) const = default;
};

// The same on every node of a run.
struct RunInfo {
  RunId id{};
  std::string name;
  std::int64_t started_unix_ns = 0;
  std::uint32_t nodes = 0;
  std::vector<HostInfo> hosts;
  bool mpi = false;  // Its nodes are ranks.
  bool operator==(const RunInfo&) const = default;
};

struct BarrierInfo {
  std::string name;
  NodeSet members;
  NodeId root{};
  Generation first{};
  bool operator==(const BarrierInfo&) const = default;
};

// How far a log that is taken over from another process has got.
struct LogEnd {
  Generation generation{};            // The first that it lacks,
  std::optional<Nanos> triggered_ns;  // and the trigger before that one, if it has its record.
};

// Calls come from one thread at a time, on the application's path: none may block, throw or do I/O.
// After open(), append() and drop() cover a barrier's generations in order and without a gap.
class RecordSink {
 public:
  virtual ~RecordSink() = default;

  virtual void open(BarrierId barrier, const BarrierInfo& info) = 0;
  virtual void append(BarrierId barrier, Record record) = 0;
  // The same for many generations at once. It is cheapest with a thousand or more to a call.
  virtual void append(BarrierId barrier, RecordColumns columns) {
    const RecordColumns rows = std::move(columns);
    for (Record& record : rows.records(0, rows.size())) append(barrier, std::move(record));
  }
  // The generation triggered, but its record could not be completed.
  virtual void drop(BarrierId barrier, Generation generation, const std::string& reason) = 0;
  // The same for `count` in a row, which may be billions.
  virtual void drop_range(BarrierId barrier, Generation first, std::uint64_t count,
                          const std::string& reason) {
    for (std::uint64_t i = 0; i < count; ++i) drop(barrier, first + i, reason);
  }
  // The same, where its call and its times are known.
  virtual void drop_unfinished(BarrierId barrier, const Record& record, const std::string& reason) {
    drop(barrier, record.generation, reason);
  }
  // No more generations will come. `failure` is empty after a clean end. See kRecordingStopped.
  virtual void close(BarrierId barrier, const std::string& failure) = 0;

  // Of the whole run, not of a barrier. A sink that keeps no totals ignores them.
  virtual void add_totals(const TotalsWindow& /*window*/) {}
  // Only node 0 is given these, and only after some totals.
  virtual void add_interim(const InterimPiece& /*piece*/) {}
  // The next piece of a log of facts (record/facts.h). Only one node of a run writes those.
  virtual void add_facts(const std::string& /*log*/, const std::string& /*piece*/) {}

  // For `lastin status`. Each call replaces the last, and an empty set clears it.
  virtual void waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) = 0;
  // Only node 0 reports this.
  virtual void silent(const Silence& silence) = 0;
};

}  // namespace lastin
