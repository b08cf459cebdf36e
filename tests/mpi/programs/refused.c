/* refused CASE: rank 1 alone makes a call that the library refuses. Then ranks are last in turn. */
#include <dlfcn.h>
#include <mpi.h>
#include <setjmp.h>
#include <string.h>
#include <unistd.h>

static jmp_buf recovery;
static void jump_out(MPI_Comm* comm, int* code, ...) { longjmp(recovery, 1); }
/* The other rank is in the same generation meanwhile, for longer than an agent's turn. */
static void dawdle(MPI_Comm* comm, int* code, ...) { usleep(600000); }

/* As a Fortran program does. The handler reads none of its arguments, so C's serves. */
static MPI_Errhandler made_in_fortran(MPI_Comm_errhandler_function* function) {
  void (*const create)(void*, MPI_Fint*, MPI_Fint*) =
      dlsym(dlopen("libmpi_mpifh.so.40", RTLD_NOW), "mpi_comm_create_errhandler_");
  MPI_Fint handler, error;
  create(function, &handler, &error);
  return MPI_Errhandler_f2c(handler);
}

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  static int rank, sum;
  MPI_Comm made;
  MPI_Errhandler handler = MPI_ERRORS_RETURN;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!IS("group")) MPI_Comm_create_errhandler(IS("jump") ? jump_out : dawdle, &handler);
  if (IS("fortran")) handler = made_in_fortran(jump_out);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  if (rank == 1 && IS("group")) {
    MPI_Comm_create(MPI_COMM_WORLD, MPI_GROUP_NULL, &made);
  } else if (rank == 1) {
    if (setjmp(recovery) == 0) MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_OP_NULL, MPI_COMM_WORLD);
  } else {
    usleep(100000);
  }
  made = MPI_COMM_WORLD;
  if (IS("group")) MPI_Comm_dup(MPI_COMM_WORLD, &made);
  for (int step = 0; step < 4; ++step) {
    /* The one that is to be last waits until the other has entered. */
    MPI_Request request;
    if (rank != step % 2) MPI_Recv(NULL, 0, MPI_INT, 1 - rank, 0, made, MPI_STATUS_IGNORE);
    if (rank != step % 2) usleep(20000);
    MPI_Ibarrier(made, &request);
    if (rank == step % 2) MPI_Send(NULL, 0, MPI_INT, 1 - rank, 0, made);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
  }
  return MPI_Finalize();
}
