// slow_callback SECONDS: in MPI_Finalize, rank 1's delete callback on the world takes that long.
#include "sleeping.h"

static long seconds;

static int close_files(MPI_Comm comm, int key, void* value, void* state) {
  if (rank == 1) nap(seconds * 1000000);
  return MPI_SUCCESS;
}

int main(int argc, char** argv) {
  INIT();
  seconds = atol(argv[1]);
  int key;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, close_files, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
  for (int i = 0; i < 5; ++i) MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}
