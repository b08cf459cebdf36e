// When each op of a simulated workload truly ran, and what the workload file makes it wait for.
#pragma once

#include <optional>
#include <vector>

#include "replay/driver.h"

namespace lastin::oracle {

struct Run : OpRun {
  std::uint32_t node = 0;
  [[nodiscard]] Nanos length_ns() const { return end_ns - begin_ns; }
};

class History {
 public:
  explicit History(const Workload& workload);

  // Different nodes' runs may be added concurrently.
  void add(std::uint32_t node, const OpRun& run);
  // Call once, between the last add() and the first question.
  void seal();

  // These two give null if there was no such run.
  [[nodiscard]] const Run* find(std::uint32_t node, std::uint32_t op, std::uint64_t step) const;
  [[nodiscard]] const Run* find(NodeId node, OpId id) const;
  // Null for a member that never arrived.
  [[nodiscard]] const Run* arrival(std::uint32_t barrier, std::uint64_t generation,
                                   std::uint32_t node) const;
  // Latest first.
  [[nodiscard]] std::vector<const Run*> arrivals(std::uint32_t barrier,
                                                 std::uint64_t generation) const;
  // The runs that `run` waits for directly, on any node, its own previous run included.
  [[nodiscard]] std::vector<const Run*> inputs(const Run& run) const;

 private:
  struct OfNode {
    std::vector<std::vector<Run>> by_op;
    std::vector<std::pair<std::uint32_t, std::uint64_t>> begun;  // Op and step.
    std::vector<const Run*> ended;
  };

  const Workload& workload_;
  std::vector<OfNode> nodes_;
};

}  // namespace lastin::oracle
