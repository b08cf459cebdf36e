// In every 20th step, rank 0 gathers the fields and waits for the file `dump`.
#include <fcntl.h>

#include "sleeping.h"

static void write_dump(void) {
  char byte;
  const int ask = open("ask", O_RDWR), dump = open("dump", O_RDWR);
  write(ask, "d", 1), read(dump, &byte, 1);
  close(ask), close(dump);
}

int main(int argc, char** argv) {
  INIT();
  for (int step = 1; step <= 225; ++step) {
    lastin_step(step);
    nap(5000);
    const int due = step > 40 && step % 20 == 0;
    if (due && !CONTROL) MPI_Reduce(&one, &sum, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    if (due && rank == 0) write_dump();
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
