#include "probe/mpi/rank_tree.h"

#include <cstring>

#include "probe/mpi/wait_until.h"

namespace lastin::mpi {

bool await_request(MPI_Request& request, int limit_ms) {
  constexpr std::int64_t kSpinUs = 200;
  constexpr std::int64_t kLongestPauseUs = 100;  // As Open MPI's own, in MPI_Finalize.
  int done = 0;
  for (Waited waited; PMPI_Test(&request, &done, MPI_STATUS_IGNORE) == MPI_SUCCESS;) {
    if (done != 0) return true;
    const std::int64_t waited_us = waited.us();
    if (waited_us / 1'000 > limit_ms) break;
    if (waited_us > kSpinUs)
      usleep(static_cast<unsigned>(std::min(waited_us / 16, kLongestPauseUs)));
  }
  return false;
}

RankTree::RankTree(MPI_Comm world) : world_(world) {
  PMPI_Comm_rank(world_, &rank_);
  PMPI_Comm_size(world_, &size_);
  for (std::int64_t step = 1; step < size_; step *= kRadix) {
    if (const std::int64_t place = rank_ % (step * kRadix); place != 0) {
      parent_ = static_cast<int>(rank_ - place);
      break;
    }
    for (int digit = 1; digit < kRadix && rank_ + digit * step < size_; ++digit) {
      children_[child_count_++] = static_cast<int>(rank_ + digit * step);
    }
  }
}

bool RankTree::send(int to, const void* bytes, std::size_t size, int limit_ms) const {
  MPI_Request request{};
  return PMPI_Isend(bytes, static_cast<int>(size), MPI_BYTE, to, 0, world_, &request) ==
             MPI_SUCCESS &&
         await_request(request, limit_ms);
}

bool RankTree::receive(int from, void* bytes, std::size_t size, int limit_ms) const {
  MPI_Request request = MPI_REQUEST_NULL;
  if (PMPI_Irecv(bytes, static_cast<int>(size), MPI_BYTE, from, 0, world_, &request) ==
          MPI_SUCCESS &&
      await_request(request, limit_ms)) {
    return true;
  }
  if (request != MPI_REQUEST_NULL && PMPI_Cancel(&request) == MPI_SUCCESS) {
    await_request(request, kForeverMs);
  }
  return false;
}

// The largest subtree first, since it has furthest to go.
bool RankTree::pass_down(void* bytes, std::size_t size, int limit_ms) const {
  return (rank_ == 0 || receive(parent_, bytes, size, limit_ms)) &&
         std::all_of(children().rbegin(), children().rend(),
                     [&](int child) { return send(child, bytes, size, limit_ms); });
}

bool RankTree::find_least(int& value, int limit_ms) const {
  return combine_within(limit_ms, value, [](int one, int other) { return std::min(one, other); });
}

int RankTree::first_with(bool condition) const {
  int first = condition ? rank_ : size_;
  find_least(first, kForeverMs);
  return first;
}

void RankTree::meet() const { std::ignore = first_with(true); }

bool RankTree::spread_word(bool knows, int limit_ms) const {
  // A rank in doubt may be looking at the program's own messages, so these are like none of those.
  constexpr int kTag = 32'749;
  constexpr int kBytes = 13;
  std::array<int, kMostChildren + 1> all{parent_};
  std::ranges::copy(children(), all.begin() + 1);
  const auto neighbours = std::span(all).first(child_count_ + 1).subspan(rank_ == 0 ? 1 : 0);
  const auto has_told = [&](int neighbour) {
    int there = 0;
    int bytes = 0;
    MPI_Status status{};
    PMPI_Iprobe(neighbour, kTag, world_, &there, &status);
    if (there != 0) PMPI_Get_count(&status, MPI_BYTE, &bytes);
    return bytes == kBytes;
  };
  if (!knows && !wait_until([&] { return std::ranges::any_of(neighbours, has_told); }, limit_ms)) {
    return false;
  }
  static constexpr std::array<char, kBytes> kWord{};
  std::array<MPI_Request, kMostChildren + 1> sends{};
  for (std::size_t i = 0; i < neighbours.size(); ++i) {
    PMPI_Isend(kWord.data(), kBytes, MPI_BYTE, neighbours[i], kTag, world_, &sends[i]);
  }
  for (std::size_t i = 0; i < neighbours.size(); ++i) {
    std::array<char, kBytes> word{};
    MPI_Request receipt{};
    PMPI_Irecv(word.data(), kBytes, MPI_BYTE, neighbours[i], kTag, world_, &receipt);
    await_request(receipt, kForeverMs);
    await_request(sends[i], kForeverMs);
  }
  return true;
}

Buffer<char> RankTree::gather(std::string_view mine) const {
  const auto own = static_cast<std::uint32_t>(mine.size());
  std::array<std::size_t, kMostChildren> lengths{};
  std::size_t total = sizeof own + own;
  for (std::size_t child = 0; child < child_count_; total += lengths[child++]) {
    receive(children_[child], &lengths[child], sizeof total);
  }
  if (rank_ != 0) send(parent_, &total, sizeof total);

  Buffer<char> all(total);
  std::memcpy(all.data(), &own, sizeof own);
  char* next = std::ranges::copy(mine, all.data() + sizeof own).out;
  for (std::size_t child = 0; child < child_count_; next += lengths[child++]) {
    receive(children_[child], next, lengths[child]);
  }
  if (rank_ != 0) send(parent_, all.data(), total);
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
