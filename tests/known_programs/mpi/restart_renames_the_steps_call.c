// The set-up and the loop reach MPI_Allreduce through the same five layers. Rank 1 is late in step
// 550.
#include "sleeping.h"

static void comm_allreduce(void) { MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); }
static void comm_sum(void) { comm_allreduce(); }
static void sum_across(void) { comm_sum(); }
static void exact_sum(void) { sum_across(); }
static void global_sum(void) { exact_sum(); }
static void total_area(void) { global_sum(); }
static void cfl_check(void) { global_sum(); }

int main(int argc, char** argv) {
  INIT();
  MPI_Bcast(&one, 1, MPI_INT, 0, MPI_COMM_WORLD);
  total_area();
  MPI_Bcast(&one, 1, MPI_INT, 0, MPI_COMM_WORLD);
  nap(1000000);
  MPI_Bcast(&one, 1, MPI_INT, 0, MPI_COMM_WORLD);
  for (int step = 1; step <= atoi(argv[1]); ++step) {
    if (rank == 0) printf("step %d\n", step), fflush(stdout);
    nap(step == 550 && rank == 1 ? 400000 : 25000);
    cfl_check();
  }
  MPI_Finalize();
}
