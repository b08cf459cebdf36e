/* many_callbacks handlers|keys: it gives MPI 300 different functions, of which none is called. */
#include <mpi.h>
#include <string.h>

static char functions[300];

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Barrier(MPI_COMM_WORLD);
  for (int i = 0; i < sizeof functions; ++i) {
    MPI_Errhandler handler;
    int key;
    strcmp(argv[1], "keys") == 0
        ? MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, (void*)&functions[i], &key, NULL)
        : MPI_Comm_create_errhandler((void*)&functions[i], &handler);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
