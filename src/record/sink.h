// Where a barrier's root hands over its finished records.
#pragma once

#include <string>
#include <vector>

#include "record/node_set.h"
#include "record/record.h"

namespace lastin {

inline constexpr std::size_t kDefaultBufferRecords = 65'536;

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
  bool operator==(const RunInfo&) const = default;
};

struct BarrierInfo {
  std::string name;
  NodeSet members;
  NodeId root{};
  Generation first{};
  bool operator==(const BarrierInfo&) const = default;
};

// Calls come from one thread at a time, on the application's path: none may block, throw or do I/O.
// After open(), append() and drop() cover a barrier's generations in order and without a gap.
class RecordSink {
 public:
  virtual ~RecordSink() = default;

  virtual void open(BarrierId barrier, const BarrierInfo& info) = 0;
  virtual void append(BarrierId barrier, Record record) = 0;
  // The generation triggered, but its record could not be completed.
  virtual void drop(BarrierId barrier, Generation generation, const std::string& reason) = 0;
  // No more generations will come. `failure` is empty after a clean end.
  virtual void close(BarrierId barrier, const std::string& failure) = 0;

  // For `lastin status`. Each call replaces the last, and an empty set clears it.
  virtual void waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) = 0;
  // The nodes that do not answer. Only node 0 reports this.
  virtual void silent(const NodeSet& nodes) = 0;
};

}  // namespace lastin
