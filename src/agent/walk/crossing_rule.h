// Which waits are worth following to another host. Each round of messages takes some rank's core,
// and so stalls the whole job. Every core is interrupted now and then, and each time its neighbours
// wait, so a path would cross hosts all along for no cause (journal/walks-between-hosts.md).
#pragma once

#include "agent/run_clock.h"

namespace lastin::agent {

// One walk's state.
class CrossingRule {
 public:
  // A wait so long is always followed, however much effort its walk has taken.
  static constexpr Nanos kAlwaysFollowedNs = 500 * kMicro;
  static constexpr Nanos kLeastFollowedNs = 25 * kMicro;

  struct Stakes {
    Nanos generation_ns = 0;
    Nanos unexplained_ns = 0;  // Of what it took beyond the usual, if that was unusual.
  };

  CrossingRule() = default;
  explicit CrossingRule(std::uint32_t free_crossings) : free_crossings_(free_crossings) {}

  // For each wait that the walk meets, the latest first.
  [[nodiscard]] bool is_worth_it(RunTime ended, Nanos waited_ns, Stakes stakes) const;
  // The same without free crossings, for waits on one host. Each costs a few cache misses.
  [[nodiscard]] bool matters(RunTime ended, Nanos waited_ns, Stakes stakes) const;
  [[nodiscard]] bool searches() const { return free_crossings_ > 1; }
  void on_passed(RunTime ended, Nanos waited_ns);
  void on_crossed() { free_crossings_ -= free_crossings_ > 0 ? 1 : 0; }

  void encode(ByteWriter& out) const;
  static CrossingRule decode(ByteReader& in);

 private:
  [[nodiscard]] Nanos passed_ns(RunTime at) const;

  std::uint32_t free_crossings_ = 1;  // For any wait at all.
  // A leaky bucket of the waits that were passed over.
  Nanos passed_ns_ = 0;
  RunTime passed_at_;
};

// A rank that is always a little slow makes others wait no more than noise does. It is mostly next
// to the last to arrive. For one that is not, a root's walks look further now and then, and for as
// long as most find one.
class SlowRankSearch {
 public:
  [[nodiscard]] CrossingRule rule_for(RunTime triggered) const;
  // With the most that a path has charged to several runs of one rank's op.
  void on_walked(RunTime triggered, Nanos generation_ns, Nanos recurring_ns);

 private:
  RunTime found_until_;
  Nanos lead_ns_ = 0;  // Of the latest generations that had one, over those that had none.
};

}  // namespace lastin::agent
