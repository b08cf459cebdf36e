// What both ends' timelines say about the messages that a call waited for. It is plain data, which
// travels between agents.
#pragma once

#include <optional>
#include <vector>

#include "agent/placement.h"
#include "agent/run_clock.h"
#include "timeline/format.h"

namespace lastin::agent {

// Waking an idle core can take 100 us on a healthy machine.
inline constexpr Nanos kLeastLinkDelayNs = 250 * kMicro;

// What a rank had under way with a message.
struct Load {
  std::uint64_t bytes = 0;          // Of the sends that it posted with it, with no wait in between,
  std::uint64_t posts = 0;          // and how many sends and receives those were.
  std::uint64_t earlier_bytes = 0;  // Of its few sends before them, which may still be queued.
  timeline::Spread spread = 0;      // The widest of those posts.

  void raise_to(const Load& other) {
    bytes = std::max(bytes, other.bytes);
    posts = std::max(posts, other.posts);
    earlier_bytes = std::max(earlier_bytes, other.earlier_bytes);
    spread = std::max(spread, other.spread);
  }
};

// A message that a call waited for, from `from` to `to`.
struct AwaitedMessage {
  NodeId waiter{};
  NodeId peer{};
  bool inbound = false;
  std::uint32_t tag = 0;
  RunTime from;
  RunTime to;
  Nanos error_ns = 0;  // Of the waiter's clock.
  // These two are of a send, and do not travel.
  std::uint64_t sent_bytes = 0;
  bool eager = false;  // Every library completes it without its receiver.
};

// The peer's side of it.
struct FarEnd {
  RunTime posted;
  Nanos error_ns = 0;  // Against the waiter's clock.
  Load load;
  Nanos away_ns = 0;  // Of the wait since it posted: outside the library, or off its core.
  RunTime done;       // When its own wait for the message ended, or else the waiter's.
  std::uint64_t sent_bytes = 0;
};

// One run of a call. Times count from when the waiter and all its peers had posted.
struct Transfer {
  struct Peer {
    NodeId rank{};
    bool inbound = false;
    // How long it took at most, if it is inbound and one of the call's largest.
    std::optional<Nanos> flight_ns;
  };

  RunTime to;
  Load load;              // The most of any end.
  Nanos transfer_ns = 0;  // Less the time for which an end was away.
  Nanos sure_ns = 0;      // The same, however far off the clocks are.
  // How long the last of its largest messages between hosts took at most, if it was waited for,
  std::optional<Nanos> flight_ns;
  Load flight_load;         // and what that surely had to share the link with.
  std::vector<Peer> peers;  // On other hosts, whose messages may have been the last to get through.
};

// Successive runs of one call on one rank.
struct TransferSeries {
  NodeId rank{};
  bool earlier = false;  // They are from long before the time that was asked about.
  std::vector<Transfer> runs;
};

// Asks a host how a call went on a few of its ranks, at about the time of one that took long.
struct SeriesQuestion {
  std::uint64_t site = 0;
  RunTime from;
  RunTime to;
};

struct SeriesAnswer {
  std::vector<TransferSeries> series;
  std::uint64_t largest_bytes = 0;  // Of what any of its ranks sent to another host at that time.
};

// A null end is one whose post, or its size, is not known.
using FarEnds = std::vector<std::optional<FarEnd>>;

void encode(const std::vector<AwaitedMessage>& messages, ByteWriter& out);
void encode(const FarEnds& ends, ByteWriter& out);
void encode(const SeriesQuestion& question, ByteWriter& out);
void encode(const SeriesAnswer& answer, ByteWriter& out);
// These throw Malformed.
std::vector<AwaitedMessage> decode_awaited_messages(ByteReader& in, const Placement& placement);
FarEnds decode_far_ends(ByteReader& in);
SeriesQuestion decode_series_question(ByteReader& in);
SeriesAnswer decode_series_answer(ByteReader& in, const Placement& placement);

}  // namespace lastin::agent
