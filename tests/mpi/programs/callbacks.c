/* callbacks CASE: programs whose own code runs inside MPI's calls. */
#define OMPI_WANT_MPI_INTERFACE_WARNING 0
#include <mpi.h>
#include <setjmp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank, size;

static void barriers(MPI_Comm comm, int count) {
  for (int i = 0; i < count; ++i) MPI_Barrier(comm);
}

static void at_finalize(MPI_Comm_delete_attr_function* callback) {
  int key;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, callback, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_SELF, key, NULL);
}

static int say_goodbye(MPI_Comm comm, int key, void* value, void* state) {
  MPI_Ssend(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
  barriers(MPI_COMM_WORLD, 3);
  return MPI_SUCCESS;
}

/* Rank 0 serves the others until their callbacks have run. */
static void farewell(void) {
  barriers(MPI_COMM_WORLD, 2);
  if (rank != 0) return at_finalize(say_goodbye);
  for (int i = 1; i < size; ++i) {
    MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
  barriers(MPI_COMM_WORLD, 3);
}

static int meet_last(MPI_Comm comm, int key, void* value, void* state) {
  barriers(MPI_COMM_WORLD, 3);
  return MPI_SUCCESS;
}

static void on_the_world(MPI_Comm_delete_attr_function* callback) {
  int key;
  barriers(MPI_COMM_WORLD, 2);
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, callback, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
  MPI_Comm_free_keyval(&key);
}

static int fail_on_one(MPI_Comm comm, int key, void* value, void* state) {
  return rank == 1 ? MPI_ERR_OTHER : MPI_SUCCESS;
}

static void fail_the_old_way(void) {
  int key;
  MPI_Keyval_create(MPI_NULL_COPY_FN, fail_on_one, &key, NULL);
  MPI_Comm_set_attr(MPI_COMM_WORLD, key, NULL);
}

/* Longer than the others wait for it. */
static int dawdle_on_one(MPI_Comm comm, int key, void* value, void* state) {
  if (rank == 0) sleep(6);
  return MPI_SUCCESS;
}

/* A library's private duplicate. An optimiser leaves the second callback no frame. */
static int copy_private(MPI_Comm comm, int key, void* state, void* from, void* to, int* copied) {
  *(MPI_Comm**)to = malloc(sizeof(MPI_Comm));
  *copied = 1;
  MPI_Comm_dup(*(MPI_Comm*)from, *(MPI_Comm**)to);
  return MPI_Comm_set_name(**(MPI_Comm**)to, "copy");
}
static int free_private(MPI_Comm comm, int key, void* value, void* state) {
  MPI_Barrier(comm);
  return MPI_Comm_free(value);
}
static MPI_Comm* attach_private(MPI_Comm comm, int key) {
  static MPI_Comm own;
  MPI_Comm_dup(comm, &own);
  MPI_Comm_set_attr(comm, key, &own);
  return &own;
}

static void private_copies(void) {
  int key, found;
  MPI_Comm first, second, half, *copy;
  MPI_Comm_create_keyval(copy_private, free_private, &key, NULL);
  MPI_Comm_dup(MPI_COMM_WORLD, &first);
  MPI_Comm_set_name(first, "first");
  attach_private(first, key);
  MPI_Comm_dup(first, &second);
  MPI_Comm_set_name(second, "second");
  MPI_Comm_get_attr(second, key, &copy, &found);
  barriers(*copy, 5);
  MPI_Comm_free(&second);
  MPI_Comm_free(&first);
  for (int i = 0; i < 4; ++i) { /* These get the same handles. */
    MPI_Comm_split(MPI_COMM_WORLD, rank, 0, &half);
    barriers(half, 2);
  }
}

static void private_in_each_step(void) {
  int key;
  MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, free_private, &key, NULL);
  for (int step = 0; step < 20; ++step) {
    MPI_Comm comm;
    MPI_Comm_dup(MPI_COMM_WORLD, &comm);
    MPI_Barrier(*attach_private(comm, key));
    MPI_Comm_free(&comm);
  }
}

static jmp_buf recovery;
static void jump_out(MPI_Comm* comm, int* code, ...) { longjmp(recovery, 1); }
static void meet_in_handler(MPI_Comm* comm, int* code, ...) {
  barriers(*comm, 3);
  fflush(stdout);
}

__attribute__((noinline)) static void fail_deep_down(void) {
  volatile char label[8192];
  label[0] = 0;
  MPI_Send(NULL, 0, MPI_INT, size + label[0], 0, MPI_COMM_WORLD);
  label[1] = 0;
}
/* It leaves most of its array as it finds it. */
__attribute__((noinline)) static void solve(void) {
  volatile double scratch[4096];
  scratch[0] = 0;
  barriers(MPI_COMM_WORLD, 5);
  scratch[1] = 0;
}

static void handled_error(MPI_Comm_errhandler_function* function) {
  MPI_Errhandler handler;
  MPI_Comm_create_errhandler(function, &handler);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
  barriers(MPI_COMM_WORLD, rank != 0 && function == meet_in_handler ? 3 : 0);
  if (rank == 0) {
    if (setjmp(recovery) == 0) fail_deep_down();
  }
  solve();
}

int main(int argc, char** argv) {
#define IS(name) (strcmp(argv[1], name) == 0)
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (IS("farewell")) farewell();
  if (IS("world")) on_the_world(meet_last);
  if (IS("failing_world")) on_the_world(fail_on_one);
  if (IS("failing_old_key")) fail_the_old_way();
  if (IS("failing") || IS("slow")) {
    barriers(MPI_COMM_WORLD, 5);
    at_finalize(IS("slow") ? dawdle_on_one : fail_on_one);
  }
  if (IS("private_copies")) private_copies();
  if (IS("private_in_each_step")) private_in_each_step();
  if (IS("jump")) handled_error(jump_out);
  if (IS("meet_in_handler")) handled_error(meet_in_handler);
  return MPI_Finalize();
}
