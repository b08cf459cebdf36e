#include <omp.h>
#include "spinning.h"

void biology(double ms) { WORK(ms); }
void physics(double ms) { WORK(ms); }

int main(void) {
  start();
#pragma omp parallel num_threads(2)
  bind_to(2 * rank + omp_get_thread_num());
  for (int s = 1; s <= 140; s++) {
    int late = s > 40 && s % 10 == 0 && rank == 1;
#if !CONTROL
#pragma omp parallel num_threads(2)
    biology(late && omp_get_thread_num() == 1 ? 21 : 1);
#endif
#pragma omp parallel num_threads(2)
    physics(30 * jitter());
#if CONTROL
#pragma omp parallel num_threads(2)
    biology(late && omp_get_thread_num() == 1 ? 21 : 1);
#endif
    global_sum();
  }
  MPI_Finalize();
}
