// What a barrier's root asks other nodes about a run of an op, and how they answer.
#pragma once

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

  void encode(ByteWriter& out) const;
  static PeerQuestion decode(ByteReader& in);
};

struct PeerAnswer {
  NodeId peer{};
  bool runs_it = false;
  std::optional<Nanos> duration_ns;  // Of its own run at about that time, if it had one.
  bool forgot = false;               // It may have had a long one.
  std::uint64_t number = 0;          // Of that run, as in Outlier.
  // The duration of its run with the question's number, if that was a long one.
  std::optional<Nanos> same_number_ns;

  void encode(ByteWriter& out) const;
  static PeerAnswer decode(ByteReader& in);
};

// The message is the asker, the question, and bytes that the answer is to begin with.
void answer_peer_question(Tracer& tracer, Post& post, ByteReader& in);

}  // namespace lastin
