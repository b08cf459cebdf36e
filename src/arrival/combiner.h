// One member's part in a barrier's way up: it counts its own and its children's arrivals, and
// passes each complete generation to its parent, or at the root to the listener.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "arrival/arrival.h"
#include "arrival/busy_time.h"
#include "arrival/judge.h"
#include "arrival/layout.h"
#include "arrival/tie_overflow.h"

namespace lastin {

struct BarrierShape {
  BarrierId id{};
  const Tree* tree = nullptr;
  Generation first{};
  std::uint32_t arrivals_per_node = 1;
  std::uint32_t values = 0;
  std::function<double(double, double)> reduce;
  // The tree is another runtime's, which says when to pass a generation on.
  bool foreign = false;
};

// One arrival of this node. With profiling off only `values` counts.
struct OwnArrival {
  Values values;
  OpId op{};
  EventId precondition{};
  LocalTime ready;
  Nanos since_start_ns = 0;
  PathSummary summary;
  Nanos doubt_ns = 0;  // It may have been ready so much sooner.
};

class Combiner {
 public:
  // Hears from the root.
  class Listener {
   public:
    virtual ~Listener() = default;
    // In order of generation. `attribution` is null with profiling off.
    virtual void on_complete(Generation generation, const Values& values, Attribution* attribution,
                             LocalTime now) = 0;
    // Follows each on_complete whose standings have a tie overflow.
    virtual void on_tie_overflow(Generation generation, const NodeSet& nodes) = 0;
    // On any node: what has kept it from reading since then.
    virtual BusyTime busy_since(LocalTime /*time*/) { return {}; }
  };

  // `judge` is null with profiling off. Everything handed in must outlive the combiner.
  Combiner(BarrierShape shape, Nanos tie_ns, Post& post, Judge* judge, Listener& listener);

  // False if this node has already made all its arrivals there.
  bool arrive(Generation generation, const OwnArrival& arrival);
  // These take a message from after its barrier id.
  void on_arrive(const Envelope& envelope, ByteReader& in);
  void on_tie_overflow(NodeId child, ByteReader& in);
  // For a foreign tree. False unless the generation is complete and has not been passed on, and at
  // the root also the oldest.
  bool pass_on(Generation generation);
  // Not at the root. Sends up the names of this subtree's ties if the outcome asks for more, and
  // forgets the generation. Names that nobody needs would cost the root a bit a node.
  void on_trigger(Generation generation, std::string_view outcome);

  [[nodiscard]] const BarrierShape& shape() const { return shape_; }
  [[nodiscard]] std::span<const NodeId> children() const { return children_; }
  // The generations that have some arrival here, and have yet to trigger.
  [[nodiscard]] std::size_t open_count() const { return slots_.size(); }
  // This node's latest arrival there so far, with profiling on.
  [[nodiscard]] std::optional<Candidate> own_latest(Generation generation) const;
  [[nodiscard]] bool awaits(Generation generation, NodeId child) const;
  [[nodiscard]] Generation first_unpassed() const;
  // This node and its children, as far as they have not arrived.
  [[nodiscard]] std::vector<NodeId> missing(Generation generation) const;

 private:
  struct Slot {
    std::uint32_t own_left = 0;
    std::size_t children_left = 0;
    bool passed = false;
    HotVector<bool> arrived;   // By child.
    HotVector<Values> values;  // By child, then this node's. Empty without a reduction.
    // With profiling on:
    LocalTime completed;  // When the latest part came.
    LocalTime counted;    // The same, but with an own arrival that was made late at its call.
    std::optional<Candidate> own;
    PathSummary own_summary;
    LatestArrival latest_arrival;
    TieOverflowParts tie_overflow;
    Attribution attribution;

    [[nodiscard]] bool complete() const { return own_left == 0 && children_left == 0; }
  };
  using Slots = HotMap<Generation, Slot>;

  Slot& slot(Generation generation);
  void fold(Values& total, const Values& more) const;
  void counted(Generation generation, Slot& slot);
  void pass_on(Generation generation, Slot& slot);
  void retire(Generation generation);
  void pass_tie_overflow(Generation generation, const std::optional<NodeSet>& tie_overflow);

  BarrierShape shape_;
  Nanos tie_ns_;
  Post& post_;
  Judge* judge_;
  Listener& listener_;
  std::optional<NodeId> parent_;
  HotVector<NodeId> children_;

  Generation open_;  // The oldest that has not triggered.
  Slots slots_;
  Slots::node_type spare_;  // Keeps a slot's memory for the next generation.
  LocalTime triggered_{std::numeric_limits<Nanos>::min()};
  TieOverflows tie_overflows_;
  Standings incoming_;
  PathSummary likely_summary_;
  HotVector<PathSummaryStream> from_children_;
  PathSummaryStream to_parent_;
};

}  // namespace lastin
