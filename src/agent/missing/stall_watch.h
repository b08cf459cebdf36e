// Notices that a job or a part of it stands still, and saves where its ranks are
// (record/job_stall.h).
//
// An agent whose ranks have long been silent tells its parent, once all its children have told it
// the same. It takes that back as soon as a rank goes on. So a job that moves causes no message,
// and like ranks are merged on the way up. Ranks whose silence is unusual for them are told of
// whatever the others do.
#pragma once

#include "agent/timelines/ranks.h"
#include "arrival/post.h"
#include "record/job_stall.h"
#include "record/sink.h"

namespace lastin::agent {

class StallWatch {
 public:
  // In the tree of all agents.
  struct Family {
    std::optional<NodeId> parent;
    std::vector<NodeId> children;
  };

  // A successor takes back whatever its predecessor may have saved.
  StallWatch(Post& post, Family family, Ranks& ranks, const RunClock& clock, Placement& placement,
             RecordSink& sink, bool is_successor);

  // Call it in each turn, after the ranks' refresh.
  void review(const NodeSet& silent_agents);
  // Takes a Topic::stall.
  void on_report(NodeId child, ByteReader& in);
  // After either of these it does nothing more. The job has been ended as it stood,
  void keep_last();
  // or else nothing can be said of it from now on.
  void withdraw();

 private:
  // Of something that counts its entries.
  class Stillness {
   public:
    enum class Turn : std::uint8_t { moved, still, look_due };
    Turn take_turn(std::uint64_t entries, RunTime now);

   private:
    std::uint64_t entries_ = 0;
    RunTime moved_;
    RunTime look_due_;
    std::uint32_t still_turns_ = 0;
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

  void review_ranks();
  void look();
  void tell();

  Post& post_;
  Family family_;
  Ranks& ranks_;
  const RunClock& clock_;
  Placement& placement_;
  RecordSink& sink_;

  Stillness stillness_;
  JobStall own_;
  std::vector<WatchedRank> watched_;  // As in ranks_.
  std::map<NodeId, Report> reports_;
  NodeSet silent_;  // Children.
  bool changed_;    // Since tell().
  bool told_;       // Of a stall, and not yet of its end.
  bool over_ = false;
};

}  // namespace lastin::agent
