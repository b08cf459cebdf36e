// Puts the program's own threads on the path: each stretch between two calls of one thread is an op
// "(main)".
#pragma once

#include <bitset>
#include <list>

#include "inband/tracer.h"

namespace lastin {

// A stretch is compared with others between the same two calls. A call is told from others by its
// subject: the kind of op that it spawns, the barrier that it arrives at, or one of these.
inline constexpr std::uint64_t kSendCall = hash_name("send");
inline constexpr std::uint64_t kWaitCall = hash_name("wait");
inline constexpr std::uint64_t kMessageWaitCall = hash_name("wait for a message");
inline constexpr std::uint64_t kReceiveCall = hash_name("receive");
// The source of the stretches that got no place of their own. They cannot be compared.
inline constexpr std::string_view kOtherPlaces = "at one of too many places";
// The same for those that may have begun at another time, since their threads could not be
// followed.
inline constexpr std::string_view kOtherThreads = "on one of too many threads";

constexpr bool can_be_compared(std::string_view source) {
  return source != kOtherPlaces && source != kOtherThreads;
}

// What a thread has spent on polling for events.
struct PolledWaits {
  Origin event;     // The last of them,
  LocalTime until;  // and when the wait for that was over.
  Nanos total_ns = 0;
};

// Calls are about the thread that makes them. Threads that wait, and use the same ops or barriers,
// take turns on one path, as in a pool, unless they wait at the same time. One that never waits is
// a helper, which goes on from such a thread, or else from the latest that waited, and is on no
// other thread's path.
class OwnThread {
 public:
  // Takes those of the calling thread since that time.
  using PollSource = std::optional<PolledWaits> (*)(LocalTime since);

  // The most that the calling thread's age can be.
  using AgeSource = Nanos (*)();

  OwnThread(Tracer& tracer, const Origin& start, PollSource polls = nullptr,
            AgeSource age_ns = nullptr)
      : tracer_(tracer),
        polls_(polls),
        age_ns_(age_ns),
        running_(tracer.workers()),
        threads_{{.origin = start, .since = start.at}},
        leaders_excess_ns_(start.summary.end.excess_ns) {}

  // The thread makes a call, whose origin this returns. A very short stretch only adds to the wait
  // of the next link, unless the call needs an op to start a chain at.
  const Origin& call(std::uint64_t subject, bool needs_op, LocalTime now);
  // The thread calls wait(), for a message if it has a sender. If that blocks, resume() follows.
  void wait(bool blocks, LocalTime now, std::optional<NodeId> sender = {});
  // The thread goes on after waiting for `event`.
  void resume(const Origin& event, LocalTime now);
  // Its latest call was a wait() for that, which did not block.
  void waited_for(const Origin& event);
  // For each op on a worker. `ready` must stay valid until it has returned. It has ended only
  // if it did not fail.
  void op_began(std::size_t worker, Kind& kind, const Origin& ready, LocalTime now) {
    running_[worker] = {&kind, &ready, now};
  }
  void op_returned(std::size_t worker) { running_[worker] = {}; }
  void op_ended(Kind& kind, const Origin& end);
  // For each event of the node, in case a thread waits for it by means of its own.
  void notice(const Origin& event, bool polled) {
    // No thread can learn of a message without asking for it.
    if (event.release.by == DelayedBy::message && !polled && blocked_.none()) return;
    if (event.summary.end.excess_ns > leaders_excess_ns_) delayed_ = event;
    if (polled) polled_ = event;
  }

 private:
  // Further pairs of calls share one typical duration.
  static constexpr std::size_t kMaxPlaces = 512;
  // Past this, a thread is forgotten, and is new at its next call.
  static constexpr std::size_t kMaxThreads = 256;
  // Further waits in a row end at one place.
  static constexpr std::uint64_t kMaxWaits = 32;
  static constexpr std::size_t kMaxRow = 256;

  using Threads = std::bitset<kMaxThreads>;  // By slot.

  // Those of a thread since its latest other call. Nodes differ in their number of neighbours, so
  // what follows the waits for messages must not depend on how many there were.
  struct Waits {
    std::uint64_t all = 0;
    std::uint64_t rounds = 0;  // Here a row of messages counts as the most that one node sent.
    std::uint64_t before_row = 0;
    std::vector<NodeId> row;
    std::uint64_t calls_before = 0;  // In a row, since the waits before these.

    void add(std::optional<NodeId> sender);
  };

  struct Thread {
    std::uint64_t serial = 0;  // Zero until a thread has called.
    std::size_t slot = 0;
    bool waits = false;
    Threads blocked_at_call;              // Those that were waiting at its latest call,
    Threads in_this_wait;                 // those that have been during its latest wait,
    Threads beside;                       // and during any, since the one for its latest trigger.
    std::vector<std::uint64_t> subjects;  // The ops and barriers that it has used, sorted,
    Threads shares;                       // and those that have used one of them too.
    bool doubtful = false;                // It is not known when its current stretch began.
    std::uint64_t previous_subject = 0;
    Waits waits_since;
    Origin origin;
    LocalTime since;                   // When the current stretch began.
    std::array<LocalTime, 2> calls{};  // Its latest two, in order.

    [[nodiscard]] bool works_with(const Thread& other) const;
    void go_on(const Origin& event, LocalTime now) {
      if (event.at >= origin.at) origin = event;
      since = now;
    }
  };

  // The threads that each go from a barrier's trigger straight to its next arrival.
  struct Team {
    Threads arrived;       // At the open generation,
    std::size_t size = 0;  // and how many did at the one before.

    // Ends the generation if that thread has arrived at it.
    void come_round(std::size_t slot);
  };

  struct Running {
    Kind* kind = nullptr;
    const Origin* ready = nullptr;
    LocalTime began;
  };

  void note_leader() { leaders_excess_ns_ = leader_->origin.summary.end.excess_ns; }
  [[nodiscard]] bool was_born_long_after(LocalTime time, LocalTime now) const;
  Thread& caller(std::uint64_t subject, LocalTime now);
  [[nodiscard]] std::string_view name_of(std::uint64_t subject) const;
  bool completes_team(const Thread& thread, std::uint64_t subject);
  Kind& kind_of(Thread& thread, std::uint64_t subject);
  void notice_unended_ops(const Thread& thread, const Kind& kind, LocalTime now);
  [[nodiscard]] bool only_waited(const Thread& thread, const Kind& kind, LocalTime now) const;
  Nanos skip_polling(Thread& thread, Kind& kind, LocalTime now);

  Tracer& tracer_;
  PollSource polls_;
  AgeSource age_ns_;
  HotVector<Running> running_;  // By worker.
  // The latest op, unless a call has followed it, and when it ended.
  std::pair<Kind*, LocalTime> unfollowed_;
  LocalTime called_{std::numeric_limits<Nanos>::min() / 2};
  std::unordered_map<const Kind*, Nanos> before_polling_ns_;  // In its latest stretch that polled.
  std::uint64_t forgotten_serial_ = 0;                        // The highest.
  std::unordered_map<std::uint64_t, Kind*> places_;
  std::unordered_map<std::uint64_t, Team> teams_;  // By barrier.
  Threads blocked_;
  std::list<Thread> threads_;           // The latest caller first.
  Thread* leader_ = &threads_.front();  // The latest that waited, or else the first that called.
  Nanos leaders_excess_ns_;             // A copy, since every event is held against it.
  Origin delayed_;  // The latest event with more excess behind it than the leader has,
  Origin polled_;   // and the latest that a thread had asked for too soon.
};

}  // namespace lastin
