// Notices that a job or a part of it stands still, and saves where its ranks are
// (record/job_stall.h).
//
// An agent whose ranks have long been silent tells its parent, once all its children have told it
// the same. It takes that back as soon as a rank goes on. So a job that moves causes no message,
// and like ranks are merged on the way up. Ranks whose silence is unusual for them are told of
// whatever the others do. The watch goes on while any rank lives.
#pragma once

#include "agent/missing/saved_stall.h"
#include "agent/timelines/ranks.h"
#include "arrival/layout.h"
#include "arrival/post.h"
#include "record/job_stall.h"
#include "record/sink.h"

namespace lastin::agent {

class StallWatch {
 public:
  struct Ends {
    NodeSet dead;            // Of this host: those that have ended without MPI_Finalize.
    bool any_dead = false;   // On any host.
    bool all_ended = false;  // On this host, in either way.
  };

  // `agents` is the tree of all, and must outlive this.
  // A successor takes back whatever its predecessor may have saved, unless it finds that again.
  StallWatch(Post& post, const Tree& agents, Ranks& ranks, const RunClock& clock,
             Placement& placement, RecordSink& sink, bool is_successor);

  // Call these in each turn, the second after the ranks' refresh. That takes for how many beats
  // the agent has run since the last, and gives whether it has told of a stall's start or end.
  void on_ends(Ends ends) { ends_ = std::move(ends); }
  bool review(const NodeSet& silent_agents, std::int64_t beats);
  // In place of that, until the agents have met. It only takes back a hang whose ranks go on.
  void review_alone();
  // Takes a Topic::stall.
  void on_report(NodeId child, ByteReader& in);
  // After either of these it does nothing more. The job has ended,
  void close();
  // or else nothing can be said of it from now on.
  void withdraw();

 private:
  // Of some threads, by when they last entered or left a call.
  class Stillness {
   public:
    enum class Turn : std::uint8_t { moved, still, look_due };
    Turn take_turn(std::uint64_t called_ticks, const RunClock& clock, std::int64_t beats,
                   bool may_look);
    void look_now() { look_due_ = {}, still_beats_ = kFewestStillBeats; }

   private:
    // Ranks that were suspended along with their agent get a moment to go on.
    static constexpr std::int64_t kFewestStillBeats = 5;

    std::uint64_t called_ticks_ = 0;
    RunTime moved_;
    RunTime look_due_;
    std::int64_t still_beats_ = 0;
  };
  struct WatchedRank {
    Stillness stillness;
    JobStall unusual;
    // Of its main thread, as turns have seen them while it was still.
    std::uint64_t latest_poll_ticks = 0;
    std::uint64_t earlier_poll_ticks = 0;
  };
  // Of an agent and those below it.
  struct Report {
    JobStall whole;  // Empty unless all their ranks are still.
    JobStall unusual;
    bool lapsed = false;  // It told of a whole stall, and has since been silent.
  };

  [[nodiscard]] std::uint64_t latest_call_ticks() const;
  void review_ends();
  void review_ranks(std::int64_t beats);
  void review_children(const NodeSet& silent_agents);
  JobStall look_at_dead(Rank& rank);
  void look();
  void tell();

  Post& post_;
  const Tree& agents_;
  std::optional<NodeId> parent_;
  std::vector<NodeId> children_;
  Ranks& ranks_;
  const RunClock& clock_;
  Placement& placement_;
  RecordSink& sink_;

  Stillness stillness_;
  JobStall own_;
  std::vector<WatchedRank> watched_;  // As in ranks_.
  std::map<NodeId, Report> reports_;
  NodeSet silent_;   // Children,
  NodeSet unheard_;  // and all ranks below those.
  bool changed_;     // Since tell().
  bool told_;        // Of a stall, and not yet of its end.
  bool inherits_;    // It has yet to replace what its predecessor saved.
  std::optional<RunTime> first_review_;
  bool over_ = false;
  Ends ends_;
  std::optional<RunTime> heard_of_death_;
  std::map<NodeId, bool> was_ended_;  // For stall_of_dead(), by dead rank.
  bool being_ended_ = false;
  bool has_finalized_ = false;  // All ranks here have, and it has had its last look.
  std::optional<std::uint64_t> called_alone_ticks_;
  std::optional<std::uint64_t> first_alone_ticks_;
  SavedStall saved_;  // The first agent's.
};

}  // namespace lastin::agent
