// One question, put to several collectors until their answers are enough. It never waits for a
// slow collector that it does not need, and it uses no reply from one that is still catching up.
#pragma once

#include <functional>

#include "store/channel.h"

namespace lastin {

class Poll {
 public:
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
  };
  using Enough = std::function<bool()>;

  // With a stagger, a collector is asked only once those before it have failed or taken that long.
  Poll(Channel& channel, Request request, std::span<const Slot> slots, Nanos stagger_ns = 0);

  // Asks, and asks again, until enough() or until more waiting seems useless, and returns
  // enough(). Throws BadInput if every collector refuses.
  bool until(const Enough& enough);
  // The same, for no longer than this.
  bool until(const Enough& enough, Nanos limit_ns);
  // Waits until each collector has answered, failed, or been silent for this long, which may have
  // begun in an earlier poll.
  void hear_all(Nanos limit_ns);
  // Waits, no longer than this, until all collectors but one have replied, or the rest have failed.
  void hear_most(Nanos limit_ns = kSecond);

  [[nodiscard]] bool all_tried() const;
  [[nodiscard]] const std::vector<Voter>& voters() const { return voters_; }
  std::vector<Voter>& voters() { return voters_; }
  // What is wrong with the collectors, for an Unsure about `subject`.
  [[nodiscard]] std::string doubt(std::string_view subject) const;

 private:
  [[nodiscard]] bool hopeful() const;
  void step(LocalTime deadline);

  Channel& channel_;
  Request request_;
  std::vector<Voter> voters_;
};

}  // namespace lastin
