/* Models whose set-up, or whose later steps, differ from the rest: phases_of_a_run SHAPE. */
#include <mpi.h>
#include <string.h>
#include <unistd.h>

static int rank;
static MPI_Comm model;

#define ROUTINE static __attribute__((noipa, optimize("no-optimize-sibling-calls"))) void

ROUTINE global_max(void) {
  double value = rank;
  MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_DOUBLE, MPI_MAX, model);
}

ROUTINE cfl_check(void) { global_max(); }

ROUTINE physics(int us) {
  usleep(us);
  global_max();
}

ROUTINE tracers(int us) {
  usleep(us);
  global_max();
}

ROUTINE balance_tiles(void) {
  for (int i = 0; i < 320; i++) {
    usleep(20000);
    global_max();
  }
}

ROUTINE read_input(void) {
  if (rank == 0) usleep(3100000);
  MPI_Barrier(model);
}

ROUTINE run_steps(const char* shape, int steps) {
  for (int step = 1; step <= steps; step++) {
    cfl_check();
    if (!strcmp(shape, "slows_down")) {
      physics(step > 80 ? 40000 : 5000);
    } else if (!strcmp(shape, "two_phases")) {
      physics(step == 30 && rank == 1 ? 1000000 : 2000);
      tracers(50000);
    } else {
      physics(10000);
    }
  }
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char* shape = argv[1];
  model = MPI_COMM_WORLD;
  const int writes_output = !strcmp(shape, "output_rank") && rank == 2;
  if (!strcmp(shape, "output_rank")) {
    cfl_check();
    cfl_check();
    MPI_Comm_split(MPI_COMM_WORLD, writes_output, 0, &model);
  }
  if (!strcmp(shape, "reads_input")) read_input();
  if (!strcmp(shape, "balances_first")) balance_tiles();
  const int steps = !strcmp(shape, "balances_first") ? 700
                    : !strcmp(shape, "two_phases")   ? 40
                                                     : 160;
  if (!writes_output) run_steps(shape, steps);
  MPI_Finalize();
}
