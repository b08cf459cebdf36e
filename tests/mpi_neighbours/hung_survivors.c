// The survivors hang late in MPI_Finalize, as Open MPI 5 does by itself now and then.
#include <unistd.h>

#include "survivors.c"

// MPI_Init calls this too.
int PMIx_Finalize(void) {
  int finalized = 0;
  PMPI_Finalized(&finalized);
  if (!finalized) return 0;
  for (;;) pause();
}
