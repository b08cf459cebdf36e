// The only node of a run, whose one thread plays two workers with one queue. In each of 30 steps
// `output` and four tiles are ready at once, and the barrier waits only for the tiles.
// In step 25 `output` keeps its worker until the tiles are done.
// With an argument, memory runs out once, in a call of step 28.
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <thread>

#include "lastin/lastin.h"

namespace {

// Far beyond what a loaded machine adds to an op by itself.
constexpr int kTileMs = 50;

thread_local bool out_of_memory = false;  // NOLINT(*-non-const-global-variables)

struct Worker {
  lastin_node* node;
  std::uint32_t number;
  lastin_op* op = nullptr;
  std::int64_t began_ns = 0;

  void begin(lastin_op* next) {
    op = next;
    lastin_begin_op(node, op, number);
    began_ns = lastin_now_ns();
  }
  lastin_event end(const lastin_event& after) const {
    lastin_event done;
    lastin_report_op(node, op, &after, number, began_ns, lastin_now_ns(), &done);
    return done;
  }
};

}  // namespace

// NOLINTBEGIN(*-no-malloc, *-new-delete-overloads)
void* operator new(std::size_t size) {
  void* const memory = out_of_memory ? nullptr : std::malloc(size);
  out_of_memory = false;
  return memory != nullptr ? memory : throw std::bad_alloc();
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return std::malloc(size);
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size*/) noexcept { std::free(memory); }
// NOLINTEND(*-no-malloc, *-new-delete-overloads)

int main(int argc, char** /*argv*/) {
  lastin_node* node = nullptr;
  lastin_op* output = nullptr;
  lastin_op* tile = nullptr;
  lastin_barrier* barrier = nullptr;
  const std::uint32_t parent = 0;
  lastin_open(&node);
  lastin_define_op(node, "output", nullptr, 0, &output);
  lastin_define_op(node, "tile", nullptr, 0, &tile);
  lastin_define_barrier(node, "step", &parent, 1, 0, &barrier);
  lastin_start(node);

  Worker first{node, 0};
  Worker second{node, 1};
  lastin_event go{};
  for (std::uint64_t step = 0; step < 30; ++step) {
    const bool hog = step == 25;
    first.begin(output);
    if (!hog) first.end(go);
    lastin_event done{};
    for (int round = 0; round < (hog ? 4 : 2); ++round) {
      if (!hog) first.begin(tile);
      second.begin(tile);
      std::this_thread::sleep_for(std::chrono::milliseconds(kTileMs));
      if (!hog) first.end(go);
      done = second.end(go);
    }
    const lastin_event before = go;
    if (argc > 1 && step == 28) {
      out_of_memory = true;
      lastin_define_op(node, "an op with a name too long to be kept in place", nullptr, 0, &output);
    }
    lastin_arrive(barrier, step, &done, 0);
    lastin_trigger(barrier, step, nullptr, &go);
    if (hog) first.end(before);
  }
  if (lastin_close(node, nullptr) != LASTIN_OK) std::puts(lastin_error());
}
