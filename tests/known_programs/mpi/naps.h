// Exchanges for models that sleep in place of working.
#pragma once

#include "sleeping.h"

static inline void sum_over(MPI_Comm comm) { MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, comm); }

static inline void swap_with(int peer) {
  MPI_Sendrecv(&one, 1, MPI_INT, peer, 0, &sum, 1, MPI_INT, peer, 0, MPI_COMM_WORLD,
               MPI_STATUS_IGNORE);
}
