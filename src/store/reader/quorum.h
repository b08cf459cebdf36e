// What a log's replicas have said, and what follows from it. This is the rule for "saved" and for
// "pending" on the reader's side.
#pragma once

#include <set>

#include "store/log/protocol.h"
#include "store/reader/reader.h"

namespace lastin {

class Quorum {
 public:
  explicit Quorum(Log log) : log_(std::move(log)) {}

  // Takes a reply that was asked for after the reader's call began, with its slice of the log if
  // it has one. A later reply from the same collector replaces this one.
  void add(const Reply& reply, const Slice* slice);

  [[nodiscard]] const Log& log() const { return log_; }
  // The furthest that two replicas, which count together, have been seen to reach.
  [[nodiscard]] const std::optional<Extent>& final() const { return final_; }
  [[nodiscard]] Generation final_end() const { return final_ ? final_->end : log_.info.first; }
  // When the call began, nothing from here on was saved: two replicas that are sure lacked it.
  [[nodiscard]] std::optional<Generation> ceiling() const;
  // Whether the run is over, and a disk that may be old lacks what another has.
  [[nodiscard]] bool has_lone_entries() const;
  // The furthest that any replica has been seen to reach.
  [[nodiscard]] Generation top() const;

  struct Copy {
    CollectorState state;
    std::optional<Extent> extent;  // Nothing if it lacks the log.
    bool sure = false;
    std::optional<Extent> elsewhere;  // As in Reply.
    std::optional<Nanos> silent_ns;
  };
  // The furthest first.
  [[nodiscard]] const std::vector<Copy>& copies() const { return copies_; }
  [[nodiscard]] Generation end_of(const Copy& copy) const {
    return copy.extent ? copy.extent->end : log_.info.first;
  }

  // Whether more may be saved than final() shows.
  [[nodiscard]] bool in_doubt() const;
  // Without the text of the doubt.
  [[nodiscard]] Progress progress() const;

 private:
  Log log_;
  std::vector<Copy> copies_;
  std::optional<Extent> final_;
  std::optional<Generation> ceiling_;
  RunFacts run_;
};

}  // namespace lastin
