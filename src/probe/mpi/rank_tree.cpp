#include "probe/mpi/rank_tree.h"

#include <mpi.h>

#include <bit>
#include <cstring>

#include "probe/mpi/wait_until.h"

namespace lastin::mpi {
namespace {

constexpr int kTag = 0;

void complete(MPI_Request& request) {
  int done = 0;
  for (Waited waited; PMPI_Test(&request, &done, MPI_STATUS_IGNORE) == MPI_SUCCESS && done == 0;) {
    pause_between_polls(waited.us());
  }
}

}  // namespace

RankTree::RankTree(MPI_Comm world) : world_(world) {
  PMPI_Comm_rank(world_, &rank_);
  PMPI_Comm_size(world_, &size_);
}

void RankTree::send(int to, const void* bytes, std::size_t size) const {
  MPI_Request request{};
  PMPI_Isend(bytes, static_cast<int>(size), MPI_BYTE, to, kTag, world_, &request);
  complete(request);
}

void RankTree::receive(int from, void* bytes, std::size_t size) const {
  MPI_Request request{};
  PMPI_Irecv(bytes, static_cast<int>(size), MPI_BYTE, from, kTag, world_, &request);
  complete(request);
}

// The largest subtree first, since it has furthest to go.
void RankTree::pass_down(void* bytes, std::size_t size) const {
  if (rank_ != 0) receive(parent(), bytes, size);
  for (auto step = static_cast<int>(std::bit_floor<unsigned>(size_)); step > 0; step /= 2) {
    if (has_child(step)) send(rank_ + step, bytes, size);
  }
}

int RankTree::first_with(bool condition) const {
  return combine(condition ? rank_ : size_,
                 [](int one, int other) { return std::min(one, other); });
}

void RankTree::meet() const { std::ignore = first_with(true); }

Buffer<char> RankTree::gather(std::string_view mine) const {
  const auto own = static_cast<std::uint32_t>(mine.size());
  std::array<std::size_t, 32> lengths{};
  std::size_t children = 0;
  std::size_t total = sizeof own + own;
  for (; has_child(1 << children); ++children) {
    receive(rank_ + (1 << children), &lengths[children], sizeof total);
    total += lengths[children];
  }
  if (rank_ != 0) send(parent(), &total, sizeof total);

  Buffer<char> all(total);
  std::memcpy(all.data(), &own, sizeof own);
  char* next = std::ranges::copy(mine, all.data() + sizeof own).out;
  for (std::size_t child = 0; child < children; next += lengths[child++]) {
    receive(rank_ + (1 << child), next, lengths[child]);
  }
  if (rank_ != 0) send(parent(), all.data(), total);
  return all;
}

Buffer<char> RankTree::broadcast(std::string_view first_ranks) const {
  std::size_t length = first_ranks.size();
  pass_down(&length, sizeof length);
  Buffer<char> message(length);
  if (rank_ == 0) std::ranges::copy(first_ranks, message.data());
  pass_down(message.data(), length);
  return message;
}

}  // namespace lastin::mpi
