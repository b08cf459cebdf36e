// What all ranks do together as MPI starts and ends, by messages along one tree.
//
// The library's own collectives will not do. Open MPI gathers by having all send to rank 0, which
// over TCP keeps a socket for each, and every other kind connects pairs of its own. Here a rank's
// parent is its number with the lowest octal digit that is not zero cleared. So 4,096 ranks are
// four hops deep, none has over 28 neighbours, and most messages stay within a host's block of
// ranks. A rank sleeps in a long wait, which leaves its core to the agent that it waits for.
//
// A rank has taken every message that is meant for it before it returns, and MPI keeps each pair's
// in order, so none is matched with a call of the program's.
#pragma once

#include <mpi.h>

#include <climits>
#include <string_view>

#include "probe/mpi/process.h"

namespace lastin::mpi {

inline constexpr int kForeverMs = INT_MAX;

// False if the request fails, or is still pending after that time.
bool await_request(MPI_Request& request, int limit_ms);

class RankTree {
 public:
  RankTree() = default;
  // MPI_COMM_WORLD, or a duplicate.
  explicit RankTree(MPI_Comm world);

  [[nodiscard]] int rank() const { return rank_; }
  [[nodiscard]] int size() const { return size_; }

  // Every rank must make the same of these calls, in the same order.

  // Gives all ranks `merge(lower, higher)` of all their values.
  template <class Value>
  [[nodiscard]] Value combine(Value value, auto merge) const {
    combine_within(kForeverMs, value, merge);
    return value;
  }
  // Makes `value` the least of all ranks'. False if a message fails, or takes longer than the
  // limit. The library may then still read `value`, and the tree is of no further use.
  bool find_least(int& value, int limit_ms) const;
  // The lowest rank for which `condition` holds, or else the size.
  [[nodiscard]] int first_with(bool condition) const;
  void meet() const;
  // For ranks of which some know that all have lastin, and the others are in doubt. Those wait that
  // long for a neighbour's word, and if none comes return false, having sent and taken nothing.
  [[nodiscard]] bool spread_word(bool knows, int limit_ms) const;
  // On rank 0, everyone's as messages in a row: each is its length in 32 bits, and its bytes.
  [[nodiscard]] Buffer<char> gather(std::string_view mine) const;
  [[nodiscard]] Buffer<char> broadcast(std::string_view first_ranks) const;

 private:
  static constexpr int kRadix = 8;
  static constexpr int kMostChildren = (kRadix - 1) * 11;  // An int has that many digits.

  template <class Value>
  bool combine_within(int limit_ms, Value& value, auto merge) const {
    for (const int child : children()) {
      Value higher{};
      if (!receive(child, &higher, sizeof higher, limit_ms)) return false;
      value = merge(value, higher);
    }
    return (rank_ == 0 || send(parent_, &value, sizeof value, limit_ms)) &&
           pass_down(&value, sizeof value, limit_ms);
  }
  [[nodiscard]] std::span<const int> children() const { return {children_.data(), child_count_}; }
  bool pass_down(void* bytes, std::size_t size, int limit_ms = kForeverMs) const;
  bool send(int to, const void* bytes, std::size_t size, int limit_ms = kForeverMs) const;
  bool receive(int from, void* bytes, std::size_t size, int limit_ms = kForeverMs) const;

  MPI_Comm world_{};
  int rank_ = 0;
  int size_ = 0;
  int parent_ = 0;
  std::array<int, kMostChildren> children_{};  // Ascending, as are the blocks below them.
  std::size_t child_count_ = 0;
};

}  // namespace lastin::mpi
