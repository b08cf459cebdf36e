// The messages of a walk. It goes from node to node with the links found so far, and sends them to
// the barrier's root as a fragment when it ends or has grown large.
#pragma once

#include <map>
#include <vector>

#include "inband/router.h"
#include "record/path_summary.h"

namespace lastin {

// An op runs only now and then if its node has made this many steps without it.
inline constexpr std::size_t kOccasionalSteps = 8;

// A walk that passes more outsiders in a row reports along the world tree.
inline constexpr std::size_t kMostLegsHome = 16;

// Which chain a walk is for.
struct WalkId {
  BarrierId barrier{};
  Generation generation{};
  std::uint8_t chain = 0;

  void encode(ByteWriter& out) const;
  static WalkId decode(ByteReader& in);
  bool operator==(const WalkId&) const = default;
};

enum class WalkEnd : std::uint8_t {
  not_yet,
  whole,   // At the start, or at an earlier trigger of the same barrier.
  held,    // At a link that an earlier generation's walk has taken.
  folded,  // Out of ring, at the limit on length, or where many barriers' walks have been.
};

// A link whose names are still ids.
struct WalkedLink {
  Link link;
  KindId kind{};
  BarrierId barrier{};
  bool occasional = false;   // It held up the next op's worker for long, and seldom runs.
  std::uint64_t number = 0;  // As in Outlier.

  void encode(ByteWriter& out) const;
  static WalkedLink decode(ByteReader& in);
};

struct Walk {
  WalkId id;
  NodeId root{};
  OpId next{};         // On the node that gets this message.
  Nanos since_ns = 0;  // Where the previous generation's path ended.
  // What the generation took beyond its usual time and its path's excess, if a millisecond or more.
  Nanos unexplained_ns = 0;
  Nanos recent_steps_ns = 0;  // If so, the length of the kOccasionalSteps before it.
  std::size_t crossings = 0;  // Of other barriers, so far.
  std::size_t sent = 0;       // Links that the root has been sent.
  std::size_t found = 0;      // Those, and the ones in `links`.
  // Once it has one, it takes no more links, and only fetches outliers.
  WalkEnd ending = WalkEnd::not_yet;
  Generation held_by{};
  PathSummary summary;  // Of the last link found.
  std::string_view links;
  // Outside its barrier's members: the legs that lead back to one, the last to be taken first.
  std::vector<Leg> way_home;

  void encode(ByteWriter& out) const;
  static Walk decode(ByteReader& in, PathSummary& likely);
};

struct Fragment {
  WalkId id;
  std::size_t offset = 0;  // Of its first link, in the chain.
  WalkEnd ending = WalkEnd::not_yet;
  Generation held_by{};
  OpId next{};          // The op before the last link.
  PathSummary summary;  // Of the last link, if the ending is `held` or `folded`.
  std::string_view links;
  std::size_t way = 0;  // Those of one sender and way keep their order.

  // One for each node at the other end, and way. With the outliers in each, fragments would be
  // several times the size of arrivals, and fall behind them.
  using Streams = std::map<std::pair<NodeId, std::size_t>, PathSummaryStream>;

  void encode(NodeId from, PathSummaryStream& stream, ByteWriter& out) const;
  static Fragment decode(ByteReader& in, Streams& streams, PathSummary& likely);
};

}  // namespace lastin
