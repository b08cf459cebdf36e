// Three ranks exchange halos. Every 20 steps they begin to transpose a large field, and go on
// stepping meanwhile. The control does that by a call whose size is one number.
#include "spinning.h"

enum { kRanks = 3, kPart = 16 << 20 };
static char field[kRanks * kPart], transposed[kRanks * kPart];

static void begin_transpose(MPI_Request* request) {
  static const int counts[] = {kPart, kPart, kPart}, places[] = {0, kPart, 2 * kPart};
  if (CONTROL) {
    MPI_Ialltoall(field, kPart, MPI_BYTE, transposed, kPart, MPI_BYTE, MPI_COMM_WORLD, request);
  } else {
    MPI_Ialltoallv(field, counts, places, MPI_BYTE, transposed, counts, places, MPI_BYTE,
                   MPI_COMM_WORLD, request);
  }
}

int main(void) {
  start();
  MPI_Request transpose = MPI_REQUEST_NULL;
  for (int step = 1; step < 300; ++step) {
    lastin_step(step);
    if (step > 40 && step % 20 == 0) begin_transpose(&transpose);
    if (step % 20 == 10) MPI_Wait(&transpose, MPI_STATUS_IGNORE);
    for (int stage = 0; stage < 4; ++stage) {
      WORK(1);
      MPI_Sendrecv(out, 1, MPI_DOUBLE, (rank + 1) % size, 0, in, 1, MPI_DOUBLE,
                   (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    global_sum();
  }
  MPI_Finalize();
}
