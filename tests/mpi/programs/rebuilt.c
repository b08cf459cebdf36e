/* As a library, it has one function of that NAME. The program calls it once "go" exists, and with
 * an argument before that too. */
#include <mpi.h>
#include <unistd.h>

void enter_library(void);

#ifdef NAME
__attribute__((noinline)) void NAME(void) { MPI_Barrier(MPI_COMM_WORLD); }
void enter_library(void) { NAME(); }
#else
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  if (argc > 1) enter_library();
  while (access("go", F_OK) != 0) usleep(1000);
  enter_library();
  return MPI_Finalize();
}
#endif
