// One call waits for a halo and for a request that a thread of the program's completes. In every
// tenth step rank 1's takes 60 ms.
#include <pthread.h>

#define LIBRARY_SPINS
#include "naps.h"

static int query(void* state, MPI_Status* status) { return MPI_SUCCESS; }
static int release(void* state) { return MPI_SUCCESS; }
static int cancel(void* state, int complete) { return MPI_SUCCESS; }

static MPI_Request own;
static void* complete_later(void* us) { return nap((long)us), MPI_Grequest_complete(own), NULL; }

int main(int argc, char** argv) {
  int provided;
  MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int step = 1; step <= 100; ++step) {
    lastin_step(step);
    nap(2000);
    MPI_Grequest_start(query, release, cancel, NULL, &own);
    MPI_Request requests[3] = {own};
    pthread_t thread;
    pthread_create(&thread, NULL, complete_later,
                   (void*)(rank == 1 && step > 40 && step % 10 == 0 ? 60000L : 0));
    MPI_Irecv(&sum, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, &requests[1]);
    MPI_Isend(&one, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, &requests[2]);
    MPI_Waitall(3, requests, MPI_STATUSES_IGNORE);
    pthread_join(thread, NULL);
    sum_over(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
