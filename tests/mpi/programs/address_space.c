// Maps 200 MB, or 1,000 with an argument, and prints how many kilobytes it has mapped in all.
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  const int megabytes = argc > 1 ? 1000 : 200;
  if (mmap(NULL, megabytes << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED)
    return 1;
  long pages = 0;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 1;
  printf("%ld\n", pages * getpagesize() / 1024);
  return MPI_Finalize();
}
