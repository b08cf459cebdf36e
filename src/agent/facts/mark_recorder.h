// On the first agent: merges all hosts' reports of marked steps, and saves each step once all ranks
// that count with it have ended it. A step that no communicator covers becomes a generation of a
// barrier whose arrivals are the marks, so that it is walked like any other.
#pragma once

#include "agent/facts/mark_report.h"
#include "agent/reduce/barriers.h"
#include "agent/roll_call.h"
#include "agent/sent_log.h"

namespace lastin::agent {

class MarkRecorder {
 public:
  // It goes on where its predecessors stopped, so that no step is saved twice.
  MarkRecorder(Post& post, FactRecorder& sink, const RunClock& clock, OpKinds& kinds,
               Placement& placement, Barriers& barriers, Walker& walker,
               const Inheritance& inheritance);

  // Once, before the timelines are read: walks again what a predecessor's writer had not sealed.
  void restore();
  // On each agent, in each turn.
  void report(HostMarks marks);
  void on_reports(ByteReader& in);
  RollCall& roll_call() { return roll_call_; }
  // Call it in each turn. This host's ranks may have `ended`.
  void advance(RunTime now, bool ended);
  // At the end. The steps that are not complete are lost.
  void flush();
  [[nodiscard]] bool idle() const;

 private:
  using MarkTimes = std::map<Generation, Nanos>;
  struct Counter {
    MarkersKey key;
    RunTime last_heard;
    NodeSet ranks;    // That have marked a step,
    NodeSet awaited;  // and those of them that are expected to go on.
    std::optional<Markers> told;
    std::map<Generation, MarkReport> open;
    std::optional<MarkReport> latest;  // That is complete.
    std::vector<MarkedStep> unsent;
    RunTime send_due;
    std::uint64_t pieces = 0;               // How many were sent,
    std::deque<std::string> latest_pieces;  // and those that the writer may not have sealed yet.
    std::vector<std::pair<NodeSet, Generation>>
        gaps;                               // Ranks whose marks before that step were lost.
    NodeSet unheard;                        // The agents that were last asked for it.
    std::vector<MarkReport::Death> deaths;  // From the reports of the steps so far.
    bool has_unfinished = false;            // The job has ended in a step, which is its last.

    [[nodiscard]] NodeSet missing() const;
    [[nodiscard]] MarkTimes times() const;
    // Leaves the other with no ranks.
    void take_in(Counter& other);
    void give_up(const NodeSet& ceased);
    // Takes each step in turn, once it has left `open`.
    bool is_unfinished(const MarkReport& report);
  };

  void add(MarkReports&& reports, RunTime now);
  Counter& counter_of(const MarkersKey& key, const NodeSet& ranks, RunTime now);
  void join_neighbours(Counter& counter);
  void join_those_in_turn(Counter& counter);
  bool is_ready_to_tell(Counter& counter, RunTime now, bool ended);
  [[nodiscard]] bool awaits_new_markers(const Counter& counter, RunTime now) const;
  bool can_complete_first(Counter& counter, bool last);
  void tell_of_new(RunTime now, bool ended);
  void complete_first(Counter& counter);
  void tell_of_unfinished(Counter& counter, const MarkedStep& step);
  void walk(MarkReport& report, ColumnRecorder& recorder);
  void write_ahead();
  void tell(const Counter& counter, RunTime now);
  void send(Counter& counter);

  Post& post_;
  RollCall roll_call_;
  const RunClock& clock_;
  OpKinds& kinds_;
  FactRecorder& sink_;
  Placement& placement_;
  Barriers& barriers_;
  Walker& walker_;
  std::string epoch_reason_;
  SentLog walked_;      // Its pieces are reports of the steps that are walked from their marks.
  MarkReports unkept_;  // Those that it has yet to be given,
  std::vector<const ColumnRecorder*> uncounted_;  // and their barriers.
  SiteName mark_site_{.path = Label(kMarkCall)};
  std::vector<Counter> counters_;
  RunTime newest_heard_;  // When the latest of those was first heard of.
};

}  // namespace lastin::agent
