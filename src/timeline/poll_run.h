// A thread's run of failed polls, and how much of it was a wait. Programs poll while they wait, and
// also between pieces of their work, to keep messages moving. The two look alike until the run
// ends.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

namespace lastin::timeline {

class PollRun {
 public:
  [[nodiscard]] std::uint64_t last_ticks() const { return last_ticks_; }
  // When the thread last left a poll, as far as that is known.
  [[nodiscard]] std::uint64_t left_ticks() const { return std::max(last_ticks_, failed_ticks_); }
  [[nodiscard]] std::uint64_t length_ticks() const { return last_ticks_ - first_.ticks; }
  void close() { last_ticks_ = 0; }

  // The run goes on until `ticks`, and has just been found to have lost so many off the CPU. Over a
  // millisecond on it between polls, if that outlasts the run so far, is work and starts a new run.
  // Returns whether it did, or there was none. A loop that had been waiting before such work is
  // taken up again if it polls again, so that its wait does not become work too.
  bool reach(std::uint64_t ticks, std::uint64_t lost_ticks, std::uint64_t ticks_per_ms) {
    const std::uint64_t left = succeeded_ ? ticks : std::min(left_ticks(), ticks);
    const std::uint64_t on_cpu = ticks - left - std::min(lost_ticks, ticks - left);
    const bool is_new = last_ticks_ == 0 || on_cpu > std::max(ticks_per_ms, left - first_.ticks);
    succeeded_ = false;
    adjoins_ = on_cpu < std::max(ticks_per_ms / 50, (left - first_.ticks) / 8);
    latest_work_ticks_ = on_cpu > ticks_per_ms ? ticks - left : 0;
    work_ticks_ += latest_work_ticks_;
    if (is_new) {
      if (polls_ >= kPollsOfALoop && left - first_.ticks >= ticks_per_ms / 4)
        waited_ticks_ += left - first_.ticks;
      if (last_ticks_ == 0 || waited_ticks_ < work_ticks_ / kWorkToNegligibleWait)
        waited_ticks_ = work_ticks_ = latest_work_ticks_ = places_used_ = 0;
      wait_from_ = first_ = {ticks, work_ticks_};
      outside_ticks_ = lost_ticks_ = slept_ticks_ = polls_ = 0;
    } else {
      lost_ticks_ += lost_ticks;
      // Under 20 us is only the loop itself, or its backing off.
      if (failed_ticks_ != 0 && ticks > failed_ticks_ + ticks_per_ms / 50)
        outside_ticks_ += ticks - failed_ticks_;
    }
    last_ticks_ = ticks;
    failed_ticks_ = 0;
    return is_new;
  }
  // After that, a poll begins at some place in the program.
  void poll_at(std::uint64_t place) {
    ++polls_;
    const auto used = std::span(places_).first(places_used_);
    if (const auto known = std::ranges::find(used, place, &Place::id); known != used.end()) {
      wait_from_ = known->wait_from;
    } else if (places_used_ == places_.size()) {
      wait_from_ = first_;
    } else {
      wait_from_ = is_mostly_work() ? Moment{last_ticks_, work_ticks_} : first_;
      places_[places_used_++] = {place, wait_from_};
    }
  }
  void failed(std::uint64_t ticks) { failed_ticks_ = ticks; }
  // Or it has succeeded, and the next reach() is to its end.
  void succeeded() { succeeded_ = true; }
  // So much of what it is about to be told of as lost was a sleep.
  void slept(std::uint64_t ticks) { slept_ticks_ += ticks; }

  // Whether most of it was spent on the CPU between polls, leaving out waits for a core. It may
  // still have been a wait.
  [[nodiscard]] bool is_mostly_work() const {
    return 2 * outside_ticks_ > last_ticks_ - first_.ticks + lost_ticks_ + slept_ticks_;
  }
  // If the latest poll succeeded. Work before the first poll at its place did not wait for it.
  [[nodiscard]] std::uint64_t wait_for_poll_from_ticks() const { return wait_from_.ticks; }
  // The pieces of work of over a millisecond that lie inside that wait.
  [[nodiscard]] std::uint64_t work_in_wait_ticks() const {
    return work_ticks_ - wait_from_.work_ticks;
  }
  // The one that the latest reach() came to the end of, if it may lie inside a wait. Otherwise 0.
  [[nodiscard]] std::uint64_t latest_work_ticks() const { return latest_work_ticks_; }
  // Whether the latest reach() came next to no work after the poll before.
  [[nodiscard]] bool adjoins() const { return adjoins_; }
  // If a blocking call follows at once. The program did not go on for any poll's sake.
  [[nodiscard]] std::uint64_t wait_for_call_from_ticks() const {
    return is_mostly_work() ? last_ticks_ : first_.ticks;
  }

 private:
  static constexpr std::uint64_t kPollsOfALoop = 3;
  static constexpr std::uint64_t kWorkToNegligibleWait = 32;

  struct Moment {
    std::uint64_t ticks;
    std::uint64_t work_ticks;  // Until then.
  };
  struct Place {
    std::uint64_t id;
    Moment wait_from;
  };

  std::uint64_t last_ticks_ = 0;
  Moment first_{};
  std::uint64_t failed_ticks_ = 0;  // When the latest poll returned, if it has.
  std::uint64_t outside_ticks_ = 0;
  std::uint64_t lost_ticks_ = 0;
  std::uint64_t slept_ticks_ = 0;
  std::uint64_t polls_ = 0;
  std::uint64_t latest_work_ticks_ = 0;
  std::uint64_t work_ticks_ = 0;  // These two take in the earlier runs whose places are kept.
  std::uint64_t waited_ticks_ = 0;
  Moment wait_from_{};
  bool succeeded_ = false;
  bool adjoins_ = false;
  std::size_t places_used_ = 0;
  std::array<Place, 8> places_{};
};

}  // namespace lastin::timeline
