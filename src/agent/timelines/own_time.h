// How much of the time that the ranks waited for their cores is lastin's.
//
// The kernel does not say who took a core. So a loss is lastin's as far as its threads had whole
// turns on that core meanwhile, whose CPU time can have been nowhere else. Turns that moved, and
// CPU time that is in no turn, make up only what is too little to be another program's slice.
#pragma once

#include <map>

#include "agent/host_view.h"
#include "agent/timelines/lane_history.h"

namespace lastin::agent {

class OwnTime {
 public:
  OwnTime(HostView& host, const RunClock& clock)
      : host_(host), clock_(clock), unlogged_ns_(host.own_cpu_ns()) {}

  // A thread's new losses to other threads, in order. They and it stay in place until claim().
  void add(const LaneHistory& lane, std::span<Loss* const> losses);
  // Sets lastin's share in each.
  void claim();

 private:
  // As much of a turn as may have been in a loss.
  struct Piece {
    Loss* loss;
    std::size_t turn;
    Nanos ran_ns;
    Nanos overlap_ns;
  };

  Nanos take(Loss& loss, Nanos wanted_ns, std::span<Turn> turns);
  [[nodiscard]] Nanos unseen_ns(const Turn& turn, const LaneHistory& lane) const;
  void give_back_what_is_unsure(const LaneHistory& lane, std::span<const Turn> turns);
  void make_up_small_rests(std::span<Turn> moved);

  HostView& host_;
  const RunClock& clock_;
  Nanos unlogged_ns_;  // As last read.
  Nanos unclaimed_ns_ = 0;
  std::vector<Loss*> losses_;
  std::vector<std::pair<const LaneHistory*, std::size_t>> lanes_;  // With their counts of those.
  std::vector<Piece> pieces_;                                      // Of one lane, in order.
  std::map<std::pair<std::uint64_t, int>, Nanos> spent_ns_;  // By a turn's start and first core.
};

}  // namespace lastin::agent
