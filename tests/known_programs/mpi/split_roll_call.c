// Two faults in the roll call, which makes its system calls by syscall(). Rank 1 loses its folder
// once it has answered. Rank 0 gives the verdict, and stalls until rank 1 has left MPI_Init.
#include <dlfcn.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>

static long (*next)(long, ...);
static long own_rank, answer = -1;

long syscall(long number, long a, long b, long c, long d, long e, long f) {
  if (next == NULL) next = dlsym(RTLD_NEXT, "syscall");
  const long result = next(number, a, b, c, d, e, f);
  if (number == SYS_openat && strncmp((const char*)b, "host-", 5) == 0) answer = result;
  if (own_rank == 1 && number == SYS_close && answer >= 0 && a == answer) {
    answer = -1;
    next(SYS_exit, 0);
  }
  while (!CONTROL && own_rank == 0 && number == SYS_wait4 && answer >= 0 &&
         next(SYS_faccessat, AT_FDCWD, "left", 0) != 0) {
    nanosleep(&(struct timespec){0, 10000000}, NULL);
  }
  return result;
}

int main(int argc, char** argv) {
  own_rank = strcmp(getenv("OMPI_COMM_WORLD_RANK"), "0") != 0;
  MPI_Init(&argc, &argv);
  if (own_rank == 1) creat("left", 0600);
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
