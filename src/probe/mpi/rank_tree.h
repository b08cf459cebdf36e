// What all ranks do together inside MPI_Init, by messages along one binomial tree.
//
// The library's own collectives will not do. Open MPI gathers by having all send to rank 0, which
// over TCP keeps a socket for each, and every other kind connects pairs of its own. Here a rank
// talks to log2(size) others at most, and to two on average. It also sleeps in a long wait, which
// leaves its core to the agent that it waits for.
//
// A rank has taken every message that is meant for it before it returns, and MPI keeps each pair's
// in order, so none is matched with a call of the program's.
#pragma once

#include <mpi.h>

#include <string_view>

#include "probe/mpi/process.h"

namespace lastin::mpi {

class RankTree {
 public:
  // MPI_COMM_WORLD, or a duplicate.
  explicit RankTree(MPI_Comm world);

  [[nodiscard]] int rank() const { return rank_; }
  [[nodiscard]] int size() const { return size_; }

  // Every rank must make the same of these calls, in the same order.

  // Gives all ranks `merge(lower, higher)` of all their values.
  template <class Value>
  Value combine(Value value, auto merge) const {  // NOLINT(modernize-use-nodiscard)
    for (int step = 1; has_child(step); step *= 2) {
      Value higher{};
      receive(rank_ + step, &higher, sizeof higher);
      value = merge(value, higher);
    }
    if (rank_ != 0) send(parent(), &value, sizeof value);
    pass_down(&value, sizeof value);
    return value;
  }
  // The lowest rank for which `condition` holds, or else the size.
  [[nodiscard]] int first_with(bool condition) const;
  void meet() const;
  // On rank 0, everyone's as messages in a row: each is its length in 32 bits, and its bytes.
  [[nodiscard]] Buffer<char> gather(std::string_view mine) const;
  [[nodiscard]] Buffer<char> broadcast(std::string_view first_ranks) const;

 private:
  [[nodiscard]] int parent() const { return rank_ & (rank_ - 1); }
  // Whether the rank `step` after this one, a power of two, is its child.
  [[nodiscard]] bool has_child(int step) const {
    return rank_ % (2 * step) == 0 && rank_ + step < size_;
  }
  void pass_down(void* bytes, std::size_t size) const;
  void send(int to, const void* bytes, std::size_t size) const;
  void receive(int from, void* bytes, std::size_t size) const;

  MPI_Comm world_;
  int rank_ = 0;
  int size_ = 0;
};

}  // namespace lastin::mpi
