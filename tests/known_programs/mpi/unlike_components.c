// Two members of an ensemble run one routine, each at a steady pace. The smaller needs longer.
#include "sleeping.h"

int main(int argc, char** argv) {
  INIT();
  const int fine = rank >= 4;
  MPI_Comm member;
  MPI_Comm_split(MPI_COMM_WORLD, fine, rank, &member);
  MPI_Comm_set_name(member, fine ? "fine" : "coarse");
  for (int step = 0; step < (fine && !CONTROL ? 60 : 300); ++step) {
    nap(fine && !CONTROL ? 50000 : 10000);
    MPI_Allreduce(&one, &sum, 1, MPI_INT, MPI_SUM, member);
  }
  MPI_Finalize();
}
