// Keeps a thread's alarm just beyond the time by which its present stretch should have ended, so
// that it rings only for one that is overdue. It is a LaneWriter's `Watch`.
//
// Among short stretches the alarm is pushed back every 2 ms. A stretch is known by the op before
// it, and one that has been long of late gets an alarm of its own, beyond its usual spread. One
// that is long now and then, as after a solver's last iteration, is given that long while samples
// are over budget. A call that has waited long of late gets no alarm for half a second.
#pragma once

#include "base/likely.h"
#include "timeline/format.h"

namespace lastin::watch {

// Where a call waits is known, but one that lasts so long may be held in a signal's handler. Two
// looks at it must come before the second after which a job stands still.
inline constexpr std::uint64_t kLongCallMs = 500;

// What the watchdog may read, from its own thread.
struct Progress {
  static constexpr std::size_t kStretches = 2 * std::size_t{timeline::kMaxIndexes};

  std::atomic<std::uint16_t> stretch = 0;
  // It changes after any stretch for which the alarm has rung.
  std::atomic<std::uint32_t> serial = 0;
  std::atomic<std::uint64_t> due_ticks = 0;  // The alarm rings earlier for a stretch that slept.
  mutable std::atomic<bool> awaited_file = false;  // The watchdog has seen that in this stretch.

  [[nodiscard]] bool in_call() const { return stretch.load(std::memory_order_relaxed) % 2 != 0; }
};

class Deadline {
 public:
  // On the lane's thread. Until then, and for lanes past Watched::kThreads, no alarm is set.
  void watch(std::uint16_t lane);
  // The thread is ending.
  void release();

  // The call that ends `op` begins, or else the work after it. The last stretch took `ended_ticks`.
  void begin(timeline::OpIndex op, bool call, std::uint64_t ticks, std::uint64_t ended_ticks) {
    if (!is_steady(op, call, ticks)) [[unlikely]] {
      turn(static_cast<std::uint16_t>(stretch_of(op, call)), ticks, ended_ticks);
    }
    go_on(op, call);
  }
  // Whether that would come to no more than go_on().
  [[nodiscard]] bool is_steady(timeline::OpIndex op, bool call, std::uint64_t ticks) const {
    return likely(ticks < turn_at_ticks_) && likely(were_long_[stretch_of(op, call)] == 0);
  }
  void go_on(timeline::OpIndex op, bool call) {
    progress_.stretch.store(static_cast<std::uint16_t>(stretch_of(op, call)),
                            std::memory_order_relaxed);
  }
  // A thread that does little but poll is waiting.
  void polled(std::uint64_t ticks) {
    if (ticks >= turn_at_ticks_) [[unlikely]] {
      push_back(ticks);
    }
  }
  // The stretch that is ending has slept for so long.
  void blocked(std::uint64_t ticks) { blocked_ticks_ = ticks; }

 private:
  static std::size_t stretch_of(std::size_t op, bool call) { return 2 * op + (call ? 1 : 0); }
  void turn(std::uint16_t stretch, std::uint64_t ticks, std::uint64_t ended_ticks);
  void learn(std::uint64_t ticks, std::uint64_t ended_ticks);
  void learn_of_call(std::uint64_t ticks, bool was_long);
  void end_sampling();
  void push_back(std::uint64_t ticks);
  void expect(std::uint64_t ticks, std::uint64_t due_in_ticks, std::uint64_t ring_in_ticks);

  // A bit for each of a stretch's latest runs, and one for a habit. An op belongs to one thread.
  // NOLINTNEXTLINE(*-avoid-non-const-global-variables)
  static inline constinit std::array<std::uint8_t, Progress::kStretches> were_long_{};

  std::uint64_t turn_at_ticks_ = 0;
  Progress progress_;
  std::uint64_t push_at_ticks_ = 0;
  std::uint64_t ops_alarm_ticks_ = 0;  // When the alarm rings, if it was set for a long op.
  std::uint64_t allowed_ticks_ = 0;    // For a habit, in the latest push,
  std::uint64_t wanted_ticks_ = 0;     // and since then.
  std::uint64_t blocked_ticks_ = 0;
  std::uint64_t ticks_per_ms_ = 0;  // 0 while the thread is not watched.
  std::uint16_t lane_ = 0;
  bool sampled_ = false;  // The present stretch is, though it is on time.
};

}  // namespace lastin::watch
