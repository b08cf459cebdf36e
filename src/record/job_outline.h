// What one host knows of an MPI job outside its steps, for `profile --job`. Each piece of the log
// is complete up to its time, and any may be missing or come twice.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "base/label.h"

namespace lastin {

inline constexpr std::string_view kOutlineLog = "(facts) outline";

// Times are since the run's start, which lies inside MPI_Init.
struct JobOutline {
  struct Work {
    NodeId rank{};
    Label op;
    Nanos from_ns = 0;
    Nanos to_ns = 0;

    [[nodiscard]] Nanos length_ns() const { return to_ns - from_ns; }
    bool operator==(const Work&) const = default;
  };

  Nanos born_ns = 0;   // Of the host's first rank.
  Work before_init;    // Of the rank that called MPI_Init last.
  Nanos began_ns = 0;  // When the last rank left it.
  Nanos until_ns = 0;
  bool ended = false;
  // Each run of an op that was the longest so far, or has been the longest since. So wherever a
  // reader puts the first and the last step, the longest before and the longest after are here.
  std::vector<Work> longest;
  bool operator==(const JobOutline&) const = default;
};

// Leaves only those that belong in `longest`, in the order of their ends.
void keep_longest(std::vector<JobOutline::Work>& runs);

std::string encode_job_outline(const JobOutline& outline);
// Safe on any bytes: throws Malformed.
JobOutline decode_job_outline(std::string_view piece);

}  // namespace lastin
