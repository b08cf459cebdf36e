// Follows the communicators of this host's ranks: reads their arrivals, reduces them, and passes
// the rows up each communicator's tree, or on its root to its barrier.
#pragma once

#include "agent/facts/rank_marks.h"
#include "agent/missing/group_waits.h"
#include "agent/reduce/barriers.h"
#include "agent/reduce/host_delays.h"
#include "agent/reduce/lag_watch.h"
#include "agent/reduce/sweep_pace.h"

namespace lastin::agent {

class Communicators {
 public:
  Communicators(Post& post, Ranks& ranks, const RunClock& clock, OpKinds& kinds,
                Placement& placement, Barriers& barriers, Nanos tie_ns, RedoLog& checkpoints);

  // Goes back to a predecessor's checkpoint, from which the ranks' arrivals are read again.
  void restore();
  // For an agent that cannot record, and needs no clock. Reads all that the ranks have written, so
  // that no change of their communicators is overwritten, and drops what has been triggered. With
  // `keep_some`, communicators that have had few generations keep them for later.
  void skim(const std::string& reason, bool keep_some);
  // The same once recording has stopped. If changes of communicators were overwritten, only
  // those that were known before and are not freed can still be numbered.
  void count(const std::string& reason);
  // Whether a rank is about to overwrite what has not been read.
  [[nodiscard]] bool must_skim() const;
  // Others may have skimmed, or begun at a later checkpoint, before they met this agent. What they
  // have forgotten is given up with that reason.
  void expect_gaps(const std::string& reason) { gap_reason_ = reason; }
  void give_up_forgotten();

  // Up to the ranks' last refresh. False if this agent will not catch up, and has given up.
  [[nodiscard]] bool read(Walker& walker);
  // The marked steps that have become complete. Once the ranks have `ended`, the last ones are.
  HostMarks take_marks(bool ended) {
    return marks_.take([this](std::uint64_t id) { return find(id); }, ended);
  }
  const Group* part_of(NodeId rank) { return marks_.part_of(rank); }
  [[nodiscard]] bool holds_marks() const { return !marks_.idle(); }
  // Takes a Topic::rows, Topic::bound or Topic::laggards.
  void on_message(Topic topic, NodeId from, ByteReader& in);
  // Takes a MessageType::waiting.
  void on_missing(NodeId from, ByteReader& in);
  // Passes on the generations that have become complete.
  void advance(Walker& walker);
  // If more rows than that wait, those that have most lose their older half.
  void shed_backlog(std::uint64_t most);
  // A few times a second: reports who is missing from generations that stay open.
  void review(const Unheard& unheard);

  [[nodiscard]] std::size_t size() const { return all_.size(); }
  // Some members have entered a generation that others have not.
  [[nodiscard]] bool any_ahead() const;
  [[nodiscard]] std::optional<Crossing> crossing(const Group& group, std::uint32_t key) const;

 private:
  struct Slot {
    Communicator* communicator = nullptr;
    Column* column = nullptr;
    bool stood_in = false;    // A call that was refused has been reduced in place of the next.
    std::uint64_t tally = 0;  // At the last review.
  };
  class Reader;
  struct Checkpoint {
    LocalTime taken;
    std::vector<timeline::SegmentReader::Position> positions;  // By rank.
    std::string state;                                         // Empty at the timelines' start.

    void encode(ByteWriter& out) const;
  };

  // Null until a rank here has made it, and once it has been forgotten.
  Communicator* find(std::uint64_t id);
  // Itself, unless it is a persistent collective.
  Communicator& whole_of(Communicator& communicator);
  Communicator& make(std::uint64_t id, const Group& group);
  bool read_some(Rank& rank, std::uint64_t now_ticks, bool reduce);
  [[nodiscard]] bool is_crowded() const;
  bool runs_out_of_room(bool new_turn);
  void on_all_freed(Communicator& communicator);
  void abandon(Communicator& communicator, const std::string& reason);
  void give_up_before(const Communicator& later);
  void forget_freed(const std::string& reason);
  // These two keep the latest so many.
  void forget_abandoned(std::size_t kept);
  void forget_retired(std::size_t kept);
  // In the order of making.
  std::vector<Communicator*> live();
  // Likewise, those to which something has happened of late.
  std::vector<Communicator*> active();
  void keep_active(Communicator& communicator);
  // These are in checkpoint.cpp.
  void inherit_checkpoints();
  void keep(Checkpoint checkpoint);
  void checkpoint_if_due();
  static void save(Communicator& communicator, ByteWriter& out);
  void restore_one(ByteReader& in);
  void retire_if_finished(Communicator& communicator);
  [[nodiscard]] std::optional<Crossing> crossing_at(const Communicator& communicator,
                                                    std::uint64_t generation) const;
  void stir(Communicator& communicator);
  void pass_on(Communicator& communicator, Rows& rows, Walker& walker);
  void tell_children(const Communicator& communicator);
  void count_collectives();
  void tell_laggards(Communicator& communicator, const NodeSet& behind);
  void report_laggards(Communicator& communicator, const Unheard& unheard);
  void report_missing(Communicator& communicator, const Unheard& unheard);

  Post& post_;
  Ranks& ranks_;
  const RunClock& clock_;
  OpKinds& kinds_;
  Placement& placement_;
  Barriers& barriers_;
  Nanos tie_ns_;
  GroupWaits group_waits_;
  RankMarks marks_;
  HostDelays delays_;
  std::vector<Row> spare_rows_;  // Empty. Its memory serves a solver in every turn.
  // By the key of their first generation, and then by id. A child's rows may come before the
  // making.
  std::map<std::pair<std::uint32_t, std::uint64_t>, Communicator> all_;
  std::vector<Communicator*> stirred_;  // Those that may be able to advance.
  std::set<std::uint64_t> unnamed_;     // Ids, whose barriers have no name yet.
  std::vector<std::uint64_t> active_;   // Ids, of which some may be retired or forgotten.
  std::deque<Communicator*> retired_;
  std::unordered_map<NodeId, std::vector<Slot>> slots_;
  std::uint64_t serials_ = 0;
  LagWatch lag_;
  bool lost_changes_ = false;
  std::uint64_t kept_for_changes_ = 0;  // When the last turn began.

  RedoLog& redo_;
  std::deque<Checkpoint> checkpoints_;  // A successor would begin at the first.
  SweepPace checkpoint_pace_;
  std::uint64_t reads_ = 0;
  std::optional<std::string> gap_reason_;
  // Once all agents have skipped ahead, each by as far as it had to: the last freeing skipped here.
  std::optional<std::uint64_t> skipped_to_ticks_;
  // By group and serial, those that predate the meeting and are freed here, until they finish.
  std::map<std::pair<std::uint64_t, std::uint64_t>, Communicator*> maybe_forgotten_;
  std::uint32_t reviews_in_touch_ = 0;  // Since that last grew.
};

}  // namespace lastin::agent
