// A ring of ranks on StarPU-MPI, with known delays and decoys. It knows nothing of lastin.
//
// A step, on each rank, with three workers:
//
//   flush x3 -> advance x2 -> (to the right) edge -> (to the right) relax -> residual -> (to all)
//            -> archive, which nothing reads
//
// starpu_ring MODE STEPS UNIT_US DELAY_UNITS [spin]. A step takes about 13 units, and a decoy 9,
// which has slack. STARPU_NCPU overrides the workers, and BYSTANDERS adds threads. MODE says how a
// step ends:
//
//   barrier    starpu_mpi_wait_for_all and starpu_mpi_barrier
//   allreduce  starpu_data_acquire and the program's own MPI_Allreduce
//   acquire    starpu_data_acquire of a sum that tasks have made
//   iteration  it does not: all steps are submitted at once, inside starpu_iteration_push
//   stuck      as barrier, but the last rank's `edge` of the last step waits for the file `go`
//
// Its witness is the file witness.RANK, with a line "STEP NAME FROM_US TO_US" for each task, each
// held send and each stretch of submission. Rank 0 prints "plan STEP KIND RANK" for each delay.
#include <dlfcn.h>
#include <starpu_mpi.h>
#include <stdatomic.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kWorkers = 3, kCells = 256, kFirst = 40, kEvery = 6, kDecoy = 9 };
enum Kind { none = -1, own, one_away, two_away, busy, rare, transit, submitter, all, decoy, kinds };
static const char* const kKinds[] = {"own",     "one_away",  "two_away", "busy", "rare",
                                     "transit", "submitter", "all",      "decoy"};
static int me, ranks, spins, stuck_step = -1;
static long unit_us;
static int delay_units;
static unsigned doze_us = 20;
static atomic_int held_step;
static FILE* witness;

static enum Kind kind_at(int step) {
  if (step < kFirst || (step - kFirst) % kEvery != 0) return none;
  return (enum Kind)((step - kFirst) / kEvery % kinds);
}
static int rank_at(int step) { return (step - kFirst) / (kEvery * kinds) % ranks; }
static int delay_of(int step, enum Kind kind) {
  return kind_at(step) == kind && (rank_at(step) == me || kind == all) ? delay_units : 0;
}

static long now_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}
static void take(int step, const char* name, double units) {
  const long from_us = now_us();
  const long us = (long)(units * (double)unit_us);
  if (!spins) usleep((unsigned)us);
  while (now_us() < from_us + us) {
  }
  fprintf(witness, "%d %s %ld %ld\n", step, name, from_us, now_us());
}

// StarPU's own thread makes these two calls. The second, and the idle hook, only spare the cores.
int MPI_Isend(const void* from, int count, MPI_Datatype type, int to, int tag, MPI_Comm comm,
              MPI_Request* request) {
  static __typeof__(MPI_Isend)* next;
  if (next == NULL) *(void**)&next = dlsym(RTLD_NEXT, "MPI_Isend");
  const int step = atomic_exchange(&held_step, 0);
  if (step != 0) take(step, "send", delay_units);
  return next(from, count, type, to, tag, comm, request);
}
static unsigned doze(void* unused) { return usleep(doze_us) == 0 || unused == NULL; }
int MPI_Test(MPI_Request* request, int* done, MPI_Status* status) {
  static __typeof__(MPI_Test)* next;
  if (next == NULL) *(void**)&next = dlsym(RTLD_NEXT, "MPI_Test");
  const int result = next(request, done, status);
  if (!*done && !spins) usleep(20);
  return result;
}

