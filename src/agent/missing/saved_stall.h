// What the first agent saves of a stall. That follows its latest look, until the job is ended as it
// stands: what a kill or its handlers then do to the ranks replaces nothing.
#pragma once

#include "record/job_stall.h"

namespace lastin::agent {

class SavedStall {
 public:
  enum class Stage : std::uint8_t {
    running,
    being_ended,  // A rank has just died, and the launcher may be about to end the others.
    finalized     // With no rank dead.
  };

  // `whole` has all ranks that are heard of, or is empty, and `heard` has some. A rank that goes
  // on must be missing from both at least once.
  void update(const JobStall& whole, const JobStall& heard, Stage stage);
  void lasted_until(Nanos time_ns) { saved_.seen_ns = saved_.empty() ? 0 : time_ns; }
  [[nodiscard]] const JobStall& get() const { return saved_; }

 private:
  JobStall saved_;
};

}  // namespace lastin::agent
