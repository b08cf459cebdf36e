// What a barrier's root asks other nodes about a run of an op, and how they answer.
#pragma once

#include <map>
#include <string>

#include "inband/tracer.h"

namespace lastin {

// A run of an op, on the paths' common time.
struct PeerQuestion {
  KindId kind{};
  Nanos end_ns = 0;
  Nanos duration_ns = 0;
  bool hog = false;          // Then the duration is what the op cost another, by keeping a worker.
  std::uint64_t number = 0;  // As in Outlier.
  // If it is a stretch of the own thread. That has a shorter link where it had to poll.
  Nanos stretch_typical_ns = 0;
  Nanos since_ns = 0;  // Where its generation began.
  // If not zero, the question is about so many brief runs. The times are then those from
  // the first to the last, among which lie `long_runs` others.
  std::uint64_t brief_runs = 0;
  std::uint64_t long_runs = 0;
  // It goes to the run's own node: for what the op mostly takes there, or with `stalled_at`, for
  // what other senders' messages took meanwhile.
  bool of_own_runs = false;
  // If set, the question is about the wait before a run, which that sender or relay held up. The
  // answer is what a like wait lost.
  std::optional<NodeId> stalled_at;

  void encode(ByteWriter& out) const;
  static PeerQuestion decode(ByteReader& in);
};

struct PeerAnswer {
  NodeId peer{};
  bool runs_it = false;              // It ever has.
  std::optional<Nanos> duration_ns;  // Of its like run, or their mean, if it had any.
  bool unsure = false;               // It may have had a long one: it forgot, or is still in it.
  std::uint64_t number = 0;          // Of that run, as in Outlier.
  // The duration of its run with the question's number, if that was a long one.
  std::optional<Nanos> same_number_ns;

  void encode(ByteWriter& out) const;
  static PeerAnswer decode(ByteReader& in);
};

// On any node. One that is still in its like run answers once that is as long as the late one, if
// the root can wait for that.
class PeerAnswerer {
 public:
  PeerAnswerer(Tracer& tracer, Post& post) : tracer_(tracer), post_(post) {}

  // The message is the asker, the question, and bytes that the answer is to begin with, of which
  // the first are the barrier's id.
  void on_question(ByteReader& in);
  [[nodiscard]] LocalTime next_timer() const {
    return put_off_.empty() ? LocalTime::never() : put_off_.begin()->first;
  }
  void on_timer(LocalTime now);

 private:
  struct Asked {
    NodeId root{};
    PeerQuestion question;
    BarrierId barrier{};
    std::string address;
  };

  void answer(Asked asked, bool may_wait);

  Tracer& tracer_;
  Post& post_;
  std::multimap<LocalTime, Asked> put_off_;
};

}  // namespace lastin