#define CODELET(task, units)                              \
  static void task(void** data, void* arguments) {        \
    int step = 0;                                         \
    int index = 0;                                        \
    starpu_codelet_unpack_args(arguments, &step, &index); \
    take(step, #task, data != NULL ? (units) : 0);        \
  }                                                       \
  static struct starpu_codelet task##_codelet = {         \
      .cpu_funcs = {task}, .nbuffers = STARPU_VARIABLE_NBUFFERS, .name = #task}

static int before_edge(int step) {
  while (step == stuck_step && access("go", F_OK) != 0) usleep(10000);
  return delay_of(step, one_away);
}

CODELET(flush, 0.1 + delay_of(step, busy));
CODELET(checkpoint, delay_units);
CODELET(archive, 0.3 + (kind_at(step) != none && (rank_at(step) + 1) % ranks == me ? kDecoy : 0));
CODELET(advance, 6 + (index == 0 ? delay_of(step, two_away) : 0));
CODELET(relax, 3);
CODELET(residual, 1 + delay_of(step, own) + delay_of(step, all));
CODELET(sum, 0);

static void edge(void** data, void* arguments) {
  int step = 0;
  int index = 0;
  starpu_codelet_unpack_args(arguments, &step, &index);
  take(step, "edge", data != NULL ? 3 + before_edge(step) : 0);
  if (delay_of(step, transit) > 0) held_step = step;
}
static struct starpu_codelet edge_codelet = {
    .cpu_funcs = {edge}, .nbuffers = STARPU_VARIABLE_NBUFFERS, .name = "edge"};

enum { T0, T1, E, X, N0, N1, A, S, F0, kHandles = F0 + kWorkers };
#define TASK(task, index, priority, ...)                                                      \
  starpu_mpi_task_insert(MPI_COMM_WORLD, &task##_codelet, STARPU_VALUE, &step, sizeof step,   \
                         STARPU_VALUE, &(int){index}, sizeof(int), STARPU_PRIORITY, priority, \
                         __VA_ARGS__, 0)
#define AFTER_LAST_STEP                                                           \
  STARPU_R, h[(r + ranks - 1) % ranks][before], STARPU_R, h[r][before], STARPU_R, \
      h[(r + 1) % ranks][before]

static void submit_step(int step, starpu_data_handle_t (*h)[kHandles]) {
  const int before = N0 + (step + 1) % 2;
  for (int r = 0; r < ranks; ++r) {
    for (int i = 0; i < kWorkers; ++i) {
      if (kind_at(step) == rare && rank_at(step) == r) {
        TASK(checkpoint, i, 2, STARPU_RW, h[r][F0 + i], AFTER_LAST_STEP);
      } else {
        TASK(flush, i, 2, STARPU_RW, h[r][F0 + i], AFTER_LAST_STEP);
      }
    }
    for (int i = 0; i < 2; ++i) TASK(advance, i, 1, STARPU_RW, h[r][T0 + i], AFTER_LAST_STEP);
    TASK(archive, 0, 0, STARPU_RW, h[r][A], AFTER_LAST_STEP);
  }
  for (int r = 0; r < ranks; ++r)
    TASK(edge, 0, 1, STARPU_RW, h[r][E], STARPU_R, h[(r + ranks - 1) % ranks][T0]);
  for (int r = 0; r < ranks; ++r)
    TASK(relax, 0, 1, STARPU_RW, h[r][X], STARPU_R, h[(r + ranks - 1) % ranks][E], STARPU_R,
         h[r][T1]);
  for (int r = 0; r < ranks; ++r)
    TASK(residual, 0, 1, STARPU_RW, h[r][N0 + step % 2], STARPU_R, h[r][X]);
}

static void end_step(const char* mode, int step, starpu_data_handle_t (*h)[kHandles]) {
  if (strcmp(mode, "allreduce") == 0) {
    double total = 0;
    starpu_data_acquire(h[me][N0 + step % 2], STARPU_R);
    MPI_Allreduce(MPI_IN_PLACE, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    starpu_data_release(h[me][N0 + step % 2]);
  } else if (strcmp(mode, "acquire") == 0) {
    for (int r = 0; r < ranks; ++r)
      TASK(sum, 0, 1, STARPU_RW, h[0][S], STARPU_R, h[r][N0 + step % 2]);
    starpu_mpi_get_data_on_all_nodes_detached(MPI_COMM_WORLD, h[0][S]);
    starpu_data_acquire(h[0][S], STARPU_R);
    starpu_data_release(h[0][S]);
  } else {
    starpu_mpi_wait_for_all(MPI_COMM_WORLD);
#if STARPU_MINOR_VERSION >= 4  // Until then, that call was a barrier too.
    starpu_mpi_barrier(MPI_COMM_WORLD);
#endif
  }
}

static pthread_barrier_t bystanders_came;
static void* stand_by(void* unused) {
  starpu_task_wait_for_all();
  pthread_barrier_wait(&bystanders_came);
  pause();
  return unused;
}
// Debian's StarPU has four workers at most. These threads come before them, as more workers would.
static void start_bystanders(unsigned count) {
  starpu_task_wait_for_all();
  pthread_barrier_init(&bystanders_came, NULL, count + 1);
  for (pthread_t thread = 0; count > 0; --count) pthread_create(&thread, NULL, stand_by, NULL);
  pthread_barrier_wait(&bystanders_came);
}

int main(int argc, char** argv) {
  const char* const mode = argv[1];
  const int steps = (int)strtol(argv[2], NULL, 10);
  unit_us = strtol(argv[3], NULL, 10);
  delay_units = (int)strtol(argv[4], NULL, 10);
  spins = argc > 5;
  const int reduces = strcmp(mode, "allreduce") == 0;
  const int flows = strcmp(mode, "iteration") == 0;
  int level = 0;
  if (reduces) MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &level);
  struct starpu_conf conf;
  starpu_conf_init(&conf);
  conf.ncpus = kWorkers;
  conf.sched_policy_name = "prio";
  if (starpu_mpi_init_conf(&argc, &argv, !reduces, MPI_COMM_WORLD, &conf) != 0) return 1;
  doze_us = 7 * starpu_worker_get_count();
  if (!spins) starpu_idle_hook_register(doze, NULL);
  starpu_mpi_comm_rank(MPI_COMM_WORLD, &me);
  starpu_mpi_comm_size(MPI_COMM_WORLD, &ranks);
  if (strcmp(mode, "stuck") == 0 && me == ranks - 1) stuck_step = steps - 1;
  const char* const bystanders = getenv("BYSTANDERS");
  if (bystanders != NULL) start_bystanders((unsigned)strtol(bystanders, NULL, 10));
  char name[32];
  snprintf(name, sizeof name, "witness.%d", me);
  witness = fopen(name, "w");
  static char lines[1 << 22];
  if (witness == NULL || setvbuf(witness, lines, _IOFBF, sizeof lines) != 0) return 1;

  static double cells[kHandles][kCells];
  starpu_data_handle_t h[ranks][kHandles];
  for (int r = 0; r < ranks; ++r) {
    for (int k = 0; k < kHandles; ++k) {
      starpu_vector_data_register(&h[r][k], r == me ? STARPU_MAIN_RAM : -1,
                                  r == me ? (uintptr_t)cells[k] : 0, k == S ? 1 : kCells,
                                  sizeof(double));
      starpu_mpi_data_register(h[r][k], r * kHandles + k, r);
    }
  }
  for (int step = 0; step < steps; ++step) {
    if (me == 0 && kind_at(step) != none)
      printf("plan %d %s %d\n", step, kKinds[kind_at(step)], rank_at(step));
    const long from_us = now_us();
    if (delay_of(step, submitter) > 0) usleep((unsigned)(delay_units * unit_us));
    if (flows) starpu_iteration_push(step);
    submit_step(step, h);
    fprintf(witness, "%d main %ld %ld\n", step, from_us, now_us());
    flows ? starpu_iteration_pop() : end_step(mode, step, h);
  }
  starpu_mpi_wait_for_all(MPI_COMM_WORLD);
  for (int r = 0; r < ranks; ++r) {
    for (int k = 0; k < kHandles; ++k) starpu_data_unregister(h[r][k]);
  }
  starpu_mpi_shutdown();
  if (reduces) MPI_Finalize();
  return fclose(witness);
}
