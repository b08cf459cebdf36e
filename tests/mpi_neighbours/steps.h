/* What all these programs do: 20 collectives, with rank 1 late for the one numbered 15. */
#pragma once

#include <unistd.h>

enum { kSteps = 20 };

static inline void work(int step, int rank) { usleep(step == 15 && rank == 1 ? 300000 : 1000); }
