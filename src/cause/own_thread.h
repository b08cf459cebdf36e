// Puts the program's own thread on the path: each stretch between two of its calls is an op
// "(main)".
#pragma once

#include "cause/tracer.h"

namespace lastin {

// A stretch is compared with others between the same two calls. A call is told from others by its
// subject: the kind of op that it spawns, the barrier that it arrives at, or one of these.
inline constexpr std::uint64_t kSendCall = hash_name("send");
inline constexpr std::uint64_t kWaitCall = hash_name("wait");

class OwnThread {
 public:
  OwnThread(Tracer& tracer, LocalTime start)
      : tracer_(tracer), origin_{.at = start}, since_(start) {}

  // The thread makes a call, whose origin is then `origin()`. A very short stretch only adds to the
  // wait of the next link, unless the call needs an op to start a chain at.
  void call(std::uint64_t subject, bool needs_op, LocalTime now);
  // The thread goes on after waiting for `event`.
  void resume(const Origin& event, LocalTime now);
  // For each event of the node, in case the thread waits for it by means of its own.
  void notice(const Origin& event) {
    if (event.summary.end.excess_ns > origin_.summary.end.excess_ns) delayed_ = event;
  }
  [[nodiscard]] const Origin& origin() const { return origin_; }

 private:
  // Further pairs of calls share one typical duration.
  static constexpr std::size_t kMaxPlaces = 128;

  Kind& kind_of(std::uint64_t subject);
  [[nodiscard]] bool only_waited(const Kind& kind, LocalTime now) const;

  Tracer& tracer_;
  const Label label_{"(main)"};
  std::unordered_map<std::uint64_t, Kind*> places_;
  std::uint64_t previous_subject_ = 0;
  Origin origin_;
  LocalTime since_;  // When the current stretch began.
  Origin delayed_;   // The latest event with more excess behind it than the thread has.
};

}  // namespace lastin
