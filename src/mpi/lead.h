// What another rank knows that may explain why a call here took long.
#pragma once

#include <optional>

#include "record/trail.h"
#include "tree/post.h"

namespace lastin::mpi {

// The second byte of the adapter's messages.
enum class Note : std::uint8_t {
  batch,
  results,
  name,
  progress,
  question,
  answer,
  claim,
  grant,
  scout,
  peak
};

inline ByteWriter& compose(Post& post, Note note) {
  ByteWriter& out = post.compose(MessageType::adapter);
  out.id(note);
  return out;
}

// A call that waits to hear what released it.
enum class WaitId : std::uint64_t {};

// A time in which a rank had posted its part, but could not move it along.
struct Hold {
  OpRef by;  // The work that kept it out of MPI. No op means that it was stopped.
  LocalTime end;
  Nanos length_ns = 0;
};

struct Lead {
  OpRef from;  // The op that ended as the other side was posted.
  LocalTime at;
  Nanos error_ns = 0;
  std::optional<Hold> hold;
};

// Times are written relative to `base`, and read onto the local clock.
void encode(const std::optional<Hold>& hold, LocalTime base, ByteWriter& out);
void encode(const Lead& lead, LocalTime base, ByteWriter& out);
std::optional<Hold> decode_hold(PeerTime base, const Bracket& bracket, ByteReader& in);
Lead decode_lead(PeerTime base, const Bracket& bracket, ByteReader& in);

}  // namespace lastin::mpi
