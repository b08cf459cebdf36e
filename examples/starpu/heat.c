// Heat spreads along a rod that is cut into tiles, as a graph of StarPU-MPI tasks. Now and then a
// tile takes smaller steps, which holds all ranks up. It has no call of lastin's.
//
//   mpicc -O2 -g heat.c -o heat $(pkg-config --cflags --libs starpumpi-1.3)
//   lastin mpi -- mpirun -n 2 ./heat [STEPS]
#include <starpu_mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kTilesOfARank = 4, kCells = 400000, kStiffEvery = 97, kStiffSubsteps = 30 };

#define CELLS(buffer) ((double*)STARPU_VECTOR_GET_PTR(buffer))

// A tile's border is its first cell, its last, and its heat.
enum { kFirst, kLast, kHeat, kBorder };

static void diffuse(void** data, void* arguments) {
  int substeps = 1;
  starpu_codelet_unpack_args(arguments, &substeps);
  double* const cells = CELLS(data[0]);
  const double rate = 0.25 / substeps;
  for (int substep = 0; substep < substeps; ++substep) {
    double left = CELLS(data[1])[kLast];
    for (int i = 0; i < kCells; ++i) {
      const double here = cells[i];
      const double right = i + 1 < kCells ? cells[i + 1] : CELLS(data[2])[kFirst];
      cells[i] += rate * (left - 2 * here + right);
      left = here;
    }
  }
}

static void border(void** data, void* arguments) {
  const double* const cells = CELLS(data[0]);
  double heat = 0;
  for (int i = 0; i < kCells; ++i) heat += cells[i];
  CELLS(data[1])[kFirst] = cells[0];
  CELLS(data[1])[kLast] = cells[kCells - 1];
  CELLS(data[1])[kHeat] = heat;
}

static void add_heat(void** data, void* arguments) {
  int is_first = 0;
  starpu_codelet_unpack_args(arguments, &is_first);
  *CELLS(data[0]) = (is_first ? 0 : *CELLS(data[0])) + CELLS(data[1])[kHeat];
}

static struct starpu_codelet diffuse_codelet = {.name = "diffuse",
                                                .cpu_funcs = {diffuse},
                                                .nbuffers = 3,
                                                .modes = {STARPU_RW, STARPU_R, STARPU_R}};
static struct starpu_codelet border_codelet = {
    .name = "border", .cpu_funcs = {border}, .nbuffers = 2, .modes = {STARPU_R, STARPU_W}};
static struct starpu_codelet add_heat_codelet = {
    .name = "add_heat", .cpu_funcs = {add_heat}, .nbuffers = 2, .modes = {STARPU_RW, STARPU_R}};

static starpu_data_handle_t new_vector(int size, int owner, double value) {
  static int tag = 0;
  double* cells = NULL;
  if (owner == starpu_mpi_world_rank()) {
    cells = malloc(size * sizeof *cells);
    for (int i = 0; i < size; ++i) cells[i] = value;
  }
  starpu_data_handle_t handle = NULL;
  starpu_vector_data_register(&handle, cells != NULL ? STARPU_MAIN_RAM : -1, (uintptr_t)cells, size,
                              sizeof *cells);
  starpu_mpi_data_register(handle, ++tag, owner);
  return handle;
}

int main(int argc, char** argv) {
  const long steps = argc > 1 ? strtol(argv[1], NULL, 10) : 1000;
  if (starpu_mpi_init_conf(&argc, &argv, 1, MPI_COMM_WORLD, NULL) != 0) return 1;
  const int tiles = kTilesOfARank * starpu_mpi_world_size();
  starpu_data_handle_t rod[tiles];
  starpu_data_handle_t borders[tiles];
  for (int tile = 0; tile < tiles; ++tile) {
    rod[tile] = new_vector(kCells, tile / kTilesOfARank, 1 + tile % 2);
    borders[tile] = new_vector(kBorder, tile / kTilesOfARank, 1 + tile % 2);
  }
  starpu_data_handle_t total = new_vector(1, 0, 0);

  double heat = 0;
  for (long step = 1; step <= steps; ++step) {
    for (int tile = 0; tile < tiles; ++tile) {
      const int substeps = step % kStiffEvery == 0 && step % tiles == tile ? kStiffSubsteps : 1;
      starpu_mpi_task_insert(MPI_COMM_WORLD, &diffuse_codelet, STARPU_RW, rod[tile], STARPU_R,
                             borders[(tile + tiles - 1) % tiles], STARPU_R,
                             borders[(tile + 1) % tiles], STARPU_VALUE, &substeps, sizeof(int), 0);
    }
    for (int tile = 0; tile < tiles; ++tile) {
      starpu_mpi_task_insert(MPI_COMM_WORLD, &border_codelet, STARPU_R, rod[tile], STARPU_W,
                             borders[tile], 0);
      starpu_mpi_task_insert(MPI_COMM_WORLD, &add_heat_codelet, STARPU_RW, total, STARPU_R,
                             borders[tile], STARPU_VALUE, &(int){tile == 0}, sizeof(int), 0);
    }
    starpu_mpi_get_data_on_all_nodes_detached(MPI_COMM_WORLD, total);
    starpu_data_acquire(total, STARPU_R);
    heat = *(double*)starpu_data_get_local_ptr(total);
    starpu_data_release(total);
  }
  if (starpu_mpi_world_rank() == 0) printf("heat after %ld steps: %.6g\n", steps, heat);

  for (int tile = 0; tile < tiles; ++tile) {
    starpu_data_unregister(rod[tile]);
    starpu_data_unregister(borders[tile]);
  }
  starpu_data_unregister(total);
  return starpu_mpi_shutdown();
}
