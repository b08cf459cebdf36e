// Writes the log of an MPI program's time steps, from the generations that pass through it on their
// way to the sink. Steps are cut from one barrier whose root is rank 0's agent.
//
// A step's number never changes, so the first generations are held until it is clear which barrier
// and which call to go by. The program's own marks settle that at once. A loop that was found may
// turn out to be the set-up, so the search begins again at each call that is new, and goes on until
// a known loop turns. What it finds gets a log of its own. So do steps that go on with
// another barrier, and those keep their count.
#pragma once

#include <unordered_map>

#include "agent/steady_barriers.h"
#include "agent/step_marks.h"
#include "record/sink.h"
#include "steps/loop_cuts.h"
#include "steps/step_builder.h"

namespace lastin::agent {

class StepRecorder final : public RecordSink {
 public:
  explicit StepRecorder(std::function<RecordSink&()> sink) : sink_(std::move(sink)) {}

  // Ahead of the generations that follow them.
  void add_marks(const StepMarks& marks, const NodeSet& ranks = {});
  void add_entry_mark(BarrierId barrier, const NodeSet& members, Generation generation,
                      const EntryMark& mark);
  // When rank 0 left MPI_Init.
  void began(RunTime time) { began_ns_ = time.ns; }
  // By which call a barrier's communicator was made, and that another has taken its place.
  void made(BarrierId barrier, Label call);
  void made_again(BarrierId barrier);
  // Call it in each turn. What was held is worked off a slice at a time, since it may be a third of
  // a million generations, and a rank is waiting for the core.
  void catch_up();

  void open(BarrierId barrier, const BarrierInfo& info) override;
  void append(BarrierId barrier, Record record) override;
  void append(BarrierId barrier, RecordColumns columns) override;
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override;
  void drop_range(BarrierId barrier, Generation first, std::uint64_t count,
                  const std::string& reason) override;
  void drop_unfinished(BarrierId barrier, const Record& record, const std::string& reason) override;
  void close(BarrierId barrier, const std::string& failure) override;
  void add_totals(const TotalsWindow& window) override { sink_().add_totals(window); }
  void waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) override {
    sink_().waiting_for(barrier, open, missing);
  }
  void silent(const Silence& silence) override { sink_().silent(silence); }

 private:
  struct Held {
    RecordColumns columns;
    std::optional<std::string> dropped_after;  // The reason.
  };
  // A barrier that has had generations since the search began.
  struct Candidate {
    std::deque<Held> held;
    CallHistory calls;
  };
  struct Option {
    BarrierId barrier{};
    std::optional<MainLoop> loop;
    std::uint64_t reach = 0;  // In marked steps, or else in time.
    std::size_t members = 0;
    std::optional<BarrierId> tail{};  // As in Loop.
  };

  // Known before a barrier is opened, and kept when what is held is forgotten.
  struct Background {
    EntryMarks marks;  // That the steps have not used yet.
    Making making;
  };

  // A barrier that makes a found loop's call, and first did so after the loop's own had its last.
  struct Heir {
    Nanos from_ns = 0;
    std::deque<Held> held;
    std::size_t bytes = 0;
  };

  struct Loop {
    BarrierId barrier{};                 // None once marked steps have left it.
    Label once;                          // As in MainLoop. Empty if the program marks the steps.
    std::optional<StepBuilder> builder;  // None once it has ended, or if it is too fast for a log.
    std::deque<Held> backlog;            // For the builder, or else only to be freed.
    std::optional<BarrierId> open_log;
    Generation log_end{};
    std::string log_name;
    BarrierId log_barrier{};
    bool moved_too_often = false;
    bool by_times = false;              // It is cut at the marks of ranks that are no members.
    std::vector<BarrierId> older_logs;  // Also open.
    Nanos latest_ns = 0;                // Its barrier's latest trigger.
    std::map<BarrierId, Heir> heirs;
    std::set<BarrierId> peers;      // Those that have made the call alongside it.
    std::size_t waiting_bytes = 0;  // Added since it has been held up.
    // Another barrier whose calls end each step, as a solver's with its own communicator do.
    std::optional<BarrierId> tail;
    TailCalls tail_calls;
    Nanos tail_until_ns = 0;  // It has no more before then.

    [[nodiscard]] bool turns_at(const Label& call) const {
      return inner_path(call) == inner_path(once);
    }
    // Generations from `until_ns` on stay in the backlog.
    void add(const RecordColumns& columns, std::optional<Nanos> until_ns);
    void add_tail(const RecordColumns& columns);
    void work_off_oldest();
    void catch_up(std::optional<Nanos> until_ns);
    void end();
  };

  void observe(BarrierId barrier, const RecordColumns& columns);
  void watch_calls(BarrierId barrier, const RecordColumns& columns);
  void note_call(BarrierId barrier, const Label& call, Nanos end_ns);
  void hold(BarrierId barrier, const RecordColumns& columns);
  void follow_marks(Nanos until_ns);
  void leave_if_unsteady(const RecordColumns& columns);
  void offer(Loop& loop, BarrierId barrier, const RecordColumns& columns) const;
  void reach(Loop& loop, Nanos time_ns) const;
  void add_peer(Loop& loop, BarrierId barrier) const;
  void hand_on(Loop& loop, bool now);
  [[nodiscard]] bool share_ranks(BarrierId one, BarrierId other) const;
  [[nodiscard]] Option with_first_barrier(Option chosen) const;
  std::uint64_t keep_earliest(std::vector<Option>& options) const;
  void forget_held();
  [[nodiscard]] std::optional<Nanos> unsure_from_ns(const Loop& loop) const;
  [[nodiscard]] Making making_of(BarrierId barrier) const;
  [[nodiscard]] Option best_of(std::vector<Option> options) const;
  [[nodiscard]] bool has_marker(BarrierId barrier) const;
  [[nodiscard]] std::optional<BarrierId> better_for_marks(BarrierId barrier) const;
  void choose(bool now);
  [[nodiscard]] std::uint64_t marked_steps_in(const Candidate& candidate) const;
  Loop& take(BarrierId barrier, const std::optional<MainLoop>& found);
  void begin(const Option& chosen);
  StepBuilder::Output output_of(Loop& loop, bool moves);
  void skip_marks_until(Generation step);

  std::function<RecordSink&()> sink_;
  std::map<BarrierId, BarrierInfo> rooted_;  // The barriers whose root is rank 0,
  std::size_t open_ = 0;                     // and how many of them are open.
  std::map<BarrierId, Candidate> candidates_;
  std::map<BarrierId, Background> backgrounds_;
  Nanos began_ns_ = 0;
  std::size_t held_bytes_ = 0;
  std::optional<Nanos> searching_since_ns_ = 0;
  Nanos latest_ns_ = 0;     // The latest trigger,
  Nanos next_look_ns_ = 0;  // and when to try to choose again.
  PendingMarks pending_;
  bool marked_ = false;
  NodeSet markers_;
  Nanos latest_mark_ns_ = 0;
  SteadyBarriers steady_;
  std::optional<Generation> too_late_;  // The highest mark in a loop that has its numbers.

  std::unordered_map<std::uint64_t, Nanos> first_made_ns_;  // By the hash of the call.
  Nanos newest_call_ns_ = 0;
  Nanos last_turn_ns_ = -1;  // That a search has seen.
  std::deque<Loop> loops_;
  std::size_t logs_ = 0;
  bool by_marks_ = false;  // The last loop is marked, and no found one can follow.
  Nanos followed_ns_ = 0;  // The latest trigger of its barrier.
};

}  // namespace lastin::agent
