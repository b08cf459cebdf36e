// Rank 1 stays in MPI_Init, where lastin makes its timeline, until the file `go` is there.
#include <string.h>
#include <sys/syscall.h>

#include "sleeping.h"

int memfd_create(const char* name, unsigned flags) {
  if (strcmp(name, "lastin-timeline") == 0 && atoi(getenv("OMPI_COMM_WORLD_RANK")) == 1)
    await_file("go");
  return (int)syscall(SYS_memfd_create, name, flags);
}

int main(int argc, char** argv) {
  INIT();
  for (int i = 0; i < 20; ++i) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
