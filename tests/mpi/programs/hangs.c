/* Rank 2 enters a collective that is no generation only once the file `go` exists: hangs CALL. The
   job then ends once the file `end` does. */
#include <mpi.h>
#include <string.h>
#include <unistd.h>

static void await_file(const char* name) {
  while (access(name, F_OK) != 0) usleep(10000);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int sum = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File file = MPI_FILE_NULL;
  MPI_Comm made = MPI_COMM_NULL;
  if (!strcmp(argv[1], "file")) {
    MPI_File_open(MPI_COMM_WORLD, "data", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  }
  MPI_Comm half = MPI_COMM_NULL;
  if (!strcmp(argv[1], "inter")) MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &half);
  MPI_Bcast(&sum, 1, MPI_INT, 0, MPI_COMM_WORLD);
  /* A call that is refused puts no rank ahead. */
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (rank == 2) MPI_Bcast(&sum, 1, MPI_INT, -7, MPI_COMM_WORLD);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 2) await_file("go");
  if (file != MPI_FILE_NULL) {
    MPI_File_close(&file);
  } else if (!strcmp(argv[1], "group")) {
    MPI_Group all, some;
    MPI_Comm_group(MPI_COMM_WORLD, &all);
    MPI_Group_excl(all, 1, (int[]){0}, &some);
    if (rank != 0) MPI_Comm_create_group(MPI_COMM_WORLD, some, 0, &made);
  } else if (half != MPI_COMM_NULL) {
    MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, rank < 2 ? 2 : 0, 0, &made);
  } else if (!strcmp(argv[1], "split")) {
    MPI_Comm_split(MPI_COMM_WORLD, 0, rank, &made);
  } else {
    MPI_Reduce(&rank, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    MPI_Bcast(&sum, 1, MPI_INT, 0, MPI_COMM_WORLD);
  }
  await_file("end");
  MPI_Finalize();
}
