// An MPI program that writes down when it entered and left each allreduce, and what it got:
// `solver FOLDER RUN WORK_US STATUS STEPS`. With 0 steps, the file RUN.stop ends it. The file
// RUN.RANK.throw makes that rank abort. Its notes are in mapped files, so a kill loses none.
#define _GNU_SOURCE
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum {
  kPeriod = 1000,  // The sums repeat after this many steps.
  kSideEvery = 10,
  kDelayEvery = 501,
  kDelayNs = 3000000,
  kMostCalls = 1 << 24,
  kTermsBytes = 2 * sizeof(double),
};

// The call began between the first two times. `latest_ns` is 0 until that is known, and `left_ns`
// until the sum has come. `off_core_ns` is since the call before, in steps with a delay. `halo_ns`
// is when the rank began the step's exchange with its neighbours.
typedef struct {
  int64_t earliest_ns, latest_ns, left_ns, delay_ns, off_core_ns, halo_ns;
  double sum;
} Call;

static char stem[4000];
static int rank, ranks;
static double* terms;  // On a page of their own.
static Call* volatile trapped;

static int64_t now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

// Only differences mean anything.
static int64_t off_core_ns(void) {
  struct timespec cpu;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &cpu);
  return now_ns() - (cpu.tv_sec * 1000000000 + cpu.tv_nsec);
}

static const char* own_file(const char* suffix) {
  static char path[4096];
  snprintf(path, sizeof path, "%s.%d.%s", stem, rank, suffix);
  return path;
}

static void note(const char* event, const char* run) {
  FILE* file = fopen(own_file("jsonl"), "a");
  fprintf(file, "{\"event\":\"%s\",\"run\":\"%s\",\"node\":%d,\"ns\":%ld,\"pid\":%d}\n", event, run,
          rank, now_ns(), getpid());
  fclose(file);
}

static Call* map_calls(const char* suffix) {
  const int file = open(own_file(suffix), O_RDWR | O_CREAT | O_TRUNC, 0644);
  const size_t bytes = kMostCalls * sizeof(Call);
  if (ftruncate(file, (off_t)bytes) != 0) {
    abort();
  }
  return mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

static void work(int64_t ns) {
  for (const int64_t due = now_ns() + ns; now_ns() < due;) {
  }
}

// A blocking call returns only after all have entered, which says nothing of when this rank did.
// But it has entered once the library reads its terms, so that read is made to fault.
static void on_fault(int number, siginfo_t* fault, void* context) {
  (void)context;
  if ((uintptr_t)fault->si_addr - (uintptr_t)terms >= kTermsBytes) {
    signal(number, SIG_DFL);
    return;
  }
  trapped->latest_ns = now_ns();
  mprotect(terms, kTermsBytes, PROT_READ | PROT_WRITE);
}

// Returns whether any rank wants to stop.
static int reduce(Call* call, double term, int stop, MPI_Comm comm, int blocking) {
  terms[0] = term;
  terms[1] = stop;
  if (blocking) {
    trapped = call;
    mprotect(terms, kTermsBytes, PROT_NONE);
  }
  double out[2];
  MPI_Request request;
  *(volatile int64_t*)&call->left_ns = 0;  // Any page fault comes before the clock is read.
  *(volatile int64_t*)&call->earliest_ns = 0;
  call->earliest_ns = now_ns();
  if (blocking) {
    MPI_Allreduce(terms, out, 2, MPI_DOUBLE, MPI_SUM, comm);
  } else {
    MPI_Iallreduce(terms, out, 2, MPI_DOUBLE, MPI_SUM, comm, &request);
    call->latest_ns = now_ns();
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  call->sum = out[0];
  call->left_ns = now_ns();
  return out[1] > 0;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  MPI_Comm side;
  MPI_Comm_dup(MPI_COMM_WORLD, &side);
  MPI_Comm_set_name(side, "side");
  char stop_file[4096];
  snprintf(stem, sizeof stem, "%s/%s", argv[1], argv[2]);
  snprintf(stop_file, sizeof stop_file, "%s.stop", stem);
  const int64_t work_ns = strtol(argv[3], NULL, 10) * 1000;
  const int64_t steps = strtol(argv[5], NULL, 10);
  Call* world_calls = map_calls("world.calls");
  Call* side_calls = map_calls("side.calls");
  terms = mmap(NULL, kTermsBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, NULL);

  unsigned dice = (unsigned)rank;
  for (int n = 0, stop = 0; !stop && n + 1 < kMostCalls; ++n) {
    const int phase = n % kPeriod;
    if (n == 10) {
      note("node", argv[2]);
    }
    if (n % 100 == 0 && access(own_file("throw"), F_OK) == 0) {
      MPI_Abort(MPI_COMM_WORLD, 9);
    }
    stop = n + 1 == steps || (n % 100 == 0 && access(stop_file, F_OK) == 0);
    if (n % kDelayEvery == 0 && n / kDelayEvery / 4 % ranks == rank) {
      world_calls[n].delay_ns = kDelayNs;
    }
    work(work_ns + world_calls[n].delay_ns);
    // Terms of very different sizes, so that adding them in another order changes the sum's bits.
    const double own = (rank % 2 ? -1e9 : 1e9) + (1.0 + phase) / (3 + rank);
    double halo = 0;
    world_calls[n].halo_ns = now_ns();
    MPI_Sendrecv(&own, 1, MPI_DOUBLE, (rank + 1) % ranks, 0, &halo, 1, MPI_DOUBLE,
                 (rank + ranks - 1) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    work(rand_r(&dice) % work_ns);
    if (n % kDelayEvery == kDelayEvery - 1) {
      world_calls[n + 1].off_core_ns = -off_core_ns();
    } else if (n % kDelayEvery == 0 && n > 0) {
      world_calls[n].off_core_ns += off_core_ns();
    }
    stop = reduce(&world_calls[n], own + halo / 7, stop, MPI_COMM_WORLD, n % 4 != 3);
    if (n % kSideEvery == 0) {
      reduce(&side_calls[n / kSideEvery], own, 0, side, 1);
    }
  }
  note("finishing", argv[2]);
  MPI_Finalize();
  note("finished", argv[2]);
  return (int)strtol(argv[4], NULL, 10);
}
