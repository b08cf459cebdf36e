// Maps 200 MB, and prints how many kilobytes of address space it then has.
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  if (mmap(NULL, 200 << 20, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return 1;
  long pages = 0;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 1;
  printf("%ld\n", pages * getpagesize() / 1024);
  return MPI_Finalize();
}
