/* cg ROWS COLUMNS ITERATIONS: conjugate gradients for a Poisson problem, as in an ocean model's
 * free-surface solver. Each rank has ROWS by COLUMNS cells of a strip. An iteration is one halo
 * exchange and two allreduces. Prints the solver's seconds and the bits of its result. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#ifndef REPORTED
#define REPORTED(seconds) seconds
#endif

enum { kRestart = 200 }; /* Iterations in a solve, few enough that it never underflows. */

static int rows, columns, up, down;

static double dot(const double* a, const double* b) {
  double sum = 0;
  for (int i = columns; i < (rows + 1) * columns; ++i) sum += a[i] * b[i];
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
  return sum;
}

static void exchange_halos(double* field) {
  MPI_Request requests[4];
  MPI_Comm world = MPI_COMM_WORLD;
  MPI_Irecv(field, columns, MPI_DOUBLE, up, 0, world, &requests[0]);
  MPI_Irecv(field + (rows + 1) * columns, columns, MPI_DOUBLE, down, 1, world, &requests[1]);
  MPI_Isend(field + columns, columns, MPI_DOUBLE, up, 1, world, &requests[2]);
  MPI_Isend(field + rows * columns, columns, MPI_DOUBLE, down, 0, world, &requests[3]);
  MPI_Waitall(4, requests, MPI_STATUSES_IGNORE);
}

static void laplace(double* in, double* out) {
  exchange_halos(in);
  for (int row = 1; row <= rows; ++row) {
    for (int i = row * columns + 1; i < (row + 1) * columns - 1; ++i) {
      out[i] = 4 * in[i] - in[i - 1] - in[i + 1] - in[i - columns] - in[i + columns];
    }
  }
}

int main(int argc, char** argv) {
  if (argc != 4) return 2;
  rows = atoi(argv[1]);
  columns = atoi(argv[2]);
  const int iterations = atoi(argv[3]), cells = (rows + 2) * columns;
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  up = rank > 0 ? rank - 1 : MPI_PROC_NULL;
  down = rank + 1 < size ? rank + 1 : MPI_PROC_NULL;
  double* x = calloc(4 * (size_t)cells, sizeof *x);
  double *residual = x + cells, *direction = residual + cells, *product = direction + cells;

  MPI_Barrier(MPI_COMM_WORLD);
  const double began = MPI_Wtime();
  double norm = 0;
  for (int iteration = 0; iteration < iterations; ++iteration) {
    if (iteration % kRestart == 0) {
      for (int i = columns; i < (rows + 1) * columns; ++i) {
        const int edge = i % columns == 0 || i % columns == columns - 1;
        direction[i] = residual[i] = edge ? 0 : (i * 7 + rank + iteration) % 13 - 6 + x[i] / 1e6;
        x[i] = 0;
      }
      norm = dot(residual, residual);
    }
    laplace(direction, product);
    const double length = norm / dot(direction, product);
    for (int i = columns; i < (rows + 1) * columns; ++i) {
      x[i] += length * direction[i];
      residual[i] -= length * product[i];
    }
    const double previous = norm;
    norm = dot(residual, residual);
    for (int i = columns; i < (rows + 1) * columns; ++i) {
      direction[i] = residual[i] + norm / previous * direction[i];
    }
  }
  const double seconds = MPI_Wtime() - began;
  if (rank == 0) printf("seconds %f result %a\n", REPORTED(seconds), norm);
  free(x);
  return MPI_Finalize();
}
