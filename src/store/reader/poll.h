// One question, put to several collectors until their answers are enough. It never waits for a
// slow collector that it does not need, and it uses no reply from one that is still catching up.
#pragma once

#include <deque>
#include <functional>

#include "store/log/channel.h"

namespace lastin {

// Time for a collector to come back, or for two that have just started to meet.
inline constexpr Nanos kShortWait = 400 * kMilli;
// For one that is slow to give its first answer, or says that it is catching up. A command that
// waits this long in vain must still end within two seconds, on a machine that stalls too.
inline constexpr Nanos kLongWait = 1200 * kMilli;
// A large run takes a collector a while to erase, and an inspection waits for the disk too.
inline constexpr Nanos kSlowDiskLimit = 20 * kSecond;

class Poll {
 public:
  // Gets nothing if the collector failed, or is catching up.
  using Done = std::function<void(std::optional<Reply>)>;
  struct Voter {
    Slot slot{};
    std::optional<Reply> reply;  // The latest.
    std::string error = "no answer";
    bool refused = false;
    bool catching_up = false;
    bool timed_out = false;
    bool asked = false;
    bool settled = false;  // It has answered this question or failed to,
    bool tried = false;    // or else it was still busy with an older one.
    LocalTime due;
    std::deque<std::pair<Request, Done>> side_requests;
    bool asked_aside = false;  // The first of them is under way.
  };
  using Enough = std::function<bool()>;

  // With a stagger, a collector is asked only once those before it have failed or taken that long.
  Poll(Channel& channel, Request request, std::span<const Slot> slots, Nanos stagger_ns = 0);

  // Asks, and asks again, until enough() or until more waiting seems useless, and returns
  // enough(). If not, it gives up. Throws BadInput if all collectors but one refuse.
  bool until(const Enough& enough);
  // Collectors that owe a reply are then hardly waited for by polls that follow closely, so that a
  // command waits only once.
  void give_up();
  [[nodiscard]] bool given_up(Slot slot) const;
  // A wait of that length, or a brief one if two collectors have been given up already.
  [[nodiscard]] Nanos timeout_ns(Nanos wait_ns) const;
  // Asks until enough(), for no longer than this.
  bool within(Nanos limit_ns, const Enough& enough);
  // Likewise until each of these collectors has replied.
  void hear_from(const std::function<bool(Slot)>& awaited, Nanos limit_ns);
  // Has these calls put another request to one collector, once, as soon as it is free.
  void ask_aside(Slot slot, Request request, Done done);
  // A collector is keeping such a request waiting.
  [[nodiscard]] bool held_up() const;
  // Waits until each collector has answered, failed, been given up, or been silent for this long,
  // which may have begun in an earlier poll.
  void hear_all(Nanos limit_ns);
  // Waits, no longer than this, until all collectors but one have replied, or the rest have failed.
  // If two are still mute, it gives up and returns false.
  bool hear_most(Nanos limit_ns = kSecond);

  // All its limits are on this clock, which leaves out time in which this process stood still.
  [[nodiscard]] Nanos waited_ns() const { return waited_ns_; }
  [[nodiscard]] bool all_tried() const;
  [[nodiscard]] const std::vector<Voter>& voters() const { return voters_; }
  std::vector<Voter>& voters() { return voters_; }
  // What is wrong with the collectors, for an Unsure about `subject`.
  [[nodiscard]] std::string doubt(std::string_view subject) const;

 private:
  [[nodiscard]] Nanos worth_waiting_ns() const;
  void take(Voter& voter, Outcome outcome);
  void step(LocalTime deadline);

  Channel& channel_;
  Request request_;
  std::vector<Voter> voters_;
  LocalTime stepped_at_;
  Nanos waited_ns_ = 0;
};

}  // namespace lastin
