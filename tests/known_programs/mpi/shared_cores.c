// shared_cores HOW: ranks 0 and 1 share a core. With `loop`, each 50th step also diagnoses 80
// fields, for which only rank 1 has work. With `delay`, rank 2 needs 20 ms more in such a step, and
// another program has its core for about half of the time.
#include <signal.h>
#include <string.h>
#include <sys/prctl.h>

#include "spinning.h"

static double cpu_ms(void) { return 1e3 * (double)clock() / CLOCKS_PER_SEC; }

static void compute(double ms) {
  for (const double end = cpu_ms() + ms; cpu_ms() < end;) WORK(0.02);
}

static void hog(void) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  for (;;) {
    WORK(100 * drand48());
    usleep((useconds_t)(100000 * drand48()));
  }
}

int main(int argc, char** argv) {
  const int loop = strcmp(argv[1], "loop") == 0;
  start();
  if (loop && !CONTROL && rank == 1) bind_to(0);
  if (!loop && !CONTROL && fork() == 0) hog();
  for (int s = 1; s <= (loop ? 405 : 165); s++) {
    lastin_step(s);
    compute(loop ? 5 : s % 20 == 0 && rank == 2 ? 70 : 50);
    global_sum();
    for (int field = 0; loop && s % 50 == 0 && field < 80; field++) {
      halo();
      if (rank == 1) compute(0.6);
      global_sum();
    }
  }
  MPI_Finalize();
}
