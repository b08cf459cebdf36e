// Serves walks on one node: adds this node's links, then passes the walk on or ends it.
#pragma once

#include <vector>

#include "inband/occasional_ops.h"

namespace lastin {

class Walker {
 public:
  Walker(Tracer& tracer, const GenerationStarts& starts, Post& post)
      : ring_(tracer.ring()),
        evictions_(tracer.evictions()),
        parked_(tracer.parked()),
        starts_(starts),
        post_(post),
        hogs_(tracer, post) {}

  void occupy_memory() { marks_.resize(ring_.capacity()); }
  void on_walk(ByteReader& in);

 private:
  // Which generation's walk took a link first. A lost mark only makes a walk longer: the root cuts
  // each chain where an earlier record holds it.
  struct Mark {
    std::uint64_t key = 0;
    Generation generation{};
    unsigned chains = 0;  // A bit for each of that generation's walks that has been here.
  };

  // A fresh one unless this generation or an earlier one has taken the link.
  Mark& mark_of(const WalkId& walk, OpId op);
  [[nodiscard]] bool may_pass(const Walk& walk, RingEntry& entry) const;
  void add_links(const RingEntry& entry, bool occasional, bool ends_walk, Walk& walk);
  void report(Walk& walk, WalkEnd ending);
  void end(Walk& walk, WalkEnd ending);
  void pass_on(Walk& walk, const Leg& leg);
  void fold(Walk& walk);

  Ring& ring_;
  const Evictions& evictions_;
  const ParkedOutliers& parked_;
  const GenerationStarts& starts_;
  Post& post_;
  OccasionalHogs hogs_;
  std::vector<Mark> marks_;
  ByteWriter links_;
  Fragment::Streams to_roots_;
  PathSummary likely_summary_;
};

}  // namespace lastin
