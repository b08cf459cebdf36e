/* endings CASE: programs that have something to do after their last step. */
#include <mpi.h>
#include <string.h>
#include <unistd.h>

enum { kSteps = 30, kStepUs = 40000 };

static int rank;

static int dawdle_on_one(MPI_Comm comm, int key, void* value, void* state) {
  if (rank == 1) sleep(7);
  return MPI_SUCCESS;
}

static void slow_callback(void) {
  int key;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, dawdle_on_one, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
  for (int i = 0; i < 5; ++i) MPI_Barrier(MPI_COMM_WORLD);
}

static void work(int halos) {
  for (int halo = 0; halo < halos; ++halo) {
    usleep(kStepUs / (halos + 1));
    MPI_Sendrecv_replace(&halo, 1, MPI_INT, 1 - rank, 0, 1 - rank, 0, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
  }
  usleep(kStepUs / (halos + 1));
}

/* The loop leaves at its top, and the output after it takes that long. */
static void final_output(int halos, int with_barrier, int output_us) {
  for (int step = 1;; ++step) {
    int done = step > kSteps;
    MPI_Allreduce(MPI_IN_PLACE, &done, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    if (done) break;
    work(halos);
    if (with_barrier) MPI_Barrier(MPI_COMM_WORLD);
  }
  if (output_us > 0) usleep(output_us);
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (strcmp(argv[1], "slow_callback") == 0) slow_callback();
  if (strcmp(argv[1], "final_output") == 0) final_output(0, 1, kStepUs);
  if (strcmp(argv[1], "halos_and_final_output") == 0) final_output(4, 1, kStepUs);
  if (strcmp(argv[1], "one_call_halos_and_final_output") == 0) final_output(4, 0, kStepUs);
  return MPI_Finalize();
}
