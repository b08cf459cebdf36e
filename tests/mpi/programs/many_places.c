/* many_places CASE: stacks that a table of call sites could not hold, and then 60 steps. */
#include <mpi.h>
#include <string.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void
#define SEND MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, 0, MPI_COMM_WORLD)

#define PLACE(n) \
  if (place == (n)) MPI_Send(NULL, 0, MPI_INT, MPI_PROC_NULL, (n), MPI_COMM_WORLD);
#define PLACES_4(n) PLACE(n) PLACE(n + 1) PLACE(n + 2) PLACE(n + 3)
#define PLACES_16(n) PLACES_4(n) PLACES_4(n + 4) PLACES_4(n + 8) PLACES_4(n + 12)
#define PLACES_64(n) PLACES_16(n) PLACES_16(n + 16) PLACES_16(n + 32) PLACES_16(n + 48)
enum { kPlaces = 132 };
ROUTINE send_from(volatile int place) { PLACES_64(0) PLACES_64(64) PLACES_4(128); }

ROUTINE bisect(int depth) {
  if (depth == 0) return (void)SEND;
  bisect(depth - 1);
  bisect(depth - 1);
}

/* The second coroutine calls from the same address as the first, on a stack that ends sooner. */
enum { kStack = 1 << 20, kFrame = 1 << 16 };
static char* sent_at;
ROUTINE send_in_task(void) {
  sent_at = __builtin_frame_address(0);
  SEND;
}
ROUTINE large_frame(void) {
  volatile char room[kFrame];
  room[0] = 0;
  send_in_task();
}
ROUTINE deep_task(void) { large_frame(); }
ROUTINE shallow_task(void) { send_in_task(); }

/* Returns how far down the stack it has sent. */
static size_t run_task(void (*task)(void), char* stack, size_t size) {
  ucontext_t outside, inside;
  getcontext(&inside);
  inside.uc_stack = (stack_t){stack, 0, size};
  inside.uc_link = &outside;
  makecontext(&inside, task, 0);
  swapcontext(&outside, &inside);
  return stack + size - sent_at;
}

static void remake_a_stack(void) {
  char* const stack = mmap(NULL, kStack, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANON, -1, 0);
  const size_t shallow = run_task(shallow_task, stack, kStack);
  const size_t deep = run_task(deep_task, stack, kStack);
  mprotect(stack + kStack - kFrame, kFrame, PROT_NONE);
  run_task(shallow_task, stack, kStack - deep + shallow);
}

ROUTINE check(void) { MPI_Barrier(MPI_COMM_WORLD); }
ROUTINE solve(void) { MPI_Barrier(MPI_COMM_WORLD); }

ROUTINE descend(int depth) { depth > 0 ? descend(depth - 1) : (void)SEND; }

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  MPI_Init(&argc, &argv);
  for (int pair = 0; pair < kPlaces * (IS("pairs") ? kPlaces : IS("crowded") ? 48 : 0); ++pair) {
    for (volatile int end = 0; end < 2; ++end) send_from(end ? pair % kPlaces : pair / kPlaces);
  }
  if (IS("recursion")) bisect(15);
  if (IS("coroutines")) remake_a_stack();
  for (int step = 0; step < 60; ++step) {
    IS("deep") ? descend(200) : IS("crowded") ? descend(8) : (void)SEND;
    usleep(2000);
    check();
    for (volatile int left = 3; left > 0; --left) solve();
  }
  return MPI_Finalize();
}
