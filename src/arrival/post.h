// How logic that does no I/O sends and receives messages.
#pragma once

#include <span>
#include <string_view>

#include "arrival/holdups.h"
#include "base/bytes.h"
#include "clock/bracket.h"
#include "clock/pause_detector.h"
#include "record/message.h"

namespace lastin {

// How a message came.
struct Envelope {
  NodeId from{};
  LocalTime received;                     // By the kernel's stamp, where there is one.
  const Bracket* bracket;                 // Of the edge with `from`. It lives as long as the Post.
  bool far = false;                       // From another host.
  const Holdups* holdups = nullptr;       // Of that edge too, if lastin carried the message.
  const PauseDetector* pauses = nullptr;  // This node's, if the message is the application's too.

  // The part of the message's way for which this node kept it from coming.
  [[nodiscard]] Nanos held_up_ns(Nanos transit_ns) const {
    // Twice the longest time between two resends.
    constexpr Nanos kResentNs = 800 * kMilli;
    return std::max(
        holdups != nullptr ? holdups->within_ns(transit_ns, received) : 0,
        pauses != nullptr ? pauses->kept_out_ns(received - transit_ns, received, kResentNs) : 0);
  }
};

// A message to another host that stayed long on this node: from its stamp until it had left.
struct LateSend {
  NodeId to{};
  Interval time;
};
inline constexpr std::size_t kKeptLateSends = 512;

// Delivers each message once, and in order for each sender, receiver and lane.
class Post {
 public:
  virtual ~Post() = default;

  [[nodiscard]] virtual NodeId self() const = 0;
  [[nodiscard]] virtual LocalTime now() = 0;
  // Straight to `to`, which then becomes a peer. `to` may be this node.
  virtual void send(NodeId to, std::string_view message) = 0;
  // The same for a message whose receiver times its way from `stamp`.
  virtual void send_stamped(NodeId to, std::string_view message, LocalTime /*stamp*/) {
    send(to, message);
  }
  // The same for upkeep, which may wait for other traffic rather than wake `to`.
  virtual void send_lazily(NodeId to, std::string_view message) { send(to, message); }
  // Along the world tree, for nodes that should not become peers. Only for the profiler's lane.
  virtual void route(NodeId to, std::string_view message) = 0;
  // The same for a barrier's records. Between two of its members, it passes only members.
  virtual void route_for(BarrierId /*barrier*/, NodeId to, std::string_view message) {
    route(to, message);
  }
  // This node's number for the tree that such a message takes, which is zero for the world's. Only
  // those that take one tree keep their order.
  [[nodiscard]] virtual std::size_t tree_to(BarrierId /*barrier*/, NodeId /*to*/) const {
    return 0;
  }

  // The latest kKeptLateSends, oldest first.
  [[nodiscard]] virtual std::span<const LateSend> late_sends() const { return {}; }

  // False if an application carries the messages, and so may give them to others, or in any order.
  [[nodiscard]] virtual bool streams() const { return true; }

  // Starts a message, in a buffer that is valid until the next call.
  ByteWriter& compose(MessageType type) {
    draft_.clear();
    draft_.id(type);
    return draft_;
  }

 protected:
  [[nodiscard]] const ByteWriter& draft() const { return draft_; }

 private:
  ByteWriter draft_;
};

inline void encode(LocalTime time, ByteWriter& out) { out.zigzag(time.ns); }
// What was local to the sender is a peer's time here.
inline PeerTime decode_peer_time(ByteReader& in) { return {in.span_ns()}; }

}  // namespace lastin
