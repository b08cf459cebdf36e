// What one node sends another in one packet, before it is signed.
#pragma once

#include <array>
#include <optional>

#include "net/channel.h"
#include "os/clock_id.h"

namespace lastin {

inline constexpr std::uint8_t kWireVersion = 8;
inline constexpr std::size_t kLanes = 2;
// Between hosts a datagram fits an ordinary network's packet, with its signature.
inline constexpr std::size_t kFarDatagramBytes = 1'400;
inline constexpr std::size_t kNearDatagramBytes = 16'000;
inline constexpr std::size_t kMaxHeaderBytes = 148;

// A reading of the sender's clock, for one numbered transmission.
struct Reading {
  std::uint64_t number = 0;
  Nanos ns = 0;
};

struct Datagram {
  NodeId from{};
  NodeId to{};
  std::uint32_t incarnation = 0;
  bool answer_now = false;
  bool watched = false;  // The edge is a tree's: each end keeps it warm and expects that.
  bool deaf = false;     // The sender has not heard from the receiver for a while.
  bool stamped = false;  // The kernel's stamp for this transmission will follow.
  // With profiling on:
  std::optional<Reading> sent;  // This transmission.
  std::optional<Reading> echo;  // When one of the receiver's came.
  std::optional<Reading> late;  // When an earlier one of the sender's really left.

  struct LaneState {
    std::uint64_t acked = 0;
    bool gap = false;
    std::optional<Chunk> chunk;
  };
  std::array<LaneState, kLanes> lanes;
  // Counts the sender's datagrams to this receiver, so that a repeat is no sign of life.
  std::uint64_t serial = 0;

  // For how many more seconds the sender takes the network to be losing datagrams.
  std::uint8_t lossy_s = 0;
  ClockId clock = ClockId::own;  // The sender's, within a host.

  void encode(ByteWriter& out) const;
  // The chunks point into `bytes`. Throws Malformed.
  static Datagram decode(std::string_view bytes);
};

}  // namespace lastin
