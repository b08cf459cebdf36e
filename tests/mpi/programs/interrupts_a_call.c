/* After 20 steps, a signal interrupts a call, and both ranks finalize. For Open MPI over TCP, and
 * to be linked with -rdynamic.
 *   late    Rank 0 finalizes in the handler. Rank 1 comes once that has gone on to the library's
 *           own last meeting, and fails if it sends a message, which none would take.
 *   jump    Rank 0's handler jumps out of the transport, which then moves no message.
 *   locked  With threads, each finalizes in a handler that has interrupted its send.
 *   parted  As late, where the library holds no last meeting. Rank 1 comes once rank 0 has
 *           finalized, and fails if it sends anything.
 * With a second argument, they wait for a file of that name after the steps. */
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <setjmp.h>
#include <signal.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))

static int late, jump, locked, parted;
static _Thread_local volatile int armed, interrupted, must_not_send;
static sigjmp_buf back;

static void on_warning(int number) {
  if (jump) siglongjmp(back, 1);  // NOLINT(bugprone-signal-handler): programs do this.
  MPI_Finalize();                 // NOLINT(bugprone-signal-handler)
  if (parted) close(creat("parted", 0600));
  _exit(0);
}

static void interrupt(void) {
  if (armed) armed = 0, interrupted = 1, raise(SIGUSR1);
}

static int is_finalize(const void* code) {
  Dl_info found;
  return dladdr(code, &found) && found.dli_sname && !strcmp(found.dli_sname, "ompi_mpi_finalize");
}

int opal_progress(void) {
  if (!locked) interrupt();
  if (interrupted && jump) return usleep(100);
  if (interrupted && is_finalize(__builtin_return_address(0))) close(creat("gone-on", 0600));
  return NEXT(opal_progress)();
}

/* A message's second part has its tag as the third word. A collective's is negative. */
ssize_t writev(int file, const struct iovec* parts, int count) {
  if (locked) interrupt();
  const int has_tag = must_not_send && count > 1 && parts[1].iov_len >= 12;
  if (has_tag && (parted || ((int*)parts[1].iov_base)[2] == 0)) _exit(3);
  return NEXT(writev)(file, parts, count);
}

int main(int argc, char** argv) {
  int rank, threading;
  late = strcmp(argv[1], "late") == 0;
  jump = strcmp(argv[1], "jump") == 0;
  locked = strcmp(argv[1], "locked") == 0;
  parted = strcmp(argv[1], "parted") == 0;
  MPI_Init_thread(&argc, &argv, locked ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE, &threading);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  signal(SIGUSR1, on_warning);
  for (int step = 0; step < 20; ++step) MPI_Barrier(MPI_COMM_WORLD);
  while (argc > 2 && access(argv[2], F_OK) != 0) usleep(1000);
  if (sigsetjmp(back, 1) != 0) return MPI_Finalize();
  armed = locked || rank == 0;
  if (locked) MPI_Send(NULL, 0, MPI_INT, 1 - rank, 1, MPI_COMM_WORLD);
  if (armed) MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  while (late && access("gone-on", F_OK) != 0) usleep(1000);
  while (parted && access("parted", F_OK) != 0) usleep(1000);
  must_not_send = late || parted;
  return MPI_Finalize();
}
