// Reads the calls of lastin_step() by this host's ranks, and which generations each rank entered
// between two of them. A rank's own order tells that, whatever the hosts' clocks say.
//
// A communicator covers a step if the rank enters it in that step and in those on both sides. Its
// generations then hold all of the step's time, and little of any other's.
#pragma once

#include <unordered_map>

#include "agent/facts/mark_order.h"
#include "agent/facts/mark_report.h"
#include "agent/reduce/communicator.h"

namespace lastin::agent {

class RankMarks {
 public:
  // Gives null for a communicator that has been forgotten.
  using FindCommunicator = std::function<const Communicator*(std::uint64_t id)>;

  RankMarks(Ranks& ranks, const RunClock& clock, Placement& placement)
      : ranks_(ranks), clock_(clock), placement_(placement) {}

  // In each turn, call these in this order.
  void read();
  void on_created(const Rank& rank, const Group& members, const OpKind& made_by);
  // `part` is `whole`, unless it is one of its persistent collectives.
  void on_arrivals(const Rank& rank, const Communicator& part, const Communicator& whole,
                   std::uint64_t first, std::span<const std::uint64_t> ticks);
  // The steps that are complete. Once the ranks have `ended`, the last ones are.
  HostMarks take(const FindCommunicator& find, bool ended);

  // For a checkpoint, with the steps that have yet to be reported.
  void save(ByteWriter& out);
  void restore(ByteReader& in);
  // Passes over the marks so far, whose arrivals have been passed over too.
  void skip_all();

  [[nodiscard]] bool idle() const;
  // The part of the world with which the rank takes its steps, or null.
  const Group* part_of(NodeId rank) { return markers_[rank].part; }

 private:
  struct Entered {
    std::uint64_t part = 0;
    std::uint64_t generation = 0;
    std::uint64_t ticks = 0;
  };
  // A rank's entries into one communicator during one step.
  struct Use {
    std::uint64_t communicator = 0;
    const Group* group = nullptr;
    Entered first;
    Entered last;
    std::uint64_t entries = 0;
  };
  struct OwnStep {
    timeline::StepMark mark;
    std::uint64_t position = 0;  // Of the mark, in its ring.
    std::vector<Use> uses;
    bool lost = false;  // Its arrivals were passed over.

    void add(const Use& more);
    void save(ByteWriter& out) const;
    static OwnStep restore(ByteReader& in, Placement& placement);
    [[nodiscard]] const Use* find(std::uint64_t communicator) const;
  };
  struct Marker {
    std::uint64_t position = 0;
    MarkOrder order;
    std::optional<OwnStep> before;  // The last that was reported.
    std::deque<OwnStep> steps;
    const Group* part = nullptr;   // The first part of the world that the rank became a member of.
    const Group* among = nullptr;  // These two are as in MarkersKey.
    std::uint64_t numbering = 0;
    bool after_gap = false;  // As in its next report.

    // Whether only messages can show that it takes its steps with ranks outside its part.
    [[nodiscard]] bool needs_halos(const Use* cover) const;
    void apply(const MarkOrder::Verdict& verdict);
    // The widest that covers the first of `steps`, or would if it is entered in the next.
    [[nodiscard]] const Use* cover(bool if_entered_next) const;
  };

  std::optional<MarkReport> report(Rank& rank, Marker& marker, const FindCommunicator& find,
                                   bool ended);
  void introduce(Rank& rank, Marker& marker, const Use* cover, MarkReport& first) const;
  [[nodiscard]] std::vector<std::uint64_t> halos_of(Rank& rank, const Marker& marker,
                                                    const Use* cover) const;
  void add_op(MarkReport& report);

  Ranks& ranks_;
  const RunClock& clock_;
  Placement& placement_;
  std::unordered_map<NodeId, Marker> markers_;
  bool any_ = false;          // Has marked a step.
  bool awaits_name_ = false;  // A complete step is held back for its barrier's.
  // No barrier's name could come before, however old a step is.
  std::optional<RunTime> first_read_;
};

}  // namespace lastin::agent
