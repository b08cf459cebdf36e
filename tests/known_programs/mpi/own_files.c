// Each rank spends most of a step in writes to a file of its own, until there is a file `end`.
#include "naps.h"

static char block[4 << 20];

int main(int argc, char** argv) {
  INIT();
  char name[32];
  snprintf(name, sizeof name, "field.%d", rank);
  MPI_File file;
  MPI_File_open(MPI_COMM_SELF, name, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
  for (int step = 1, goes_on = 1; goes_on; ++step) {
    lastin_step(step);
    nap(1000);
    for (int field = 0; field < 4; ++field)
      MPI_File_write_at(file, 0, block, sizeof block, MPI_CHAR, MPI_STATUS_IGNORE);
    goes_on = access("end", F_OK) != 0;
    MPI_Allreduce(MPI_IN_PLACE, &goes_on, 1, MPI_INT, MPI_MIN, MPI_COMM_WORLD);
  }
  MPI_File_close(&file);
  MPI_Finalize();
}
