/* An MPI library of one rank and no known ABI. With -DSERIAL it lacks the profiling names, as the
 * stand-ins in serial builds of solvers do. With -DPROGRAM, a program for either. */
#include <stdio.h>

int MPI_Init(int* argc, char*** argv);
int MPI_Sendrecv(long a, long b, long c, long d, long e, long f, long g, long h, long i, long j,
                 long k, long l);

#ifdef PROGRAM
int main(void) {
  return MPI_Init(NULL, NULL) + MPI_Sendrecv(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12);
}
#else
int MPI_Init(int* argc, char*** argv) { return argc != NULL || argv != NULL; }

int MPI_Sendrecv(long a, long b, long c, long d, long e, long f, long g, long h, long i, long j,
                 long k, long l) {
  printf("%ld %ld %ld %ld %ld %ld %ld %ld %ld %ld %ld %ld\n", a, b, c, d, e, f, g, h, i, j, k, l);
  return 0;
}

#ifndef SERIAL
__typeof__(MPI_Init) PMPI_Init __attribute__((alias("MPI_Init")));
__typeof__(MPI_Sendrecv) PMPI_Sendrecv __attribute__((alias("MPI_Sendrecv")));
int PMPI_Get_library_version(void) { return 0; }
#endif
#endif
