// Turns the ranks' running totals into windows of time. Those totals outlive the agent, so a
// successor needs only what they were when the open window began. It also sends again the windows
// that may not have been sealed, of which the writer takes each only once.
#pragma once

#include "agent/sent_log.h"
#include "agent/timelines/interim_sender.h"
#include "agent/timelines/ranks.h"
#include "agent/topics.h"
#include "record/totals.h"

namespace lastin::agent {

class Totals {
 public:
  Totals(Ranks& ranks, const RunClock& clock, const Placement& placement, RedoLog& redo)
      : ranks_(ranks),
        clock_(clock),
        placement_(placement),
        sent_(redo),
        interim_(ranks.all().front().id(), placement.ranks()) {}

  // These two give pieces of windows, for the first agent's sink.
  // After the ranks' first refresh: goes on where a predecessor left off, if there was one.
  std::vector<std::string> restore();
  // After each refresh, and in light steps: readers take a window to end close to a whole second.
  // There are some if a window is complete or this is the `last` call.
  std::vector<std::string> advance(RunTime now, bool last);
  // After that, and to be sent after its pieces.
  std::vector<InterimPiece> take_interim();

  // On the first agent, for each window that it is given.
  void on_window(const TotalsWindow& window);
  // It has all hosts' windows up to this time, which it tells the others.
  [[nodiscard]] Nanos gathered_ns() const;
  void on_gathered(Nanos time_ns) { gathered_ns_ = time_ns; }
  // All that this agent had sent to the first by then has been sealed.
  [[nodiscard]] Nanos sealed_ns() const { return gathered_ns() - kSealedWithinNs; }

 private:
  // Whose time has been a rank's of late, and up to when.
  struct Counted {
    std::uint16_t lane = 0;
    Nanos until_ns = 0;
  };
  struct Counts {
    std::uint64_t runs = 0;
    std::uint64_t work_ticks = 0;
    std::uint64_t call_ticks = 0;
    std::uint64_t off_cpu_ticks = 0;

    [[nodiscard]] Counts since(const Counts& before) const;
    void add(const Counts& more);
  };
  struct Change {
    timeline::OpIndex index = 0;
    std::uint16_t lane = 0;
    const OpKind* kind = nullptr;
    Counts now;
  };

  std::vector<Counts>& told_of(const Rank& rank);
  // What the rank has booked since the window began. It leaves `changes_` for the next function.
  std::pair<Counted, OpTotals> read(Rank& rank, Nanos now_ns);
  void add_rows(Rank& rank, std::uint16_t lane, TotalsWindow& window);
  static Counts of_average_worker(const Counts& all, const Rank& rank);
  [[nodiscard]] OpTotals in_nanos(const Counts& counts, Nanos most_ns) const;
  TotalsWindow start_window();
  TotalsWindow end_window();
  std::string state();
  std::uint32_t place_of(const OpKind& kind, TotalsWindow& window);

  Ranks& ranks_;
  const RunClock& clock_;
  const Placement& placement_;
  SentLog sent_;
  InterimSender interim_;
  std::map<NodeId, Nanos> gathered_by_agent_ns_;  // On the first agent,
  Nanos gathered_ns_ = 0;                         // and on the others.
  RunTime from_;
  RunTime now_;
  std::uint64_t rows_ = 0;                      // Of the whole run, by this host's share.
  std::map<NodeId, std::vector<Counts>> told_;  // By op.
  std::map<NodeId, Counted> counted_;
  std::vector<Change> changes_;
  // In the window that is being made. Ops that have one name are one there.
  std::vector<Counts> by_place_;
  std::unordered_map<const OpKind*, std::uint32_t> places_;
  std::map<std::pair<std::string_view, std::string_view>, std::uint32_t> places_by_name_;
};

}  // namespace lastin::agent
