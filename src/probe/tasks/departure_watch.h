// Fails a run in which a thread waits for a node that has left its program. It never guesses, since
// a thread that lastin cannot see may only be late.
#pragma once

#include "probe/tasks/barrier.h"
#include "probe/tasks/barrier_table.h"
#include "probe/tasks/departures.h"
#include "probe/tasks/mail.h"

namespace lastin {

// A node has left once it is finishing, all its messages are there, and none of its ops can ever
// run. It then says what it has not done, and that goes along the world tree to all.
class DepartureWatch {
 public:
  using Barriers = BarrierTable<BarrierState, Scheduler>;

  // All must outlive it.
  DepartureWatch(Core& core, Scheduler& scheduler, Mail& mail, Barriers& barriers)
      : core_(core), scheduler_(scheduler), mail_(mail), barriers_(barriers) {}

  // `at_rest` means that the program has only waited since the previous tick.
  void on_tick(bool at_rest);
  void on_message(ByteReader& in) { known_.merge(in); }

 private:
  // What can never happen here, given some departures.
  struct Stuck {
    std::size_t work = 0;                   // Ops, sends and arrivals.
    std::optional<Departures::Lack> cause;  // Of some of that, if it is another node.
    std::optional<Departures::Lack> wait;   // Of a thread.
  };

  // A run that ends well mostly does so in less time, and then nothing is sent.
  static constexpr int kTicksToAReview = 5;

  [[nodiscard]] Stuck find_stuck(const Departures& departures) const;
  void leave_if_over();
  void tell_neighbours();

  Core& core_;
  Scheduler& scheduler_;
  Mail& mail_;
  Barriers& barriers_;
  Departures known_;
  Departures told_;
  int ticks_ = 0;
  bool rested_ = true;  // Since the last review.
};

}  // namespace lastin
