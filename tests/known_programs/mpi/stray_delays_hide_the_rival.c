#include "spinning.h"

/* Ranks 1 and 3 have the most wet points, and nearly as many. */
int main(int argc, char** argv) {
  start();
  double wet = (double[]){0.55, atof(argv[1]), 0.46, 0.95}[rank], began = now();
  for (int s = 1; s <= 200; s++) {
    WORK(5 * wet * jitter() + (!CONTROL && s % 20 == 0 && rank == s / 20 % 4 ? 20 : 0));
    halo();
    WORK(5 * wet * jitter());
    global_sum();
  }
  if (rank == 0) printf("%f\n", now() - began);
  MPI_Finalize();
}
