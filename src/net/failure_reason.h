// Why a run failed. Each node knows a part, and the parts add up: all ops that threw, all nodes
// that were killed, and all that could not be reached when a time limit ran out.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "arrival/layout.h"
#include "record/silence.h"

namespace lastin {

// A reason as users get it.
struct Failure {
  NodeSet nodes;  // Those that are known to have failed. A broken link names none.
  std::string text;

  [[nodiscard]] const std::string& sentence() const { return text; }
};

class FailureReason {
 public:
  FailureReason() = default;
  // `how` completes "node 5 ...".
  FailureReason(const NodeSet& nodes, std::string_view how);
  FailureReason(NodeId node, std::string_view how)
      : FailureReason(NodeSet::of_range(node, node), how) {}
  FailureReason(Silence silence, Nanos timeout_ns)
      : silence_(std::move(silence)), timeout_ns_(timeout_ns) {}

  // The same, as one that ends the profiling of a program, which may well go on.
  [[nodiscard]] FailureReason of_profiling() const;

  // Whether the first part that became known is such a one.
  [[nodiscard]] bool ends_only_profiling() const { return only_profiling_; }
  // False if it held nothing new.
  bool add(const FailureReason& other);
  [[nodiscard]] bool empty() const { return failed_.empty() && timeout_ns_ == 0; }
  // The time limit that ran out, or zero.
  [[nodiscard]] Nanos timeout_ns() const { return timeout_ns_; }
  [[nodiscard]] Failure explain(const Layout& layout) const;

  void encode(ByteWriter& out) const;
  static FailureReason decode(ByteReader& in);
  bool operator==(const FailureReason&) const = default;

 private:
  struct Account {
    std::string how;
    NodeSet nodes;
    bool operator==(const Account&) const = default;
  };

  // Without `own_words`, those of the program are left out.
  [[nodiscard]] Failure explain(const Layout& layout, bool own_words) const;

  NodeSet failed_;
  std::vector<Account> accounts_;  // The first few, in the order in which they became known.
  Silence silence_;
  Nanos timeout_ns_ = 0;
  bool only_profiling_ = false;
};

}  // namespace lastin
