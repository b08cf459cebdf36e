// What the first agent saves of a stall. That follows its latest look, until the job is ended as it
// stands: what a kill or its handlers then do to the ranks replaces nothing.
#pragma once

#include "record/job_stall.h"

namespace lastin::agent {

class SavedStall {
 public:
  // `whole` has all ranks that are heard of, or is empty, and `unusual` has some. A rank that goes
  // on must be missing from both at least once. `finalized`: the job is ending with no rank dead.
  void update(const JobStall& whole, const JobStall& unusual, bool finalized);
  [[nodiscard]] const JobStall& get() const { return saved_; }

 private:
  JobStall saved_;
};

}  // namespace lastin::agent
