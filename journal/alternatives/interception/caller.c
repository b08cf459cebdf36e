/* Times a wrapped call and an unrelated one. With -DLIBRARY, the stand-in for MPI that it calls.
 * A wrapper shows itself by adding 1 to the result. */
#include <stdio.h>
#include <time.h>

#ifdef LIBRARY
int PMPI_Barrier(void) { return 0; }
int MPI_Barrier(void) __attribute__((alias("PMPI_Barrier")));
int unrelated(void) { return 0; }
#else
int MPI_Barrier(void);
int MPI_Allreduce_c(void) __attribute__((weak));
int unrelated(void);

static double now_ms(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(void) {
  double wrapped_ns = 1e9, unrelated_ns = 1e9;
  for (int round = 0; round < 20; ++round) {
    const double start = now_ms();
    for (int i = 0; i < 1000000; ++i) MPI_Barrier();
    const double middle = now_ms();
    for (int i = 0; i < 1000000; ++i) unrelated();
    const double end = now_ms();
    if (middle - start < wrapped_ns) wrapped_ns = middle - start;
    if (end - middle < unrelated_ns) unrelated_ns = end - middle;
  }
  printf("wrapped %d, weak %d, %.1f ns, unrelated %.1f ns\n", MPI_Barrier(), MPI_Allreduce_c != 0,
         wrapped_ns, unrelated_ns);
}
#endif
