/* waits ROUNDS [PATTERN]
 *
 * Goes through the rows of waits.def, or those whose "family/name" fits that shell pattern. In each
 * round, each rank in turn is 5 ms slower in `physics`. The others work a little more after the
 * row's calls, so one that waited there is the last to end the step. With -DWIDE the large-count
 * calls are used. */
#include <fnmatch.h>

#define TELLS_STOLEN_TIME
#include "own_clock.h"

#define HAS_MPI_4_0 (MPI_VERSION >= 4 || OMPI_MAJOR_VERSION >= 5)
#define HAS_MPI_4_1 (10 * MPI_VERSION + MPI_SUBVERSION >= 41)
#ifdef WIDE
#define MPI(name) MPI_##name##_c
typedef MPI_Count Count;
typedef MPI_Aint Place;
#else
#define MPI(name) MPI_##name
typedef int Count;
typedef int Place;
#endif

enum { kLarge = 1 << 14, kHuge = 1 << 23, kPlainSteps = 3, kDelayNs = 5 * kMilli };

/* Ranks are those of `comm`, which has the world's in reverse. */
static MPI_Comm comm, ring, side, bridge, made;
static int me, left, right, slow, next, late;
static int to_slow, from_slow, to_next, from_next; /* Null but for those two. */
/* The four variants of a row. Most put `physics` before their calls, or else in the middle. */
static int large, middle;
static int count, in[kHuge], out[kHuge], flag, which, whiches[1];
static Count counts[kMostRanks], detached;
static Place places[kMostRanks], bytes[kMostRanks];
static MPI_Aint addresses[kMostRanks];
static MPI_Datatype types[kMostRanks];
static MPI_Group everyone, on_left, on_right, own_side, other_side;
static MPI_Request request, other;
static MPI_Message message;
static MPI_Status status;
static MPI_File file, opened;
static MPI_Offset offset;
static MPI_Win windows[2], win, created;
static void* base;

/* Runs the statement, whose time on the core is the delay if this rank is to be late. */
#define DELAY(...)                                               \
  const int is_late = late && me == slow;                        \
  if (is_late) *injected_ns -= read_ns(CLOCK_THREAD_CPUTIME_ID); \
  __VA_ARGS__;                                                   \
  if (is_late) *injected_ns += read_ns(CLOCK_THREAD_CPUTIME_ID)

static void physics(void) { DELAY(spin(100 * kMicro + (is_late ? kDelayNs : 0))); }

static void physics_if(int now) {
  if (now) physics();
}

static void receive(int from) { MPI_Recv(in, count, MPI_INT, from, 0, comm, &status); }
static void send(int to) { MPI_Send(out, count, MPI_INT, to, 0, comm); }
static int sender(void) { return me == next && middle ? MPI_ANY_SOURCE : from_slow; }

static void wait_for_own_thread(void) {
  interrupted_ns -= read_ns(CLOCK_MONOTONIC);
  MPI_Wait(&request, &status);
  interrupted_ns += read_ns(CLOCK_MONOTONIC);
}

/* Returns the rank to access: the slow one, or else one on which the slow one holds a lock. */
static int contend(void) {
  if (middle && me == slow) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, next, 0, win);
    MPI_Get(in, 1, MPI_INT, next, 0, 1, MPI_INT, win);
    MPI_Win_flush(next, win);
  }
  MPI_Barrier(comm);
  physics();
  if (middle && me == slow) MPI_Win_unlock(next, win);
  return middle ? next : slow;
}

#define ROW(family, name, ...) \
  static void family##_##name(void) { __VA_ARGS__; }
#include "waits.def"
#undef ROW

static const struct {
  const char* label;
  void (*run)(void);
} kRows[] = {
#define ROW(family, name, ...) {#family "/" #name, family##_##name},
#include "waits.def"
};

static void set_up(void) {
  me = size - 1 - world_rank;
  left = (me + size - 1) % size;
  right = (me + 1) % size;
  MPI_Comm_split(MPI_COMM_WORLD, 0, me, &comm);
  MPI_Cart_create(comm, 1, &size, (int[]){1}, 0, &ring);
  MPI_Comm_split(comm, me % 2, me, &side);
  MPI_Intercomm_create(side, 0, comm, 1 - me % 2, 7, &bridge);
  MPI_Comm_group(comm, &everyone);
  MPI_Comm_group(bridge, &own_side);
  MPI_Comm_remote_group(bridge, &other_side);
  MPI_Group_incl(everyone, 1, &left, &on_left);
  MPI_Group_incl(everyone, 1, &right, &on_right);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(comm, "waits.data", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  MPI_File_write_at_all(file, 4LL * kLarge * me, out, kLarge, MPI_INT, &status);
  MPI_Win_allocate(4 * kLarge, 4, MPI_INFO_NULL, comm, &base, &windows[0]);
  MPI_Win_create(calloc(kLarge, 4), 4 * kLarge, 4, MPI_INFO_NULL, comm, &windows[1]);
}

static void choose(int turn) {
  slow = turn % size;
  next = (slow + 1) % size;
  to_slow = from_slow = me == next ? slow : MPI_PROC_NULL;
  to_next = from_next = me == slow ? next : MPI_PROC_NULL;
  const int variant = size < 4 ? turn : turn + turn / size;
  large = variant % 2;
  middle = variant / 2 % 2;
  count = large ? kLarge : 1;
  offset = 4LL * count * me;
  win = windows[large];
  for (int i = 0; i < size; ++i) {
    counts[i] = count, places[i] = i * count, types[i] = MPI_INT;
    addresses[i] = bytes[i] = 4 * places[i];
  }
}

static void run_step(size_t row, int delayed) {
  late = delayed;
  kRows[row].run();
  if (me != slow) spin(200 * kMicro);
  end_step(late ? kRows[row].label : NULL, late ? size - 1 - slow : -1);
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  const char* pattern = argc > 2 ? argv[2] : "*";
  begin_steps();
  set_up();
  for (size_t row = 0; row < sizeof kRows / sizeof *kRows; ++row) {
    if (fnmatch(pattern, kRows[row].label, 0) != 0) continue;
    for (int turn = 0; turn < atoi(argv[1]) * size; ++turn) {
      choose(turn);
      /* From one place, or the delayed steps would have a baseline of their own. */
      for (int step = 0; step <= kPlainSteps; ++step) run_step(row, step == kPlainSteps);
    }
  }
  fflush(stdout);
  MPI_File_close(&file);
  MPI_Win_free(&windows[0]);
  MPI_Win_free(&windows[1]);
  /* This call is wrapped too, but cannot wait. */
  MPI_Datatype pair;
  MPI_Type_contiguous(2, MPI_INT, &pair);
  if (MPI_Type_free(&pair) != MPI_SUCCESS || pair != MPI_DATATYPE_NULL) return 1;
  return MPI_Finalize();
}
