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
  void close() { last_ticks_ = 0; }

  // The run goes on until `ticks`, and has just been found to have lost so many off the CPU. Over a
  // millisecond on it between polls, if that outlasts the run so far, is work and starts a new run.
  // Returns whether it did, or there was none.
  bool reach(std::uint64_t ticks, std::uint64_t lost_ticks, std::uint64_t ticks_per_ms) {
    const std::uint64_t left =
        succeeded_ ? ticks : std::min(std::max(last_ticks_, failed_ticks_), ticks);
    const std::uint64_t on_cpu = ticks - left - std::min(lost_ticks, ticks - left);
    const bool is_new = last_ticks_ == 0 || on_cpu > std::max(ticks_per_ms, left - first_ticks_);
    succeeded_ = false;
    if (is_new) {
      first_ticks_ = ticks;
      outside_ticks_ = lost_ticks_ = slept_ticks_ = places_used_ = 0;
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
    const auto used = std::span(places_).first(places_used_);
    if (const auto known = std::ranges::find(used, place, &Place::id); known != used.end()) {
      wait_from_ticks_ = known->wait_from_ticks;
    } else if (places_used_ == places_.size()) {
      wait_from_ticks_ = first_ticks_;
    } else {
      wait_from_ticks_ = is_mostly_work() ? last_ticks_ : first_ticks_;
      places_[places_used_++] = {place, wait_from_ticks_};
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
    return 2 * outside_ticks_ > last_ticks_ - first_ticks_ + lost_ticks_ + slept_ticks_;
  }
  // If the latest poll succeeded. Work before the first poll at its place did not wait for it.
  [[nodiscard]] std::uint64_t wait_for_poll_from_ticks() const {
    return std::max(wait_from_ticks_, first_ticks_);
  }
  // If a blocking call follows at once. The program did not go on for any poll's sake.
  [[nodiscard]] std::uint64_t wait_for_call_from_ticks() const {
    return is_mostly_work() ? last_ticks_ : first_ticks_;
  }

 private:
  struct Place {
    std::uint64_t id;
    std::uint64_t wait_from_ticks;
  };

  std::uint64_t last_ticks_ = 0;
  std::uint64_t first_ticks_ = 0;
  std::uint64_t failed_ticks_ = 0;  // When the latest poll returned, if it has.
  std::uint64_t outside_ticks_ = 0;
  std::uint64_t lost_ticks_ = 0;
  std::uint64_t slept_ticks_ = 0;
  std::uint64_t wait_from_ticks_ = 0;
  bool succeeded_ = false;
  std::size_t places_used_ = 0;
  std::array<Place, 8> places_{};
};

}  // namespace lastin::timeline
