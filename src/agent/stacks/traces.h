// The samples that were taken during one run of an op, as stacks with names.
#pragma once

#include "agent/stacks/slow_file.h"
#include "agent/timelines/ranks.h"
#include "record/record.h"

namespace lastin::agent {

// A stack as a user wants it: the library function that the program called, if any, and then the
// program's own frames.
struct Trace {
  // The program's functions, outermost first, each with the line that called it.
  using Calls = std::vector<std::pair<std::string_view, int>>;

  std::vector<timeline::SourcePlace> places;
  std::size_t first_own = 0;
  std::size_t team_frames = 0;  // Own ones that OpenMP called, if it did.
  bool waits_for_team = false;
  bool waits_for_thread = false;  // As in a join, or on a lock.
  bool in_handler = false;        // Of a signal, and not in a call of MPI's that this has made.
  timeline::Sample::Kind kind{};
  Nanos weight_ns = 0;
  Nanos into_run_ns = 0;
  Nanos sampled_ns = 0;  // Of a sleep, from its first sample to its last.
  bool past_usual = false;
  bool on_time = false;  // The run was not overdue yet.

  [[nodiscard]] const std::string& function() const { return places[first_own].function; }
  [[nodiscard]] Calls calls() const;
};

// Empty for null.
std::vector<Label> stack_of(const Trace* trace);

class Samples {
 public:
  // Of a call, if `work` is one.
  Samples(Rank& rank, std::uint16_t lane, const Stretch& work, Nanos typical_ns, HostView& host,
          const RunClock& clock, bool is_call = false);

  [[nodiscard]] bool any(timeline::Sample::Kind kind) const;
  // Whether the run was sampled as overdue so far into it, or sooner.
  [[nodiscard]] bool overdue_by(Nanos into_run_ns) const;
  // All are in the order of time. These are the latest of those taken while it was overdue,
  std::vector<Trace> traces(bool workers);
  // these one for each of its longest sleeps, with the weight of all that sleep's samples,
  std::vector<Trace> sleeps();
  // these all that found the lane's own thread running,
  std::vector<Trace> running_traces();
  // and these the evenly spaced ones, or none if there are fewer than `least`.
  std::vector<Trace> on_time_traces(std::size_t least);
  // Of the lane's own thread.
  std::optional<Trace> latest();
  // The last, if that and an earlier first one both found the thread in a signal's handler.
  std::optional<Trace> lasting_handler();
  [[nodiscard]] std::vector<FileSample> files() const;

 private:
  struct Taken {
    const timeline::SampleRing* ring = nullptr;
    std::uint64_t position = 0;
    timeline::Sample::Header header{};
    Nanos weight_ns = 0;  // The time that it stands for.
    Nanos into_run_ns = 0;
    Nanos sampled_ns = 0;
  };

  void add_trace(const Taken& one, std::vector<Trace>& traces);
  Trace trace_of(const Taken& one);
  bool add_python(const Taken& one, Trace& trace) const;

  Rank& rank_;
  HostView& host_;
  Nanos typical_ns_;
  std::vector<Taken> taken_;
};

}  // namespace lastin::agent
