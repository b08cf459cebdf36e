// The barriers whose root is this agent, and which communicators make up each.
//
// A communicator that is made and freed again and again at one place is one barrier. The old one
// may be freed after the new one is made, if that is not used before. Only the root decides that,
// by its lowest member's calls, so ranks need not agree on where or when they free.
// Under another name it is another barrier, until its place has freed a thousand names.
#pragma once

#include <memory>
#include <set>

#include "agent/facts/fact_recorder.h"
#include "agent/recovery.h"
#include "agent/reduce/column_recorder.h"
#include "agent/reduce/communicator.h"
#include "agent/reduce/name_registry.h"
#include "agent/reduce/numbering.h"

namespace lastin::agent {

struct Barrier {
  ColumnRecorder recorder;
  const BarrierIdentity* identity = nullptr;
  const BarrierUse* use = nullptr;
};

class Barriers {
 public:
  Barriers(NameRegistry& names, Placement& placement, const RunClock& clock, const OpKinds& kinds,
           FactRecorder& facts, std::size_t buffer_records, SeldomWork seldom,
           const Inheritance& inheritance)
      : names_(names),
        placement_(placement),
        clock_(clock),
        kinds_(kinds),
        facts_(facts),
        buffer_records_(buffer_records),
        seldom_(seldom),
        inheritance_(inheritance),
        numbering_(*inheritance.barriers) {}

  // Goes on with the barriers of the agent's predecessors.
  void restore();
  // Call this for each communicator as it becomes known. It gets the barrier that they gave it.
  void recall(Communicator& communicator);
  // Call this before anything is kept or sent that rests on the barriers' numbering.
  void commit() { numbering_.commit(); }
  // A successor may begin at any of the last `kept`.
  void after_checkpoint(std::size_t kept);
  WalkBudget& budget() { return budget_; }

  // When this host's lowest rank left MPI_Init. The time before is lastin's start.
  void began(RunTime time) { began_ = time; }
  // A name takes a moment to be granted, so it is claimed as soon as it is set. Call this only
  // before the lowest member's first generation.
  void on_named(Communicator& communicator);
  // Finds or makes its barrier, if it has none.
  ColumnRecorder& bind(Communicator& communicator);
  // The barrier whose arrivals are those ranks' marks. It is open.
  ColumnRecorder& of_marks(const NodeSet& markers, const Group& among);
  // Once steps that name its generations have been kept, no successor may use their numbers again.
  void keep_count(const ColumnRecorder& of_marks);
  // Null unless one of this root's is open under that name.
  ColumnRecorder* find(std::string_view name);
  // A marked step began with that generation. Other roots' barriers are ignored.
  void on_mark(std::string_view barrier, Generation generation);
  void on_finished(const Communicator& communicator);
  void on_walked(Walk&& walk);
  // Drops the oldest unusual generations that wait for their walks, as far as the budget is
  // overdrawn.
  void shed_walks(Walker& walker);
  [[nodiscard]] const NodeSet& members(BarrierId barrier) { return walked(barrier).members(); }

  // Opens the barriers whose names have been granted.
  void open_named();
  // And the rest, under the names that they were made with.
  void open_all();
  void flush();
  // The same, but generations whose walks are under way are dropped.
  void give_up_walks(const std::string& reason);
  [[nodiscard]] bool idle() const { return active_.empty() && unnamed_.empty(); }
  void close(const std::string& failure);

 private:
  Barrier& add(const BarrierIdentity& identity);
  [[nodiscard]] bool has_one_name_too_many(const Communicator& communicator) const;
  void vacate(Barrier& barrier, BarrierUse use);
  void drop_unrecorded(Barrier& barrier);
  ColumnRecorder& walked(BarrierId barrier);
  void open(Barrier& barrier, const std::string& granted);
  bool open_if_named(Barrier& barrier);

  NameRegistry& names_;
  Placement& placement_;
  const RunClock& clock_;
  const OpKinds& kinds_;
  FactRecorder& facts_;  // All records go through it.
  std::size_t buffer_records_;
  SeldomWork seldom_;
  const Inheritance& inheritance_;
  Numbering numbering_;
  WalkBudget budget_;
  RunTime began_;
  std::map<BarrierId, Barrier> barriers_;
  std::multimap<std::uint64_t, Barrier*> vacant_;                 // By key.
  std::map<std::uint64_t, std::set<std::uint64_t>> freed_names_;  // Keys, by place.
  std::vector<Barrier*> unnamed_;
  std::map<std::string, Barrier*, std::less<>> opened_;  // By name.
  std::map<BarrierId, ColumnRecorder*> active_;
};

}  // namespace lastin::agent
