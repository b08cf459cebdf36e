// How a task runtime's threads are written. A task is work, and the time between two is a call.
//
// Whatever a task needs last is supplied by some thread, which then makes the task ready. So the
// call before a task awaits a place on that thread's lane, and no graph of tasks is kept.
//
// This header needs no C++ runtime, since it is compiled into probes.
#pragma once

#include <string_view>

#include "base/link_kind.h"
#include "timeline/format.h"

namespace lastin::timeline {

// The calls of the sites at which a task ends, and at which it calls the runtime.
inline constexpr std::string_view kBetweenTasks = "runtime: end of a task";
inline constexpr std::string_view kCalledByTask = "runtime: call from a task";
// That of the wait before a task.
inline constexpr std::string_view kScheduling = "runtime: scheduling";
// That of an absence of the thread that carries transfers, which began at the handover's place.
inline constexpr std::string_view kCarrierAway = "runtime: stalled communication thread";

// It is awaited with no action. A message beside it ended the wait, if that was posted later.
struct Handover {
  OpIndex op = 0;  // Its call names the wait, and has the usual time.
  std::uint16_t lane = 0;
  bool queued = false;          // The task was ready before its worker was free.
  std::uint64_t age_ticks = 0;  // Of the place, at the end of the call. It is rounded down.

  [[nodiscard]] Post post() const {
    const auto age = static_cast<double>(static_cast<std::int64_t>(age_ticks + 2));
    const auto packed = static_cast<std::uint32_t>(std::bit_cast<std::uint64_t>(age) >> kDropped);
    return {Action::none, op, packed * 2 * kLanes | (queued ? kLanes : 0U) | lane};
  }
  static constexpr bool is_in(const Post& post) {
    return post.action == Action::none && post.group != 0;
  }
  static Handover in(const Post& post) {
    const std::uint64_t packed = post.key / (2 * kLanes);
    const auto age = std::bit_cast<double>(std::uint64_t{1} << 62 | packed << kDropped);
    return {post.group, static_cast<std::uint16_t>(post.key % kLanes), (post.key & kLanes) != 0,
            static_cast<std::uint64_t>(std::min(age, 0x1p60)) - 2};
  }

 private:
  static constexpr std::uint32_t kLanes = 512;
  static_assert(Segment::kMostLanes <= kLanes);
  // An age keeps 6 bits of a double's exponent, and 16 of its fraction.
  static constexpr int kDropped = 36;
};

}  // namespace lastin::timeline
