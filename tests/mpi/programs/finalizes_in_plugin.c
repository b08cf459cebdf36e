/* With -DPLUGIN, a library whose destructor takes five steps and finalizes. Otherwise a program
 * that opens that after MPI_Init, or with an argument before it, and takes 20 steps. */
#include <dlfcn.h>
#include <mpi.h>

static void take_steps(int count) {
  for (int step = 0; step < count; ++step) MPI_Barrier(MPI_COMM_WORLD);
}

#ifdef PLUGIN
__attribute__((destructor)) static void end(void) {
  take_steps(5);
  MPI_Finalize();
}
#else
int main(int argc, char** argv) {
  if (argc > 1) dlopen("./plugin.so", RTLD_NOW);
  MPI_Init(&argc, &argv);
  if (!dlopen("./plugin.so", RTLD_NOW)) return 1;
  take_steps(20);
}
#endif
