// Who reduces a block of arrival columns: an agent on the ranks' cores, or each rank its share.
//
//   g++ -O2 -std=c++20 -pthread reduce_by_ranks.cpp && ./a.out RANKS agent|ranks
//
// A thread on each core makes generations of 20 us. Prints the time for which the job is held up,
// for each generation: the agent's whole turn, or the slowest rank's share and then the agent's
// reading of the results, which it needs in either case to make its records.
#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr std::size_t kRing = 1 << 16;
constexpr std::size_t kBlock = 2'048;  // A turn's generations.
constexpr std::size_t kBlocks = 40;

struct Arrival {
  std::uint64_t ticks, details;
};
struct Row {
  std::uint64_t latest, second, column, details;
};

std::vector<std::vector<Arrival>> columns;
std::vector<Row> rows(kRing);
std::atomic<std::size_t> arrived;
volatile std::uint64_t consumed;

void barrier(std::size_t& passed) {
  ++arrived;
  for (passed += columns.size(); arrived < passed;) __builtin_ia32_pause();
}

void reduce(std::size_t first, std::size_t count) {
  for (const std::size_t end = first + count; first < end; first += 512) {
    const std::size_t size = std::min<std::size_t>(512, end - first);
    Row* const out = &rows[first % kRing];
    std::fill_n(out, size, Row{});
    for (std::size_t column = 0; column < columns.size(); ++column) {
      const Arrival* const in = &columns[column][first % kRing];
      for (std::size_t i = 0; i < size; ++i) {
        const std::uint64_t later = 0 - std::uint64_t{in[i].ticks > out[i].latest};
        const std::uint64_t swapped = (in[i].ticks ^ out[i].latest) & later;
        out[i].second = std::max(out[i].second, in[i].ticks ^ swapped);
        out[i].latest ^= swapped;
        out[i].column ^= (out[i].column ^ column) & later;
      }
    }
    for (std::size_t i = 0; i < size; ++i) {
      out[i].details = columns[out[i].column][(first + i) % kRing].details;
    }
  }
}

double ns_of(auto work) {
  const auto began = Clock::now();
  work();
  return std::chrono::duration<double, std::nano>(Clock::now() - began).count();
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const std::size_t ranks = std::stoul(argv[1]);
  const bool by_ranks = std::string(argv[2]) == "ranks";
  columns.assign(ranks, std::vector<Arrival>(kRing));
  std::vector<std::array<double, kBlocks>> shares_ns(ranks);
  std::array<double, kBlocks> held_ns{};
  std::vector<std::jthread> threads;
  for (std::size_t rank = 0; rank < ranks; ++rank) {
    threads.emplace_back([&, rank] {
      cpu_set_t core{};
      CPU_SET(rank, &core);
      pthread_setaffinity_np(pthread_self(), sizeof core, &core);
      for (std::size_t block = 0, passed = 0; block < kBlocks; ++block) {
        const std::size_t first = block * kBlock;
        for (std::size_t generation = first; generation < first + kBlock; ++generation) {
          const auto until = Clock::now() + std::chrono::microseconds(20);
          while (Clock::now() < until) continue;
          columns[rank][generation % kRing] = {__builtin_ia32_rdtsc(), generation};
          barrier(passed);
        }
        if (by_ranks) {
          shares_ns[rank][block] =
              ns_of([&] { reduce(first + rank * (kBlock / ranks), kBlock / ranks); });
        }
        barrier(passed);
        if (rank != 0) continue;
        // In the place of an agent that has taken this core.
        held_ns[block] = ns_of([&] {
          if (!by_ranks) reduce(first, kBlock);
          std::uint64_t sum = 0;
          for (std::size_t i = 0; i < kBlock; ++i) sum += rows[(first + i) % kRing].latest;
          consumed = sum;
        });
        double slowest_ns = 0;
        for (const auto& share : shares_ns) slowest_ns = std::max(slowest_ns, share[block]);
        held_ns[block] += slowest_ns;
      }
    });
  }
  threads.clear();
  std::ranges::sort(held_ns);
  std::printf("%zu ranks, by %s: %.1f ns a generation\n", ranks, argv[2],
              held_ns[kBlocks / 2] / kBlock);
}
